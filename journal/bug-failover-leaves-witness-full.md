# A failover left its witness full

**Found by** an independent test of full nodes, [with a drill](bug-drill-blocks-failover.md) as the trigger. Any full standby that lacks writes has the same effect.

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

**What an independent test of the fix found.** The estimate took the larger of the owner's and the standby's size. A full standby that had missed a large trim was therefore tried first, filled up, and
kept what it had fetched, so an unrelated volume got `ENOSPC`. The owner's size now decides: `TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup` failed before. A newly elected controller has only the standby's size, so
that case, which this fix introduced, stays open. Without that size the original bug would return for every missed overwrite, which is the more common trigger.

## Open: neither follower has space

Until it got that capacity, the failover of that run waited, and both nodes were full. The standby had room for the result, but a fetch keeps both versions of each block until it ends.
`TestFailoverOntoAStandbyThatMissedManyOverwrites` shows it.

A better order of the candidates cannot help here. The standby would have to unpin its older state, as it does for a catch-up, and that was not tried. A fetch may only add data, since a
concurrent forced promotion can commit that older state. With the home region lost, the state is also the only one that does not depend on the witness.
