# A missing or damaged end of the log was taken for its end

**Found by** an independent test of the store, and a review of the journal.

**Symptom.** With the newest segment file moved away after a crash, the node started without an error and wrote a checkpoint.
8 of 8 acknowledged writes were still missing after the file was back. Damage of more than 4 MiB, or of the last commits, also cut the log without a report.

**Cause.** Only a checkpoint listed the files, and only a later frame of the log proved that a commit had been durable.

**Fix.** The log mark (`store/log_mark.go`) records the durable commit number and the log's files in the superblock's file.
A start stops without writing if a listed file is missing, and reports lost data if the log ends before the mark.
The mark replaces the empty commit of an idle log, which the same damage could destroy.
Naming the next file in the previous one was rejected on paper: it does not cover the first file, or damage within a file.

**Cost.** One more write and sync in each commit that enters a new segment, and about ten each second outside the commits of a busy store.

**What this first fix left.** A crash, together with damage of every header written since the last mark, still looked like a torn write.
That is about 100 ms of commits, or up to one segment while the index is behind. Closing it needs a second sync in every commit.
The node's peers remain a second check, since they remember its position.

**Tests.** `TestMissingLogSegmentStopsTheStart` and `TestDamagedEndOfTheLogIsALoss` fail without the fix.
On real processes the node now stops, and has all 8 writes once the file is back.

The changed timing exposed two races in the setup of scenarios. A filler that aimed at 95% reached 100.7%, and `requireCause` read a node's readiness 40 ms before its assignment arrived.

## The mark in every commit

**How it showed.** The store dropped 3 of 4 durable commits and reported no lost data. One damaged data block of the last commit had the same effect.

**Why peers do not suffice.** A mirror confirms from memory, and an asynchronous flush waits for no other region. After a power loss, the owner's disk can therefore be the only witness of an acknowledgement.

**Why one sync does not suffice.** A crash can leave any subset of the blocks that were written before a sync. So for every damaged commit there is a torn one with the same bytes, unless something was written after its sync. A mark that is written in parallel would cover only the earlier commits.

**Fix.** A commit returns only once its mark is durable. The periodic mark and its mutex are deleted. A commit with a damaged data block now stays, and that block is repaired like any other.

**Cost.** A second durable write of 4 KiB in each commit. `bench --volumes 1 --workload commit --depth 1 --duration 3s`, on 4 cores and the ext4 disk of a shared machine, alternately:

| | Before | After |
|---|---|---|
| Commit p50, ms | 0.94, 0.94, 1.06 | 1.70, 1.64, 1.68 |
| Commit p99, ms | 4.7, 5.2, 4.2 | 5.7, 5.0, 4.9 |

**What nothing can recognize.** If damage destroys both the last commit and its mark, which are in different files, the disk equals one that crashed before that commit. That is a [restore](unrecognized-restore.md#what-nothing-can-recognize), which only peers can notice.

**Tests.** `TestDamageToTheLastCommitsIsALoss` and `TestDamageToTheLastStartedCommitIsNoTornWrite` failed before. The test that required one write and one sync in a commit now requires exactly two of each.
