# A witness's blocked drain names an unrelated move

**Found by** an independent test of the fixes.

**How it shows.** The witness's region has no other live node, and a switchover waits for a dead standby. `node drain` of the witness fails with "the move waits for a standby in region west". a044907 does the same.

**Cause.** A group has one blocked reason, which the status gives to each of its draining nodes. The witness's own wait has no reason.

**Fix.** Each blocked reason of [the reconciler](../reconciler.md) names its node, and a draining witness without a replacement has one. A drain prints its own node's reason first. A counted witness gets the group's reason only while the group is not served, or during the standby's first copy.

**Test.** `TestBlockedDrainOfWitnessDoesNotNameUnrelatedMove` fails without the fix.
