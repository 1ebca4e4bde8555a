# A synchronous flush waited forever beside second copies

Found by reading the code, before the release of 0.6.0. No data was lost. 0.5.0 does not have this fault.

**Trigger.** The standby is absent, and the witness has lost writes, so flushes wait for the witness's backfill. The witness's node is 88% full, and holds second copies. Writes during an outage keep nodes at that fill.

**Cause.** The backfill has the class of a first remote copy, so [the rule for space](../space-rule.md) delayed it until a controller's permission. A node reports a delay for 1.5 s, and the controller requires 3 s without a break. The owner repeats this request every 2 s, so no permission came. A running rebuild anywhere would also have prevented one.

**Fix.** A backfill that closes a hole counts on the space of second copies at once, as the missing writes would have. A witness's whole copy of an asynchronous group still waits, since the owner also requests that for a standby whose first copy is delayed.

`TestWitnessClosesAHoleOnANodeThatIsFullOfSecondCopies` passes before the rule's commit, fails after it, and passes with the fix. The fault was not shown on real processes.
