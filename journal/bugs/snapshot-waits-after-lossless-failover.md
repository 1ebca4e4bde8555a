# A snapshot waits for the old owner after a lossless failover

**Found by** an independent test of the core, in 3 of 3 runs.

**How it shows.** The owner of a volume without a second local copy dies, and the standby takes over without loss. `snapshot create` then exits 1 after 60 s. The snapshot is ready 1.5 s after the old owner starts. At a044907 the command succeeds, so this is a regression of [the fix that requires a remote copy](snapshot-ready-without-its-data.md). That fix stays, since the old bug was a wrong answer.

**Cause.** `isRemoteCopyProven` counted an absent old owner through the fork only while its report was open, and a lossless report is complete at once.

**Rejected.** Counting the old owner of a lossless report through the fork. An owner sends a write to its mirror before its own commit, so a fork taken from the mirror can exceed what the old owner holds.

**Fix.** Snapshots use the [proof of synchronous flushes](../remote-prefix.md). The old owner counts through the report's `min_owner_end`, and the witness backfills the rest.

**Test.** `TestSnapshotIsReadyAfterLosslessFailoverToStandby`.
