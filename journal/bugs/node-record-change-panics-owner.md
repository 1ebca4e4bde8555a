# A change of any node's record panicked a busy owner

**Found by** an independent test of the core, in a run with random faults.

**How it showed.** `flow: term=2621568 exceeds sum=0`. A drain of an idle node during a burst ended both nodes of another region. A slow disk did it too, through its own verdict. a044907 does not have the bug.

**Cause.** Each new list of nodes calls `Link.SetRegion`, which moved the sum of the link's shares as one share. Since the [size classes](write-waits-for-larger-write.md), that sum can have another class than its parts, so the subtraction underflowed. A real change of region also moved a group count of 1.

**Fix.** The sums are one value, `shareSums`, and a link moves it whole.

**Test.** `TestSetRegionMovesEachShare` panics without the fix.
