# A drill stayed open after the deletion of its volume

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** `drill data` exited when `data` was deleted, but the copies of the group's other volumes stayed readable until the drill expired.

**Cause.** The command closed the drill by the volume's name, and ignored `not_found`.

**Fix.** The controller's reply names the group, and the command closes the drill by that name.

**Test.** `TestDrillClosesAfterDeletionOfItsVolume` fails without the fix. The original case passes on real processes.
