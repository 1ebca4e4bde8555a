# A returned region served before its older blocks were compared

**Found by** a review of this journal against the requirements, on a044907.

**How it showed.** A region became `active` after a comparison of only the blocks that its standbys had received since their return. Snapshots and a former mirror's copy were never compared. After a failback, a difference in older blocks was only logged.

**Cause.** The full digest had been moved to the background for speed ([index-sized-work.md](../index-sized-work.md)).

**Fix.** A region waits until the record says that each standby has matched in all blocks and snapshots. A copy that differs is discarded and backfilled. A former mirror cannot be compared while the volume is away, so the record lists such nodes (`coordinator/unverified_copies.go`). Each is compared once it has caught up, and no planned move leads to it before. The digest of changes and the background digest are deleted.

A failure or a shutdown could still promote a copy that was not compared ([bugs/uncompared-copy-becomes-reference.md](uncompared-copy-becomes-reference.md)). The comparison uses the stored checksums. The data is checked against them by each read and by the scrub.

**What went wrong.** The planner stopped visiting a group before its mirror was complete, so the comparison never started. Seed 7100686 showed it through the check of inactive groups.

**Cost.** The whole index is read for the volume and for each snapshot. One pass took 1.2 s at 100 GiB and 16 s at 1 TiB in that earlier entry, so a full node needs many minutes; that size was not run. With 500 empty volumes, and one of 256 MiB with 8 snapshots, on 4 cores of a shared machine, alternately:

| Seconds | a044907 | With the fix |
|---|---|---|
| From the start to `active` | 2.3, 1.7, 2.1 | 2.4, 2.4, 2.0 |
| Failback | 3.8, 3.8, 4.3 | 4.4, 4.4, 3.6 |

A mirror is compared only while the standby is current, so a drain just after a failback also waits for the standby.

**Tests.** `test/simulation/divergence_test.go`. Its scenarios of a snapshot and of a mirror fail without their rules. The scenario of older blocks replaces one that required the region to be `active` before the difference was found.

**What an independent test of the fix found.** Two regressions, both mended:

- The deletion of any snapshot voided the whole comparison, so a rotation of snapshots kept a region `resyncing` for over 150 s. The comparison now omits only that snapshot. `TestDeletionOfSnapshotDoesNotRestartComparison` failed before.
- A returned mirror was compared only together with a current standby, so a drain hung while the standby was down. It is now compared alone in that case. `TestReturnedMirrorIsComparedWithoutTheStandby` failed before. The first mend missed a standby in a failed region, as the rerun on real processes showed; `TestReturnedMirrorIsComparedWhileTheStandbysRegionIsFailed` covers that.
