# A copy with a placeholder replaced the last good copies

**Found by** an independent test of replicas, on a044907.

**How it showed.** One block of a standby was corrupt, and the home region stayed down beyond `rebuild_delay`. The new copies got a placeholder, and the volume was `protected`. The home region returned and discarded its good copies, so a synchronously flushed block gave `EIO` for good.

**Cause.** A placeholder keeps its block's checksum, so ranges and digests match. Nothing recorded it, and only a read or the scrub retried the repair.

**Fix.**

- Each replica lists in its metadata every placeholder that it stores and every block that it could not repair (`transfer/damage.go`). Beyond 256 extents, the last one grows to cover the rest, so the list is bounded and omits nothing.
- A pass reads those extents and asks the other replicas (`transfer/repair_pass.go`): after each new record, each second while an awaited node may be reachable, and otherwise every 30 s. Overwritten versions leave the list in the same way.
- The replica reports the nodes that have not answered. The owner does not release such a witness, the relay drops nothing of it, and `keepRepairSources` undoes any plan that would discard such a follower.
- A volume whose standby awaits a node is `degraded`. `corrupt_block_count` and a warning show the blocks, also when no node has them.

**Rejected, by reasoning.** One flag for the whole group would keep every replica. A witness that has answered would then fill up during a relay, for as long as the owner is unreachable.

**What went wrong.** The first scenarios passed without either guard. The repair was faster than the witness's release, and `degraded` alone kept a retired standby. One now delays the repair, and another uses a retired mirror.

**Cost.** The drain of a dead node that may have the last good copy does not finish, and `node remove` needs `--abandon-lost-writes`. While the standby awaits a node, the group keeps its other retired standbys and witnesses too. A placeholder that a044907 stored is listed only once a read, the scrub or `volume verify` meets it.

**Tests.** `test/simulation/damaged_copies_test.go` fails without the passes, without the witness's guard and without `keepRepairSources`. On real processes, the block was repaired after the region's return.
