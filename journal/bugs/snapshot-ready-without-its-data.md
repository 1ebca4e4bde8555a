# A snapshot was ready without its writes, or without a remote copy

**Found by** independent tests of replication and of backups.

**Symptom.** `snapshot create` exited 0 in two cases. In the first, a lossy failover overtook the command, and the snapshot lacked writes that had been acknowledged before it. In the second, a standby's disk had been replaced, and the other regions held 4 of the snapshot's 128 MiB.

**Cause.** A failover dropped only snapshots whose recorded sequence was above the fork. A pending one has none, so the new owner logged a new marker. And a snapshot was ready once its marker was confirmed, which says nothing about the data before the marker.

**Fix.** A lossy failover removes every pending snapshot, and the command fails. A confirmed snapshot is marked `is_exposed`, and is not ready, until the owner reports that the remote followers would rebuild the group. The marker's sequence is still recorded at its confirmation. Delaying that was the simpler change, but a follower that joins during the backfill learns the pin from the record.

**Cost.** `snapshot create` of an `exposed` volume waits for the backfill. A follower that is down counts with the data that it last had, so snapshots still work while a region is failed.

**Tests.** `TestLossyFailoverRemovesPendingSnapshot` and `TestSnapshotIsNotReadyWhileStandbyLacksEarlierData` failed without the fix. The simulation's check of snapshots no longer exempts an earlier write that a failover removed, and in turn accepts the removal of a pending snapshot by a lossy failover. Both original cases pass on real processes.

**What an independent test of the fix found.** The first fix took `degraded` for proof of a remote copy. But an owner also reports `degraded` while it has not heard from the standby in its epoch, so a snapshot became ready with 8 of 64 MiB in other regions. The owner now reports whether the ranges that it knows form a chain. An old owner that has not returned from its failover counts through the fork. After an owner's restart, a snapshot therefore waits for a standby that is down. `TestSnapshotIsNotReadyWhileIncompleteStandbyIsDown` failed before, and `TestSnapshotIsReadyWhileTheOldOwnersRegionIsFailed` guards the other side.

**Regression of the wait.** An independent test of the fixes saw `snapshot create` fail with "no progress" while the backfill that it waited for was advancing. The wait now reports the backfill's bytes, at the cost of one more listing for each poll. `TestBackfillIsProgressOfPendingSnapshot` failed without the fix.
