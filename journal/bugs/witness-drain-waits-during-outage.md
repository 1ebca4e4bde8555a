# A witness's drain waits for a failed region

**Open.** **Found by** an independent test of the runbook. 77829a80 has it too.

**How it showed.** During a region's outage, the drain of a dead witness timed out without a reason, although the volume was `protected` with three full copies.

**Cause.** Only a permanent standby [proves a discard](../discarding-copies.md). A standby that was rebuilt during the outage has `replaced_node`, and so never does.

**What changed.** The node's `blocked_reason` names the absent node. Draining that node ends the wait, which a run on real processes confirmed.

**Left to try.** `CanEvictWitnessCopy` already accepts such a standby once its node can evict none of its data. The same proof could permit the removal, if the former standby's return can never discard the rebuilt copy first. That was not proven, and a wrong discard loses data, while this wait loses none.

**Cost.** None.

**Test.** `TestDeadWitnessIsDrainedDuringAnOutage` is an expected failure, and requires the reason.
