# A drain discarded the mirror's list of lost writes

**Found by** an independent test of [the mirror's list](mirror-discards-lost-writes.md).

**How it showed.** The old owner never returned. Its mirror was drained and removed first, without a warning, and the report then listed no write.

**Cause.** The mirror's list counted only once the old owner's store was known to be lost.

**Fix.** It counts whenever no reachable node has the old owner's list (`hasOnlyAvailableArchive`). The drain waits and names the old owner. Once that node is removed, the report takes the mirror's list and the drain moves it.

**Cost.** The drain also waits if the mirror has saved no write. `node remove --abandon-lost-writes` overrides the wait.

**Test.** `TestDrainOfOldMirrorWaitsWhileOldOwnerIsDown` fails without the fix.
