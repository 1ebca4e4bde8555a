# `status` does not count a report that stays open

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** After the old owner lost its disk, `failover show` says `open`, and `status` says "Open failovers: 0".

**Cause.** The count has only the reports that an old owner can still complete.

**Still open.** Counting every open report was rejected without a trial. No command closes one, so the alert, and a wait for a count of 0, would not end. The fix needs a second counter in the API.

**Test.** `TestStatusCountsReportThatStaysOpen` is an expected failure.
