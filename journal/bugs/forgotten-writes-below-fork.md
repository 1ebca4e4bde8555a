# A report omitted the writes of a forgotten epoch below its fork

**Found by** an independent test of the fixes, by reading. It was not run on a whole cluster.

**Symptom.** A forced rebuild forgets an epoch that forked below the next failover's fork. The old owner's writes between the two forks are discarded, and the report can still be `complete`.

**Cause.** The old owner reported only what it cut after the failover's fork.

**Fix.** It also reports the forgotten epoch's fork, and the report stays `open` with a note. Those writes are not listed: their sequences belong to surviving writes, which `check` would reject.

**Tests.** `TestOldOwnerReportsForkOfForgottenEpoch` and `TestReportNotesForgottenWritesBelowItsFork`. They use the new field, so they cannot run without the fix.
