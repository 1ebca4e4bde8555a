# A node's changed region was ignored, and its volumes stayed protected

**Found by** an independent test that edited `cluster.yaml`.

**How it showed.** A standby's node was moved from west to east, the owner's region. The volume stayed `protected`, and was blocked without a copy once east was lost.

**Cause.** The quorum records a node's region at the bootstrap or at `node add`, and nothing compared it with the node's configuration.

**Fix.** A starting node refuses records that place it, or its store in any group, in another region. It is then down, and `status` gives the steps for a mistaken edit and for a real move.

| Option | Why not |
|---|---|
| Adopt the configured region | One mistyped line would move replicas between regions on paper |
| Treat the store as lost | The same line would destroy a copy |
| Compare only the node's record | `quorum rebuild` and `node add` take that record from the edited file, while the groups still name the old region |
| Store the region on the node's disk | A drained node could not move without erasing its disk |

**Remaining.** Like any unreachable store, the refusing one still counts for a synchronous flush's prefix until it is drained or replaced.

**Test.** `TestNodeWithChangedRegionCountsForNothing` fails without the fix.
