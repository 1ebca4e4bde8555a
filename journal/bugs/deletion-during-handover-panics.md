# A deletion during a handover crashed the active controller

**Found by** an independent test of the control plane.

**Symptom.** A nil pointer panic in the active controller, and then in its successor, when volumes were deleted during a drain while no node had room for their standby.

**Cause.** A recovery seals, waits, and then plans the next record from the one that it sealed. The group had been deleted meanwhile, and the planning looked it up in the cache.

**Fix.** `commitEpochs` ends a recovery whose group is deleted or whose record has changed, before it plans anything. Its compare-and-swap would have failed anyway. That also covers a node that was removed meanwhile, since a removal needs a change of the record first. The other lookups between the seal and the commit accept a missing node.

**Test.** `TestRecoveryOfDeletedGroupEndsInConflict` panics with the reported stack without the fix. Its first version did not: a deleted group has no load, so an otherwise empty node had room for it. The original case passes on real processes.
