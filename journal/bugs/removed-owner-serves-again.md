# A fenced owner served again after its removal and addition

**Found by** an independent test of administration.

**How it showed.** A cut-off node was drained, removed and added again while its process ran. It answered reads with overwritten and deleted data, and without a mirror it acknowledged writes. Even with no fault, such a node stayed `down`.

**Cause.** Followers dropped their pending seals when the owner left the list of nodes, and `node add` listed it again in the same incarnation. No controller registered a process that already served.

**Fix.** Followers keep the seals. `node add` also records a minimum incarnation. Peers refuse sessions below it, and a process below it reopens its store and registers like any other.

The incarnation alone was rejected, because a rebuild from a file that still lists the node forgets it. The seals alone would miss those that the previous release has already dropped.

**Cost.** The seals of a node that never returns stay for good: a few bytes on each follower, for each group that it owned. A follower of the previous release still drops them.

**Tests.** `TestRemovedOwnerStaysFenced` and `TestRunningNodeServesAfterRemovalAndAddition` failed without the fix. The three scripts that showed the bug passed.
