# An empty quorum raised the nodes' format version during an upgrade

**Found by** an independent test of rebuilds. Cluster format 3 introduced it.

**Symptom.** The quorum was lost and bootstrapped while only one region's nodes were upgraded. After one trim of an unwritten range, the a044907 followers refused the log, and synchronous writes timed out. A rebuild in that state took the old nodes for absent ones.

**Cause.** A node adopted the version of any poll, even from a quorum whose records it refuses. A new quorum has the latest version.

**Fix.** A node adopts the version only with an assignment that it applies. A rebuild fails, also with `--force`, while a node refuses its call.

**Cost.** Each old node must be upgraded or stopped before the rebuild.

**Tests.** `TestOnlyAcceptedAssignmentRaisesFormatVersion` and `TestRebuildWaitsForNodeOfEarlierRelease` failed without the fix. On real processes, replication now continues after the trim, and the rebuild names an old node.
