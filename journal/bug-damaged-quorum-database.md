# A controller with a damaged database panicked at every start

**Found by** an independent test of the control plane.

**Symptom.** One zeroed page, a zeroed header or a truncated file made every start crash.

**Cause.** Admission checked only the write-ahead log.

**Fix.** Admission also reads every entry of the database, checks the order of the keys, and checks that the database reaches the log's snapshot. A failure counts as an unreadable log, so the leader replaces the member. bbolt's own check runs in another goroutine, where a memory fault cannot be recovered.

**Cost.** Each start reads the database once more. Damage that appears while the process runs can still crash it once.

**Test.** `TestMemberWithADamagedDatabaseIsReplaced`, `TestAbsentDatabaseNeedsACompleteLog`.
