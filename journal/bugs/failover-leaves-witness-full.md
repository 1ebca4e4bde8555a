# A failover left its witness full

**Found by** an independent test of full nodes, [with a drill](drill-blocks-failover.md) as the trigger. Any full standby that lacks writes has the same effect.

**Symptom.** After a region's loss the witness's node went from 167 to 218 of 218 MiB. The standby was promoted later, but the witness stayed full. The volume took no write, and an
unrelated one on that node got `ENOSPC`, still 135 s later.

**Causes.**
1. The witness was the candidate whenever the standby was at its limit of 94%, even if the rest of the standby's node sufficed and the whole group could not fit on the witness.
2. A fetch inserts versions into a hole. A standby's backfill completes them, but a witness has no backfill, and nothing dropped them.

**Fix.** A standby at its limit stays the candidate until its node is 100% full, if the witness's node seems too small for a whole copy. That is an estimate, so it only orders the two
attempts. A witness drops the versions before its first range when it enters a new epoch, which also covers a restart in between.

**Failed attempt.** The group's size came only from the owner's reports. A controller that was elected after the region's loss had none, so the standby's seal now carries it too.

**Tests.** `TestFailoverUsesTheStandbysReserveIfTheWitnessIsTooSmall` and `TestWitnessFreesAnAbandonedFetch` fail without the fix. With real processes and no drill, a standby missed 95 MiB of
overwrites and got more capacity during the failover. Without the fix the witness stayed at 218 MiB and both volumes refused writes. With it the witness fell to 185 MiB and both took them.

**What an independent test of the fix found.** The estimate was wrong for a standby that had missed trims, and no order helps if neither follower has room for both versions.
A [measurement on the candidate](failover-fills-its-candidates.md) has replaced the estimate.
