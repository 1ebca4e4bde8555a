# A region's stall moved or restarted a node's volumes

**Found by** rare failures of `TestStallsCauseNoFailover`. An independent test of recorded histories found the cause.

**Symptom.** A region stalled for 5 s, and an owner resumed 0.4 s after its mirror. The mirror took over. If the other regions stalled just then, the seals timed out, and the volumes began a new epoch on the same node. Nothing was lost.

**Cause.** A promotion needs 3 s of the owner's silence, and a follower that hears the mirror now. The region's stall supplied the first condition, and the mirror's first heartbeat the second.

**Fix.** Each node records the last interval of over 1 s in which it heard no node of a region. Its status gives the part of each peer's silence that lies in that interval, and `getOwnerSilence` subtracts it. A stall counts only once it has ended, so a region that stays silent fails as before.

| Option | Why not |
|---|---|
| Measure the stall in the coordinator | The active controller often stalls with the region, and its successor has not seen the stall |
| Require 3 s of uninterrupted contact with the mirror | One late heartbeat would restart the wait for a dead owner. The subtraction adds only the length of the gap |

**Cost.** None while the mirror is heard. An owner that dies during its region's stall is replaced 3.4 to 4.2 s after the stall (four seeds of the simulation), where the promotion used to begin at once.

**Tests.** `TestStallOfRegionStartsNoEpoch` and `TestMirrorTakesOverFromOwnerLostInStallOfRegion`.
