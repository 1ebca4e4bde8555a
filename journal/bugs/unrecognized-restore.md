# An unrecognized restore lost writes, under a false claim

**Found by** a review of this journal, and then shown on a044907 by an independent test of restores.

**How it showed.** A copy of a running node's files was written over them after a crash. A restored owner served without a flushed write, with no report. A restored standby was promoted without a synchronous flush, and the report had `are_flushed_writes_preserved`.

**Causes and fixes.** Each row is evidence that existed and was not used.

| Evidence | Fix | Test, which fails without it |
|---|---|---|
| A copy over the run marker keeps its inode, but truncates it | The marker reserves 256 KiB beyond its end, which a truncation frees | `TestRunMarkerExposesOnlyCopiesOfOpenStores` |
| Remote peers knew a store's position, but only in memory | Every node stores its peers' positions. That mutation does not count in its own position, or idle nodes would advance each other for ever | `TestRestoredStandbyIsRecognizedByRestartedWitness` |
| The witness answered after the standby had registered | A recovery compares its followers with the stored positions, and needs `--force` if one is below | The same, with a delay |
| The owner knew what was confirmed | Each stream's start carries that sequence, and no fork below it is accepted | `TestStandbyBelowTheOwnersConfirmedSequenceIsNotPromoted` |
| The only informed follower returned after the owner's restart | The record keeps the restart until then. A later position begins an epoch, with the report and a new generation | `TestRestoreIsReportedWhenItsEvidenceReturnsLate` |

A report claims preserved flushes and `survived_before_time` only if each remote follower has run since the epoch began, or has had a stream's start since its restart (`TestReportClaimsFlushesOnlyIfTheOwnerHasSeenTheRestartedStandby`).

On real processes, the owner's script no longer showed a silent loss in 4 attempts, and the standby's failover waited in 3 of 3.

**Rejected, by reasoning.** The marker's change time also shows a copy, but a `chown -R` after a power loss would then cost every node its store ID.

**What went wrong.** The scenario of the stream's start passed twice without its rule. First the witness had other evidence, and then the region never counted as failed.

## A restore that skips the marker

`rsync` leaves an unchanged file alone, and the marker does not change while a node runs. The superblock's file now changes with [every commit](missing-log-segment.md#the-mark-in-every-commit), so a restore must write it, or else its mark shows the loss. The marker therefore also records that file's inode and generation, and a reservation beyond its end.

On real processes and ext4, one run each: after `rsync -a --delete` and `rsync -a --inplace`, the node did not recognize the copy by itself before the fix, and did with it. A crash without a restore was not taken for a copy. `TestRunMarkerExposesOnlyCopiesOfOpenStores` has both cases. A tool that overwrites blocks without a truncation is a block-level snapshot.

## What nothing can recognize

Take two histories. In both, an owner without a mirror is cut off at time t, and the remote nodes restart before the partition ends. In the first, the owner crashes at t. In the second, it acknowledges a write, crashes, and gets a block-level snapshot of time t. Afterwards every disk and process is the same in both. The first must restart without a report, and the second needs one. The same holds for a `complete` list of lost writes, and for a snapshot from the last fraction of a second before a crash of all observers. Reporting every crash as a loss would change the export name at each power loss. `TestRestoreThatNoOtherNodeHasSeenIsReported` is expected to fail.

**Cost.** A node commits up to a few times a second for each peer that writes, even if it only grants leases. That was not measured. If a remote follower restarts during a region's failure, a synchronous volume's report says that flushed writes may be lost, although none is. A late report ends the volume's connections.
