# A trim does not free the former standby of an unfinished move

**Found by** repeating `TestFreedSpaceReachesAFullStandby` under load.

**Symptom.** Two nodes of 108 MiB had to hold two volumes of 50 MiB. One kept a retired copy of 103 MiB, and the other had no room to finish the new one. Nothing changed in two minutes.

**Cause.** A standby that fills up during its move is retired before the new copy is complete. A retired copy receives no trim, and stays until the new one is complete.
`planStandbyReuse` does not return to it, since its node has paused first copies.

**Fix.** None was attempted at first. The retired copy can be the only one of the older blocks outside the home region, so dropping it is unsafe.
A candidate is to let a full learner receive the log and apply trims, which changes the rules of catching up.

**Test.** `TestTrimFreesTheFormerStandbyOfAnUnfinishedMove` was an expected failure until [a later fix](paused-copy-keeps-its-role.md).
