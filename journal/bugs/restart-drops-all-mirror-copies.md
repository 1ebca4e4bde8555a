# A node that started above 89% dropped all its mirror copies

**Found by** independent tests at the limits and of repairs.

**How it showed.** A survivor of a region's loss rebooted at 89.1%, and dropped 101 copies in its first tick. With a dead owner, those were the last reachable copies of 8 volumes.

**Cause.** The eviction ran before the first measurement, so each copy covered 0 bytes of the excess. Above 89% it also skipped the check that the owner is heard. The script still failed once both were fixed: the restarted node's catch-ups paused at 91%, and the controller took each pause for an eviction and removed the copy.

**Fix.** Every eviction needs a measured size and [a proof](../node-discards.md), at any fill. A copy without them is not freeable. Until the first measurement, writes that do not fit wait, and the controller takes the node's bytes as transient. A paused catch-up is no longer reported as out of space.

**Cost.** While an owner is silent, its mirrors' space is unavailable, so growth on their nodes can get `ENOSPC`. During a rolling upgrade the same holds for owners of the previous release, which send no proof.

**Test.** `TestRestartedNodeEvictsOnlyItsExcess`, `TestMirrorKeepsItsCopyAtAnyFillWithoutAProvenOwner` and `TestGrowthIsRefusedAtOnceBesideACopyThatMustStay` fail without the fix. They replace `TestCopyOfSilentOwnerIsEvictedBeforeWritesNeedItsSpace`, which required the bug. `TestPausedCatchUpIsNotReportedAsAnEviction` covers the last cause.

## The controller dropped them too

The script still failed in one run of three. A node was killed at 88.6%, and started at 76.9%, although its log had no eviction.

The first guess was the node's own estimate of its excess. But 10 of its volumes had moved to their mirrors, and their copies were missing. The controller freed each retired mirror on a node whose other data exceeded 87%, and the node's last status still counted those copies as an owner's data.

The controller now frees no copy for space in the owner's region. The node does that, from present sizes, and stops at its excess. `TestFullOwnerKeepsItsCopyAfterTakeover` fails without the fix.

The tester's script now stops with an error, because a node's `live_bytes` is `null` until it has reported. With 0 for that value, it passes.
