# The drain of a reference mirror never ended

**Found by** simulation seeds 430092067 and 430027914, the two failures among 100,000 fresh seeds, and by an independent test of the core.

**How it showed.** A draining node stayed a group's mirror. The planner replaced its learner in every pass, and the record reached version 626 or 1,162 in two minutes.

**Cause.** The mirror was the reference copy, which keeps its blocks even if the group needs no second local copy. One group had `local_copies` 1, and the other was outside its home region.
`planMirrorMove` named a learner to take that copy over, `planMirrorCopies` removed the learner's unneeded copy, and the next pass replaced the learner for having none.

**Fix.** A leaving mirror gets a learner only if the group needs the copy. Otherwise it gives up its copy, as it does when no node has room.

**Cost.** The drain gives up the reference without waiting for its comparison, as the drain of an absent reference does.

**Test.** `TestDrainReplacesReferenceMirrorOfGroupWithOneLocalCopy` reaches version 1,171 and times out without the fix. Both seeds pass with it.

On real processes, the loop lasted only if the region became `active` during the mirror's comparison: a stale verification is cleared only by a plan that changes nothing. 5 of 8 such drains hung before the fix, and 0 of 8 after it.
