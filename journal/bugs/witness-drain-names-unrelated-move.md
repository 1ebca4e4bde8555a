# A witness's blocked drain names an unrelated move

**Found by** an independent test of the fixes.

**How it shows.** The witness's region has no other live node, and a switchover waits for a dead standby. `node drain` of the witness fails with "the move waits for a standby in region west". a044907 does the same.

**Cause.** A group has one blocked reason, which the status gives to each of its draining nodes. The witness's own wait has no reason.

**Not fixed.** No fix was attempted. It needs a reason for each role, and the harm is a misleading message.

**Test.** `TestBlockedDrainOfWitnessDoesNotNameUnrelatedMove` is expected to fail.
