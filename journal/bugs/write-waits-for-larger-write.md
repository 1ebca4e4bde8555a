# A write above 2 MiB waited for another volume's large write

**Found by** the work on [the same fix for smaller writes](unbounded-unconfirmed-log.md).

**How it showed.** At 1 MB/s, a write of 3 MiB ended only after another volume's write of 32 MiB.

**Cause.** Two limits treated all writes above 2 MiB alike: the link's unconfirmed log, and the session's partly sent records. One write of 32 MiB fills both.

**Fix.** Both limits now know five size classes, whose bounds double from 2 MiB. A write does not wait for the records of higher classes, so its wait is in proportion to its own size. Without any wait, memory and the unconfirmed log would have no bound.

**Cost.** Beside a write of 32 MiB, a link's unconfirmed log can hold about 28 MiB more. An owner's restart or a switchover can wait for that. A [mirror's takeover](takeover-waits-for-large-write.md) does not.

**Tests.** `TestWriteDoesNotWaitForAMuchLargerOneOfAnotherVolume` failed with only the first limit changed. `TestLargeRecordLeavesLogToOtherGroups` now includes 3 and 16 MiB.

## Writes of a similar size
A review asked whether the wait for a write of the same class breaks a promise. It does not: on a slow link, writers wait.
Two writes of S bytes need 2S of the link in any order. In turn, the first ends after S and the second after 2S. With equal shares, both end after 2S.

The test of that claim failed, though. A group that ended a large record began its next one in the same batch, while the waiting groups were suspended until the batch's end.
The end of a large record now resumes them. `TestLargeRecordsOfOneSizeEndNoLaterThanWithEqualShares` fails without that.
