# One corrupt block kept a dead holder of lost writes

**Found by** an independent test of [the repair of lost writes](corrupt-lost-write-not-repaired.md).

**How it showed.** One holder was dead, and the other had one corrupt block. No new copy was recorded, so the loss of that disk destroyed the whole list.

**Cause.** A copy with a corrupt block failed until every holder had answered, including the dead one that it was to replace.

**Fix.** A holder that has been down for `rebuild_delay` is not asked (`listArchiveRepairNodes`). The same limit now applies to the old mirror, which was skipped as soon as it was down, and then released its intact block.

**Cost.** If that holder returned after its replacement, [its intact block was not used](intact-lost-write-not-used.md).

**Tests.** `TestDeadHolderIsReplacedDespiteACorruptLostWrite` and `TestLateMirrorRepairsOldOwnersLostWrite` fail without the fix.

**A regression**, found by a random seed of the simulation. A group with an absent holder could become inactive, so the planner missed that holder's return. Such a group now stays active. `TestGroupWithAbsentHolderStaysActive` fails without that. Three scenarios with a paused or powerless holder passed without the fix, and were not kept.
