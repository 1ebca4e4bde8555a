# A node that started above 89% dropped all its mirror copies

**Found by** independent tests at the limits and of repairs.

**How it showed.** A survivor of a region's loss rebooted at 89.1%, and dropped 101 copies in its first tick. With a dead owner, those were the last reachable copies of 8 volumes.

**Cause.** The eviction ran before the first measurement, so each copy covered 0 bytes of the excess. Above 89% it also skipped the check that the owner is heard. The script still failed once both were fixed: the restarted node's catch-ups paused at 91%, and the controller took each pause for an eviction and removed the copy.

**Fix.** Every eviction needs a measured size and [a proof](../node-discards.md), at any fill. A copy without them is not freeable. Until the first measurement, writes that do not fit wait, and the controller takes the node's bytes as transient. A paused catch-up is no longer reported as out of space.

**Cost.** While an owner is silent, its mirrors' space is unavailable, so growth on their nodes can get `ENOSPC`. During a rolling upgrade the same holds for owners of the previous release, which send no proof.

**Test.** `TestRestartedNodeEvictsOnlyItsExcess`, `TestMirrorKeepsItsCopyAtAnyFillWithoutAProvenOwner` and `TestGrowthIsRefusedAtOnceBesideACopyThatMustStay` fail without the fix. They replace `TestCopyOfSilentOwnerIsEvictedBeforeWritesNeedItsSpace`, which required the bug. `TestPausedCatchUpIsNotReportedAsAnEviction` covers the last cause.

**Open remainder.** The script that restarts nodes under overwrites during an outage passed once after the fix. On 57a51aab it failed once, passed twice, and was stopped twice before its end.
It fails if a node is below 80% six seconds after its start. The failed run's fills were not kept, and the cause is not traced. The script in which a dead owner's last copy was dropped passes.
