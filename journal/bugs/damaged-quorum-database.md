# A controller with a damaged database panicked at every start

**Found by** an independent test of the control plane.

**Symptom.** One zeroed page, a zeroed header or a truncated file made every start crash.

**Cause.** Admission checked only the write-ahead log.

**Fix.** Admission also reads every entry of the database, checks the order of the keys, and checks that the database reaches the log's snapshot. A failure counts as an unreadable log, so the leader replaces the member. bbolt's own check runs in another goroutine, where a memory fault cannot be recovered.

**Cost.** Each start reads the database once more. Damage that appears while the process runs can still crash it once.

**Test.** `TestMemberWithADamagedDatabaseIsReplaced`, `TestAbsentDatabaseNeedsACompleteLog`.

## Damage that passed that check

**Found by** an independent test of that fix. a044907 has it too.

**Symptom.** A smaller element count in a page header hid records, and that controller later led without one of 40 volumes. A wrong overflow count, or a damaged `clusterVersion`, still panicked at every start.

**Cause.** The check and the checksums cover only the entries that remain, and a read-only open omits bbolt's page walk.

**Fix.**

- After each start and each installed snapshot, a member compares a digest of its records with its peers'. It neither feeds a coordinator nor admits a learner until one matches. Two mismatches mark it as corrupt, and the leader replaces it. The peer chooses the revision, since a member that lacks only its last revision matches at its own.
- Admission walks the pages and refuses any that overlap.
- No list of what makes etcd panic can be complete. A member therefore counts the starts that crash before its comparison, and after two it asks the leader to replace it.

**Rejected.** etcd's initial hash check needs equal compaction revisions, and does not say which member is damaged. bbolt's page walk panics in another goroutine. A digest that each transaction updates would make independent transactions conflict, and an a044907 leader would not update it.

**Cost.** Each start makes the member and its peers read all records. If the only two running members differ, neither becomes active until the third returns. Beside a majority of a044907 there is no digest, so the comparison follows the next controller's upgrade. A lagging voter that installs a damaged leader's snapshot before a third member has answered [could confirm it](damaged-leader-confirmed-by-its-copy.md).

**Tests.** `TestMemberWithMissingDatabaseEntriesIsReplaced`, `TestThirdMemberDecidesWhichDatabaseIsDamaged`, `TestDatabaseWithOverlappingPagesIsRefused` and `TestControllerWhoseStartsPanicIsReplaced` fail without the fix.

`TestReplacementThatWouldStopTheQuorumIsRefused` then failed once under load, because it asked a leader whose comparison had not ended. The tests' clusters now wait for it at their start.
