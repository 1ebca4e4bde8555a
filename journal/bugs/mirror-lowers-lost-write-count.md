# The mirror's list lowered the known count of lost writes

**Found by** an independent test of the fixes, by reading.

**Symptom.** The old owner listed 2 writes and lost its disk before the copy. Its mirror had 1, and `min_lost_write_count` fell to 1.

**Cause.** The report had one set of counts, which a copy is checked against, so the mirror's replaced the owner's.

**Fix.** The report keeps the owner's counts as a lower bound.

**Test.** `TestMirrorsShorterListKeepsTheOldOwnersCount` failed before the fix.
