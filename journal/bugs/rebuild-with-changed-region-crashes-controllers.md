# A rebuild with a node's changed region crashed the controllers

**Found by** an independent test that changed a standby's `region` in `cluster.yaml`, left the node running, and rebuilt the quorum.

**How it showed.** The rebuild succeeded. Each controller that became active then panicked with "the target replaces the counted remote replica on node west-2 in one step", until the quorum had no majority.

**Cause.** The rebuild took the node's region from the configuration, and the replica's region from the group's record. The reconciler saw two members on one node. The check of a starting node did not apply, since the node was running.

**Fix.** The rebuild gives a node the region that its groups record, with a warning, and counts the answering regions that way. The node then behaves as without a rebuild: it serves until its restart, and refuses its records if the file still differs. A recorded region that the configuration lacks refuses the rebuild.

| Option | Why not |
|---|---|
| Refuse the rebuild | It would need another bootstrap, during an outage |
| Let a running node refuse its records too | The records would still disagree |

**Test.** `TestRebuildKeepsTheRecordedRegionOfANode` fails without the fix.
