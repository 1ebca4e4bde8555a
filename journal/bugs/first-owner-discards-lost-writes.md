# The owner before a promotion discarded the last copy of lost writes

**Found by** an independent test of the core, by reading `cutToHistory`.

**Symptom.** An owner failed, its mirror inherited writes that no other region had, and the region then failed over. If the promoted mirror lost its disk,
the report listed no write, although the first owner returned with all of them.

**Cause.** Only the old owner and its counted mirror saved what a failover cuts. The first owner was a retired mirror.

**Fix.** The report also names each uncounted copy of the old region, in `fallback_mirrors`. They keep their lost writes like the mirror, and the report takes the first list that is not empty.
Lists are not merged, and the report keeps its note that writes may be missing.

**Cost.** While the old owner is down, a drain or removal of such a node waits, like that of the mirror.

**Tests.** `TestFirstOwnerListsWritesThatPromotedMirrorLost` fails without the fix. `TestFirstOwnerFreesWritesThatPromotedMirrorLists` checks that the copy is freed. Neither case was run on real processes.
