# An empty quorum told clients that their volumes were deleted

**Found by** independent tests of the clients and of administration.

**How it showed.** Controllers were bootstrapped 12 s before the nodes started, and `attach` exited with "was deleted". In the first round trip, `volume list` also succeeded with no volumes.

**Cause.** Only the lookup of one volume waited for the nodes, and only for 3 s.

**Fix.** Every volume is stored in two regions. So listings, lookups and moves return `unavailable` until every node of two regions has answered, or the quorum has created a volume. All commands wait for the first poll of each node.

One answer would not do, since that node can be empty. Waiting for all nodes would let one dead machine block a new cluster.

**Cost.** In a new cluster without volumes, `volume list` fails while two regions each have a node that has never started. `status` names them.

**Tests.** `TestEmptyQuorumReportsNoVolumeAsAbsent` failed without the fix. Both scripts that showed the bug passed. `TestCutOffLeaderStopsAnswering` expected the wrong `not_found`, since its nodes returned no status. They now return an empty one, and the test is unchanged.
