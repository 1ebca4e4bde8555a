# An abandoned move was not reverted after its destination's suspension

**Found by** an independent review of the code, and reproduced in the simulation.

**Symptom.** A move to the witness's region had exchanged the followers' roles. The destination's node failed, and its region more than `node_timeout` later. The volume stayed `degraded` without a standby, although the former standby was running and had a complete copy.

**Cause.** `canRevertMove` required a counted standby in the destination's region, and `node_timeout` had suspended it.

**Fix.** A move to a suspended standby is reverted too.

**Test.** `TestAbandonedMoveRestoresStandbyAfterSuspensionOfItsDestination` fails without the fix.
