# A catch-up exceeded its limit by a large write

**Found by** repeating `TestFreedSpaceReachesAFullStandby` with two or three clusters on a core.

**Symptom.** In 2 of about 80 runs, the first write to a full standby node's own volume got `ENOSPC`.
That node has 108 MiB. A standby should stop at 94%, or 101.2 MiB of data, and the node's own volumes at 97%.

**Cause.** A version can be as large as its write. A backfill or a relay checked only that some space was left, and then inserted the version whole.
Most runs exceeded the standbys' limit, and stayed just below that of the owners.

**Failed attempt.** The first change split the replies of a backfill, and exempted each fetch in order to leave recoveries unchanged.
A relay from the witness is also a fetch, so the standbys grew as before.

**Fix.** `insertVersions`, which all these transfers use, splits a version that may not fit. A sealed replica has no limit, so a recovery inserts whole versions.

| Size of each write | Largest standby before | After | Runs with `ENOSPC` before | After |
|---|---|---|---|---|
| 5 MiB | 103.25 MiB | 101.19 MiB | 0 of 16 | 0 of 28 |
| 15 MiB | 105.00 MiB | 101.20 MiB | 3 of 4 | 0 of 4 |

**Cost.** Near the limit, a large version takes one commit for each 512 KiB, as small versions do.

**Open.** A write whose confirmation is overdue still enters the standby's reserve whole, because the loss window depends on that. No traced run did so.

**Test.** `TestCatchUpStopsAtItsLimitWithinALargeWrite`.
