# An unfilled clone took all space of its standby's node

**Found by** an independent test of clones.

**How it showed.** The fill had ended on the owner, and waited for space on the standby. Overwrites of the source took that node to 100%, and an idle tenant there got `ENOSPC`.

**Cause.** The owner classified each write by its own store. A version that the standby's base still retained therefore counted as freed, and the owner made the standby store its successor beyond every limit.

**Fix.** A remote follower confirms the last sequence that its bases retain (`base_pins.go`). An overwrite or a trim of such a version obeys that follower's limits, as under a snapshot. The same covers the clone's own blocks, and a synchronous volume's second remote copy.

Counting such a write as new data on every node would be shorter, but a full owner would then refuse it while the standby has ample room.

**Cost.** The source gets `ENOSPC` once the standby's node reaches its limit for new data. While a node has an unfilled clone, each tick lists its replicas.

**Test.** `TestUnfilledCloneLeavesRoomForOtherVolumesOfStandbyNode` fails without the fix. On real processes the node stopped at 94.1%, and the idle tenant wrote.
