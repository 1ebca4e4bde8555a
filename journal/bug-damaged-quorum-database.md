# A controller with a damaged database panicked at every start

**Found by** an independent test of the control plane.

**Symptom.** One zeroed page, a zeroed header or a truncated file made every start crash.

**Cause.** Admission checked only the write-ahead log.

**Fix.** Admission also reads every entry of the database, checks the order of the keys, and checks that the database reaches the log's snapshot. A failure counts as an unreadable log, so the leader replaces the member. bbolt's own check runs in another goroutine, where a memory fault cannot be recovered.

**Cost.** Each start reads the database once more. Damage that appears while the process runs can still crash it once.

**Test.** `TestMemberWithADamagedDatabaseIsReplaced`, `TestAbsentDatabaseNeedsACompleteLog`.

**Still open.** An independent test of this fix found damage that passes the check, and that a044907 has too. A smaller element count in a page header hides records, and that controller later led without one of 40 volumes. A wrong overflow count, or a damaged `clusterVersion`, still panics at every start. `TestMemberWithMissingDatabaseEntriesIsReplaced` and `TestDatabaseWithOverlappingPagesIsRefused` are expected failures.

No fix was tried. Two short ones were rejected after reading the libraries. etcd's initial hash check needs equal compaction revisions, and a mismatch does not say which member is damaged, so an intact one could discard its copy. bbolt's page walk continues in another goroutine after its panic has closed the transaction. A comparison of hashes with a majority, and a count of unfinished starts, remain to be tried.
