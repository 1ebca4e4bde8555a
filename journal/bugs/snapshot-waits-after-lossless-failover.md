# A snapshot waits for the old owner after a lossless failover

**Found by** an independent test of the core, in 3 of 3 runs.

**How it shows.** The owner of a volume without a second local copy dies, and the standby takes over without loss. `snapshot create` then exits 1 after 60 s. The snapshot is ready 1.5 s after the old owner starts. At a044907 the command succeeds, so this is a regression of [the fix that requires a remote copy](snapshot-ready-without-its-data.md). That fix stays, since the old bug was a wrong answer.

**Cause.** `isRemoteCopyProven` counts an absent old owner through the fork only while its report is open, and a lossless report is complete at once.

**Not fixed.** Counting the old owner of a lossless report too was rejected after reading the code, and not run. An owner sends a write to its mirror before its own commit, so a fork taken from the mirror can exceed what the old owner holds. The snapshot could then be ready without a complete copy in another region. A safe fix must first give the witness the log from the report's `min_owner_end`, which changes the protocol.

**Test.** `TestSnapshotIsReadyAfterLosslessFailoverToStandby` is expected to fail. It also requires that the snapshot is ready once the old owner returns.
