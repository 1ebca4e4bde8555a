# A rebuild omitted a volume, or restored a deleted one

**Found by** independent tests of administration and of the commands.

**How it showed.** With an outdated `cluster.yaml`, a rebuild succeeded without a volume that lay only on the omitted nodes, and `node add` then erased it. A volume whose nodes restarted during its deletion came back.

**Cause.** The rebuild looked for unknown nodes only in the groups that it had read. Nodes got tombstones only from incremental assignments, and kept 2,048.

**Fix.** Each node stores the names of the registered nodes, and the rebuild refuses if the newest list has one that the file lacks. The running peers would not do, since they are empty after a complete outage. A forced rebuild leaves the omitted groups [unlisted](unlisted-group-erased.md).

A node stores a tombstone however it learns of the deletion. Those beyond 2,048 move to pages, which stay until every node has removed the groups. The rebuild ignores the replicas of a node that was removed.

**Cost.** A node keeps up to about a million tombstones, or 8 MiB, while another is away.

**Tests.** `TestRebuildWithoutTheNodesOfGroupLosesNothing`, `TestGroupDeletedDuringRestartStaysDeleted` and `TestTombstonesStayUntilEveryNodeHasAppliedThem` failed without the fix. Both scripts that showed the bug passed.
