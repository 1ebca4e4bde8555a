# An unlisted group hid the deletion of a later volume with its name

**Found by** an independent test of the fixes, by reading. It repeated in the simulation.

**Symptom.** A lookup of the deleted volume returned `unavailable` instead of `not_found`, on which clients keep waiting.

**Cause.** `checkNameAbsent` compared only names.

**Fix.** An unlisted group does not count if the quorum has deleted a later generation of the name.

**Test.** `TestDeletedVolumeIsNotFoundDespiteUnlistedGroupOfItsName` failed before the fix.
