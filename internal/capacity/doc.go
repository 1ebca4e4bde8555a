package capacity

// # A filling node
//
// As a node fills, it gives up its least important roles first. The percentages are of `CAPACITY`
// in `node list`. Overwritten blocks that are not freed yet delay writes, and evict a mirror's copy
// once they have kept the node above 90% for 3 s. So do the versions that a catch-up keeps, and the
// log for a standby that is away for under 30 s. A copy that must stay counts as ordinary data, so
// new data can get `ENOSPC` beside it.
//
// A node evicts in the order of Kind, and each kind only for the excess that the earlier ones leave:
//
//   - 70%: the drills on its witnesses.
//   - 87%: the mirrors' copies of volumes with a complete, reachable standby, compared if its region
//     has failed. If that is not enough, its own volumes may move too.
//   - 88%: witnesses' full copies, one every 3 s, while their standbys are complete. Those volumes
//     are `degraded`. A synchronous volume's copy stays, and its new data is refused like a standby's.
//   - 89%: the drills of groups that have been written since, first the one that retains most.
//   - 89%: any other mirror's copy, but only while it hears the owner and the owner awaits no block
//     from it for a repair.
//   - 94%: the incomplete copy of a standby that is being rebuilt while the former one is
//     unreachable. If the node's other data alone exceeds 88%, it does so from 89%. It keeps the copy
//     while the owner is silent, and once another remote replica's disk is lost.
//
// The other limits are:
//
//   - 88%. Role on that node: New standby. Effect: A drain, move or rebuild that would exceed this
//     waits, and `status` says so.
//   - 90%. Role on that node: Replica that is being verified. Effect: The verification of a group
//     that has been written since ends with an error. One that began above 87% may add 3 points, up
//     to 97%, and always 1 point.
//   - 90%. Role on that node: Witness. Effect: While the standby is unreachable or full, new data
//     of the fastest-growing tenant starts to be refused.
//   - 91%. Role on that node: Standby that is being built. Effect: Its copy pauses. It still
//     receives new writes.
//   - 91%. Role on that node: Witness. Effect: Writes fail with `ENOSPC` while the standby is
//     unreachable or full. Overwrites for an unreachable standby may add as much as the node has of
//     rebuilt standbys, up to 97%.
//   - 91%. Role on that node: Any. Effect: New data of the fastest-growing tenant starts to be
//     refused.
//   - 94%. Role on that node: Standby. Effect: New data fails with `ENOSPC`, unless the whole
//     volume fits in its witness. All writes then go to the witness, and the volume is `degraded`
//     until the standby has space, or is replaced after `rebuild_delay`.
//   - 97%. Role on that node: Owner. Effect: New data fails with `ENOSPC`, and has no effect.
//
// A write that needs the space of a dropped copy waits until that space is free. A new copy
// reserves all of its space before it starts, so copies that do not fit together run one after
// another. A witness whose log has grown during an outage can complete it to a copy up to 90%. The
// reservation limits other copies, and never a write. Mirrors' copies give way only as the data
// arrives.
//
// Beside second copies, a first remote copy may fill a node only to 88%, and otherwise waits for
// other rebuilds to turn those into third copies. Once no node has built a remote copy for 3 s,
// each waiting node may evict second copies for remote copies of 1% of its space, and at least
// for one (placement.RebuildStall). That needs an active controller. A witness that closes a hole in
// the remote copies does not wait for it.
//
// 3% of a node is reserved for standbys and witnesses. Its own volumes therefore stop once they
// alone take 94%. On a node that other data has filled, witnesses can go on to 94%, and standbys to
// 97%.
//
// A write that was admitted can no longer get `ENOSPC`. If neither the standby nor the witness can
// then store it, the owner closes the volume's connections after 30 s. The write takes effect once
// one of them has space. In a failover, a standby needs room for both versions of the blocks that
// it missed, or the witness for a whole copy. If neither has it, the failover waits and takes no
// space. `volume show` names a node and what it lacks.

// # Space during a region's outage
//
// At the documented size, the data fills 84% of each remaining node, so a region has no room to
// store a volume twice.
//
// Data: rule
//   - A witness's log for an absent standby: Overwrites alone can grow it to the volume's size, so
//     the controller plans with that size. If a node's volumes and logs would exceed 89%, spares
//     take over some of its logs while those are small.
//   - A rebuilt standby: It is built from the witness's log, on the same node. If that node lacks
//     room, the spare's node or a third one gets it. It can be dropped only until it is complete.
//     Beside such copies, overwrites can grow the witnesses' logs until the node is 97% full.
//   - A witness's log beside a standby: It is dropped as soon as the standby has those writes. On a
//     node above 70%, replies wait for a late standby instead of growing that log: at its pace, or
//     for 2 s if it is silent, or 30 s if the witness is full. An acknowledged write still goes to
//     the witness at once.
//   - Overwritten blocks that are not freed yet: They cause no `ENOSPC` or move on a node that is
//     below 90% without them. Writes wait until they are freed. They evict a mirror's copy only if
//     they keep the node above 90% for 3 s, as on a slow disk.
//   - The volumes of a slow node: They move only as far as the other node keeps room for its logs
//     and copies. A slow node gets a rebuilt standby only if no other has room.
//
// A write waits for the release of witnesses' logs for at most 30 s. After that they count like any
// other data.

// # The order of refusals
//
// Volumes are thin, so together they can outgrow a node. From 91% full, a node refuses writes with
// `ENOSPC` in this order:
//
//  1. New data of the tenant that caused most of the node's recent growth. Within a tenant, the
//     volume that grew most is first.
//  2. New data of the others. The less a tenant has grown, the longer it can continue.
//
// Overwrites continue on a full node. The first overwrite of a block after a snapshot counts as new
// data.
//
// Reads always work, and so do trims that free space or change nothing. Retrying gains a refused
// tenant nothing, and writing to more volumes gains it little. A volume without a tenant counts as
// a tenant of its own.
//
// The same order applies on the standby's node, and from 90% on the witness's. An overwrite counts
// as new data on a witness that lacks the block. A write needs room on only one of these two, but a
// volume leaves a full standby only if it fits whole in its witness. A tenant that is filling a
// shared standby's node is refused even if its witness has room.

// # The documented disk size
//
// Each region must hold one copy of all written data after another is lost, in 88% of its usable
// space, which is 85% of its capacity. With two local copies, a region's owners, mirrors and
// standbys must also fit in 85% of the usable space. To keep the mirrors during an outage, each
// region must hold 1.5 copies of all data within that part. docs/how-to/size.md has the resulting
// factors.
