# `status` did not count a report that stays open

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** After the old owner lost its disk, `failover show` said `open`, and `status` said "Open failovers: 0".

**Cause.** The count had only the reports that an old owner can still complete.

**Fix.** `open_failover_count` is the number of `open` rows of `failover list`. No command closes a report with a note, so an alert on that count would not end. `permanently_open_failover_count` therefore gives that part. It has its own gauge, whose alert lasts for a day after each rise.

**Cost.** A script that waits for a count of 0 must subtract the new field, as the test with random faults now does.

**Test.** `TestStatusCountsReportThatStaysOpen` was an expected failure. The original script passes.
