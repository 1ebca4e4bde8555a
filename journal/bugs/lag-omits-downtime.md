# The lag omitted an owner's downtime, and a new owner missed breaches

**Found by** a review of [an earlier fix](lag-lost-at-change-of-owner.md). The third case was found while fixing the first two.

**How it showed.**
1. After a restart, the lag read under 4 s for a write that was over 23 s old.
2. A promoted mirror counted no breach after a lag of 6 to 7 s.
3. A standby that fetched the mirror's tail after `node_timeout` counted none either.

**Cause.** A new owner did not know two things. One is the time between two processes, so it took 0. The other is what its followers already hold, so it ignored the lag for a second while they answered. Their first answer already included the writes that it had just sent.

**Fix.** The recovery knows both from the seals, and stores them in the epoch's record (`coordinator/inherited_log.go`). The followers remember the previous owner's wall clock from its last heartbeat, so a step of that clock during the downtime changes nothing. The new owner dates a write by its reply mark, or else by the time in its record. The first second is no longer special. If the recovery's fetch has carried an overdue write to another region, the new owner counts that breach.

**Rejected.** The node's wall clock alone, since a reboot is when it steps. Asking the followers before sending to them would delay the most overdue writes by a round trip.

**Cost.** A group's record grows by up to 40 bytes. The crash of a busy owner that no mirror replaces within 5 s now usually counts a breach. A write counts as undelivered if only an unreachable follower has it, or if a controller of an earlier release runs the recovery. If both remote followers have restarted too, the downtime comes from the node's wall clock.

**Tests.** `test/simulation/lag_after_crash_test.go`. All fail without the fix, except `TestRestartedOwnerCountsNoBreachForADeliveredWrite`, which guards against a false count.

On real processes, an owner was down for 8 s with an undelivered write. The count was 0 before the fix and 1 after it, and stayed 0 with a delivered write. Each was one run.
