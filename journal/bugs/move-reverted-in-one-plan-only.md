# Only one plan could revert an abandoned move

**Found by** an independent test of [the earlier fix](abandoned-move-stays-degraded.md), on real processes.

**Symptom.** The destination's region failed during a move's copy, while the owner or the former standby was restarting or draining. The volume stayed `degraded`.

**Cause.** The reversal depended on `target_region`, which the first plan after the failure clears, even if the former standby cannot take its role back at that moment.

**Fix.** A complete witness also replaces a standby whose first copy is unfinished (`is_standby_unproven`) and whose region has failed. That condition lasts, so a suspension no longer has to wait for the reversal.

**Rejected.** Keeping `target_region` until the reversal would keep `switchover` waiting, and resume the move when the region returns.

**Test.** `TestAbandonedMoveRestoresStandbyAfterRestart` fails without the fix.

**A drain of the former standby** retired it at once, and the new witness had no copy. A complete witness now stays on its draining node until the standby's first copy is complete. The retired copy had to stay there just as long. `TestAbandonedMoveWithoutChosenRegionRestoresProtectionDuringDrain` fails without that rule.

**A drain of the owner under load** still left the volume `degraded`. The new owner's log can start after the former standby's end, so that copy has a hole and is not reported as complete. A new field of the status seemed necessary, but `degraded` already says that the remote stores hold the whole group, and an unfinished standby does not. That state now reverts the move too. `TestAbandonedMoveRestoresProtectionAfterHandoverUnderLoad` fails without it.
