package commands

// # Reachable full copies
//
// `full_copy_count` in `volume list` is the number of complete copies that are reachable now, the
// owner's included. Each node reports its own copies, so the count does not depend on the owner.
//
// A copy is complete if it has no hole, and either can continue from a running owner's log or has
// every write that the controller knows to be confirmed. It does not count while it awaits a
// comparison. While the owner runs, a copy that it no longer updates does not count either.
//
// The count is `null` until the controller has judged each node, as for 3 s after an election with
// a silent node, or for up to 1 s after a change of owner. `min_full_copy_count` then has the
// copies that are known, and the tables show `>=1` or `unknown`.
//
// With fewer than two, one more failure can block or destroy the volume. `status` and the status
// page then warn, and after five minutes so does the alert `EpochvolTooFewFullCopies`. A count that
// stays unknown raises it too.

// # Changing a volume
//
// `volume update` changes a volume while it is in use, and returns once the change holds.
//
// Flag: when the command returns
//   - `--mode sync`: Every later flush is synchronous and covers all earlier writes, on open
//     connections too. Unless you have set `--remote-copies`, a second remote copy follows in the
//     background. If a host may have answered the volume's flushes, another region also has the
//     group's earlier writes: see replication/host_flushes.go.
//   - `--mode async`: Flushes no longer wait for another region.
//   - `--max-iops N`, `--max-bandwidth SIZE`: The volume has its own limit, which survives a
//     failover. `none` or `0` means no limit, and `default` returns to the tenant's. `volume
//     create` has the same flags.
//   - `--tenant T`: The volume belongs to T, whose quota and defaults apply. `--tenant ""` means no
//     tenant.
//   - `--home R`: The volume has moved to R without loss, and R is its home. The URI changes, as in
//     a `volume switchover`. If the move is abandoned, the command fails and the home stays. The
//     standby's region is kept, unless it is R: then the former home replaces it.
//   - `--standby R`: R is the chosen standby region, and the volume is `protected` by a full copy
//     there. If the volume is being served from R, the change takes effect with its failback.
//   - `--remote-copies N`: With 2, the witness has a full copy. With 1, it is about to drop its
//     copy. A volume without a witness gets the copy later, and the command warns of that.
//   - `--local-copies N`: With 2, the mirror has a full copy. With 1, it has been told to drop its
//     copy. A volume that has no mirror gets its second copy later, and the command warns of that.
//
// The volumes of a consistency group share their tenant, regions and numbers of copies. To change
// those, name the group, or name a volume and pass `--whole-group`. The command's other flags then
// also apply to every volume of the group.
//
// The mode, tenant and limits also reach an owner that is cut off from the controllers, as a
// deletion does. `--no-wait` skips only the wait for a move or a copy.

// # Warnings about tenants
//
// Case: meaning
//   - `--tenant` names a tenant that was not created: The warning gives the nearest known name. The
//     tenant is `implicit` in `tenant list`, and has no quota or defaults until you run `tenant
//     create`. `tenant update` refuses it.
//   - The sizes of a region's volumes exceed 10 times its capacity: Volumes take space only as they
//     are written, so writes can fail long before the volumes are full.
//   - The quota is below the tenant's total: The tenant cannot add or grow a volume.

// # Warnings about the guaranteed bandwidth
//
// Message: meaning
//   - `Advice: writes have waited for another region on a healthy link`: In the last 10 minutes,
//     over 0.1% of a node's writes in a sample of 3 s waited, although its links had no queue. The
//     message names a value for the load of that sample.
//   - `Warning: region R delivers only ... below guaranteed_bandwidth`: Log has been queued for 6
//     s, and arrives at less than 80% of the value. The link or the receiving disks are too slow.
//     The warning can take 20 s to appear, and an idle link is not probed.
//   - `Warning: node N has guaranteed_bandwidth ...`: The node and the active controller have read
//     different files.
//   - `Warning: node N has no share ...`: An owner that does not answer may still use the new
//     node's share.

// # Snapshots
//
// A snapshot is the state of the whole group at one point of its write order, as after a crash.
// `create` returns once another region holds it. It then survives failover, resynchronization and
// moves, and the current owner serves it read-only. `create` waits while the other regions lack
// earlier data. It fails if a failover that may have lost writes comes first.
//
//   - Creating one copies nothing. Each block that is overwritten later stays in each full copy,
//     until the snapshot is deleted.
//   - A group has at most 32. A snapshot keeps the volume's size of that time, and omits volumes
//     that were created later. A resize waits until another region has confirmed an earlier
//     snapshot.
//   - Deleting a snapshot disconnects its readers. Deleting a volume deletes its part of every
//     snapshot, and each snapshot that has no other part.
//   - A backup needs to read only the blocks that changed between two snapshots.
//   - There is no rollback. To restore, clone the snapshot.

// # Settings of a clone
//
//   - `--size`. Default: The source's, as of the snapshot. Notes: It can be larger. The clone of a
//     group takes no size.
//   - `--region`, `--standby`. Default: The regions of the source's owner and standby. Notes: A
//     region without a copy of the source gets one across the WAN, and the command waits for that.
//   - `--mode`, `--local-copies`, `--remote-copies`. Default: The source's. Notes: With `--mode
//     async`, the default is one remote copy. A second remote copy that the source lacks is built
//     while the clone is served.
//   - `--tenant`. Default: The source's. Notes: The clone's whole size counts toward that tenant's
//     quota.
//   - `--max-iops`, `--max-bandwidth`. Default: The tenant's.
//   - `--count`. Default: One clone, called `NAME`. Notes: One command creates at most 4,000
//     volumes.
