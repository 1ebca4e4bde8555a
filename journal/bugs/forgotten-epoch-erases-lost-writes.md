# Discarding a forgotten epoch erased the lost writes of a report

**Found by** an independent test of [that fix](forgotten-epoch-stays-in-replica.md), which caused it.

**Symptom.** An owner restarted into an epoch that a forced rebuild forgot. After a forced promotion it returned, and listed 0 of its 3 lost writes.

**Cause.** It emptied its replica before the cut that archives the writes after the fork. An old mirror in such an epoch also dropped the tail in its memory, since the report names an earlier epoch.

**Fix.** The replica is emptied after the cuts. A mirror stores its tail for any epoch between the report's two. The other cuts without an archive were checked: one follows these cuts, and the other needs a pruned history, which an open report prevents.

**Test.** Both cases of `TestWritesOfForgottenEpochAreArchivedForTheReport` failed without the fix, and the script that showed the bug passes.
