# An empty standby behind a cut link was shown as degraded

**Found by** an independent test of the protection states.

**How it showed.** The standby started with an empty disk while its link to the owner was cut. After 45 s the volume was `degraded` with an estimated recovery of 10 s, although no other region had its data. a044907 does the same.

**Cause.** The owner assumed that any standby that has not confirmed in this epoch has a copy.

**Fix.** The record has `is_standby_unproven` from the change that names a standby without a copy, or from a report of `exposed`, until an owner reports that standby as complete (`coordinator/unproven_standby.go`). Meanwhile every owner counts only the ranges that it knows.

**First attempt.** Only the owner's memory said that the store was new. After a restart or a promotion, the volume was `degraded` again.

**Cost.** One more change of the record at the end of such a copy. If the owner fails just before that change and the standby is unreachable, a `degraded` volume is shown as `exposed`.

**Tests.** `test/simulation/unreachable_empty_standby_test.go`.
