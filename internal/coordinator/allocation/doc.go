package allocation

// # Handovers
//
// A handover is a planned exchange of roles between an owner and its complete mirror. The owner
// seals itself, so nobody waits for a lease. I/O pauses for about four round trips between regions,
// and nothing is lost.
//
// Cause in `epochvol_moves_total`: when
//   - `shutdown`: The node received SIGTERM.
//   - `drain`, `space`: The node is being drained, or is nearly full.
//   - `node_return`: The group's former owner is healthy and has caught up.
//   - `hot_node`: The node has more than its share of the region's work, or longer delays than its
//     peers. It sheds load.
//
// Before the seal, the owner drains the group: its writes wait until at most 32 KiB are
// unconfirmed, for up to 5 s. That adds about two round trips to the pause of a busy group, and
// nothing to that of a light one. `volume promote` and the takeover from a slow node drain an owner
// that answers within 1 s.
//
// A switchover or a failback does the same between the owner and the standby. The controller pauses
// only a few busy groups at a time, so a large move does not stall the cluster. Those have 0.3% of
// the write rate, or up to 3% while moves take longer than 0.4 s. The groups of a stopping or slow
// node go first.
//
// Before a group with two local copies moves to its home region, a second node there catches up,
// and is compared if that region had failed. It is the mirror from the first moment. About a tenth
// of the cluster's groups do that at a time. A move waits for it for at most `rebuild_delay`, and
// not at all if no such node is available or the group must leave its owner's node.

// # Moves
//
// `switchover`, `failback` and `evacuate` lose nothing.
//
//   - A move continues after a lossless failover or a handover.
//   - It fails if a failover that may have lost writes comes first, or if the destination region
//     fails or is evacuated.
//   - It waits for a node of the destination that may have the only correct copy.

// # Drains
//
//   - The node's own volumes are handed over within their region, also while a move to another
//     region is pending.
//   - A standby or witness keeps its replica until the volume is `protected`. A copy that does not
//     fit elsewhere waits.
//   - A node with a reference copy needs `--force`, which abandons that copy and can change the
//     export name.

// # The return of displaced volumes
//
// Volumes return by themselves once their node has been healthy for `node_timeout`, or after its
// probation if it was slow. A volume that left its region returns once a healthy node there has a
// complete copy. Until then, `status` warns and the alert `EpochvolVolumesDisplaced` fires. If that
// lasts, `volume show` gives the reason: the region has no node with room, or the move waits for a
// former owner that may have the only correct copy. Start that node, or drain it to give up its
// copy.
//
// A volume stays away if you move it, if you evacuate its region, or if that region fails. Return
// it with `region failback`.

// # The standby region
//
// `--standby R`, on `volume create` or `volume update`, is stored as `chosen_standby_region`.
// `standby_region` is where the standby is now. The two differ in these cases:
//
//   - The volume is served from R, after a failover or a switchover. The standby is: In the home
//     region. It returns to R: With the failback.
//   - The standby is unusable for `rebuild_delay`, and no other node of R can take the copy. The
//     standby is: In the third region. It returns to R: Once R can hold the copy. A disk that
//     returns receives only what changed.
//   - The volume moves to the third region. The standby is: There, and then in the region that it
//     left. It returns to R: After the move, through a second full copy.
//
// The former standby keeps its copy until the new one is complete. A region that returns from a
// failure is `active` only once these standbys are back, unless it lacks space for them or their
// owners cannot reach it. A standby that runs out of space during that copy gives its role back to
// the third region. An unfinished standby in the third region completes its copy before the return,
// unless the owner cannot reach it. A volume without a chosen region keeps whichever standby it
// has. `volume update --home` with the third region makes the present standby's region the chosen
// one.

// # Mirrors without a full copy
//
//   - The volume has just failed over or moved. The copy starts at once, even with `--local-copies
//     1` after a region's loss.
//   - Its node lacks room. A copy starts only if it fits within 86% of a node's usable space, for
//     which other copies move if that helps, and is the first thing that a full node drops. It
//     returns by itself once a node has room.
//   - Its node was down or slow, and is still catching up.

// # Removing a copy
//
// A controller tells a node to free a copy only after the owner has reported that another store
// replaces it.
//
// Copy: is freed once
//   - A mirror in the owner's region: The owner answers the controller.
//   - Any other, including the former mirror after a failover or a switchover: The standby is
//     complete, reachable and compared, and its node may not evict it.
//   - A former mirror on a node that holds a standby and is short of space: A reachable standby has
//     all its writes, as the former owner's disk normally does. That standby may not be compared
//     yet.
//   - One that may have the last good version of a block: The block is repaired, or the copies have
//     matched.
//
// A drain, a full node and `--local-copies 1` wait for the same conditions. For example, the former
// mirror in a failed region keeps its copy until that region's standby has caught up and been
// compared, or another region has a new one. In the home region it then stays for the failback,
// unless its node needs the space.

// # Followers during an outage
//
// The steps apply to each volume that had a role in the failed region. They need two or more nodes
// in each remaining region, and free space.
//
//   - At once. Step: The volume gets two remote followers in the other remaining region, in
//     different failure domains whenever a second one is up and has room. Effect: It stays writable
//     if either fails or restarts.
//   - At once. Step: A volume that failed over gets a full mirror, even with `--local-copies 1`.
//     Effect: It survives the loss of its owner's node or disk.
//   - After `rebuild_delay` (10 min), and after the mirror's copy. Step: A standby that was in the
//     failed region is rebuilt in the other remaining one. Effect: The volume is `protected` again,
//     with three full copies.
//   - The region returns. Step: The witness moves back before the region becomes `active`, and so
//     does a standby whose chosen region it is. Effect: The volume survives the loss of any region
//     again.
//
// The two remote followers are the standby and the witness. While the standby is absent, they are
// the witness and a spare, which receives writes only while the witness is silent. `node list`
// counts a spare as a witness.

// # Clones and failures
//
// Until another region holds its data, a clone has the state `cloning` and serves no client. Its
// source and its snapshot cannot be deleted meanwhile. A standby that is silent, slow or cut off
// from the owner for 3 s is replaced, in the third region if its own has no other node. The
// replacement gets a whole copy. Behind a cut link, a standby that has the source's copy gets
// `node_timeout` to receive the snapshot through the relay. If its owner fails meanwhile and no
// lossless takeover is possible, the cluster deletes the clone, and the command fails. Run it
// again.
//
// A block that is corrupt on one of the source's nodes is repaired from the source's other
// replicas. The clone stays `cloning` while an absent one may have the only good copy, and
// `blocked_reason` says so. If none has one, the clone inherits the corrupt block. While the source
// has known corrupt blocks, the clone's standby gets a whole copy across the WAN.
//
// The command waits while the source is not served. Without a snapshot, it fails if a failover
// meanwhile may have lost acknowledged writes of the source. It is refused while the source's copy
// awaits its comparison. A refused command changes nothing. Once a clone is served, the guarantees
// apply as to any volume.
