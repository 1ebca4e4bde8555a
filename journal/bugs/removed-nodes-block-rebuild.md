# Removed nodes that `cluster.yaml` still listed blocked a rebuild

**Found by** an independent test of the operator's tools.

**Symptom.** With such an entry in each of two regions, `quorum rebuild` asked to start nodes that no longer exist.

**Cause.** A new quorum takes its nodes from the configuration, and could not tell a removed node from an absent one.

**Fix.** Each node stores the last 64 names that have left its quorum's list. A silent node with such a name is no obstacle, and the command warns that it is a member again.

**Rejected.** Absence from the newest list is no proof, since the node may have been added later, or omitted by a forced rebuild.

**Cost.** None at run time. A removal under 77829a80 has left no name, so that entry must still be deleted.

**Test.** `TestRebuildIgnoresRemovedNodesOfConfiguration` was an expected failure.
