# `node remove` dropped the only intact copy of a lost write

**Found by** an independent test of the fixes to lost writes.

**Symptom.** An inherited lost write was corrupt on the promoted owner, and the first owner, which had it intact, was down. `node remove` accepted that node without `--abandon-lost-writes`, and the write stayed `corrupt`.

**Cause.** The removal of a dead node required only that a reachable node has the list. No record shows whether that copy is intact. A dead holder or old mirror had the same gap.

**Fix.** `node remove` reads the other copies of each list that the node keeps in any role. It refuses if a write is corrupt in all that it can read, or if it can read none. A dead node whose lists are intact elsewhere needs no flag.

**Rejected.** Refusing every absent mirror makes the replacement of an ordinary dead node need the flag. A mark from the time of the copy misses later damage.

**Cost.** The holders read those lists once, 32 at a time. No data goes to the controller. The refusal cannot know whether the dead node really has the write.

**Tests.** `TestRemovalRefusesMirrorWithOnlyIntactLostWrite` failed without the fix. `TestRemovalAcceptsDeadMirrorIfLostWritesAreIntact` covers the ordinary case. Both cases pass on real processes.

**Two faults of this fix.** An independent test found that the check called the paused node that it was removing, and so timed out instead of refusing.
It also named the group's first volume, and refused for the write of a deleted one. `TestRemovalDoesNotCallTheUnreachableHolderThatItRemoves` and
`TestCorruptWriteIsFoundOnlyForAnExistingVolume` cover their fixes. A second test showed the same timeout with another paused holder,
so the check now calls no unreachable node (`TestRemovalDoesNotCallAnotherUnreachableHolder`).
