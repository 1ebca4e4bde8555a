# Writes waited without end for an eviction that never began

**Found by** the simulation, when a change of the loop's order gave `TestOverwritesSucceedOnTwoSlowDisksDuringARegionsOutage` another trace.

**How it showed.** Overwrites of several groups got no sequence for two minutes, in the stage `follower_space`, while nothing else happened.

**Cause.** Their standby's node was 96.7% full and had an optional copy, so it reported that it was evicting, and the owners waited. But 4% were records that were not in the index yet, which count as transient. Without them the node was within its limit, so it started no eviction. Those records stayed for as long as the owners waited.

**Fix.** After 30 s of such a wait, the live bytes decide the eviction. The wait for a witness's log already had that bound.

**Test.** `TestTransientBytesDelayAnEvictionForLimitedTime` fails without the fix. The trace that showed the bug passes with it. Later commits changed that trace, and eight seeds no longer reach the state.

**Cost.** A node whose disk needs over 30 s to free its transient bytes can evict an optional copy that would have fitted.
