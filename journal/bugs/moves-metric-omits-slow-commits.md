# `epochvol_moves_total` omitted moves whose commit was slow

**Found by** an independent test of the system's limits.

**Symptom.** After a region's failover over a saturated link, the counter showed 1,724 of 4,000 failovers.

**Cause.** A recovery counted itself if its commit returned no error. A proposal that has timed out can still commit. `epochvol_recoveries_total` had the same mistake.

**Fix.** The group remembers its proposals, and both counters rise when the cache applies the new epoch. The log line `recovered groups` still covers only the commits that were answered in time.

**Cost.** None.

**Test.** `TestMoveCountIncludesFailoverWhoseCommitTimesOut` failed without the fix.
