# A damaged leader was confirmed by a copy of its own database

**Found by** an independent test of [the comparison of records](damaged-quorum-database.md).

**Symptom.** A page header hid a record of one controller. It started with a voter that was 1,100 changes behind, and became active without one volume. The intact third controller was replaced when it returned.

**Cause.** The lagging voter installed the leader's Raft snapshot, so their digests matched.

**Fix.** Admission checks each page's element count, without any peer: bbolt stores the first key directly after the last element. That covers leaves, branches and inline buckets. Such a member never starts, so nothing copies it.

**Second fix.** A lost disk write can leave valid pages that lack a record, and a copy confirmed those too. No comparison can decide this, since there are only two independent databases. Each commit of the database now stores a digest of the records' latest revisions (`quorum/stored_digest.go`). It is updated from memory, in the same bbolt transaction, so it is exact after a crash. Admission refuses a database that differs from it. A snapshot carries it too, and a member that receives a damaged one asks to be replaced.

**Rejected.** If an unverified leader withheld its snapshot, or a copy could not confirm its source, an intact leader and a lagging voter could not fail over after the loss of the third region. A digest in a separate file is not atomic with the database, and compaction can remove its revision.

**Cost.** A member keeps each record's key in memory once more, and reads its records once more at a start. One more unexported field of etcd is used. A database that an earlier release wrote last has no valid digest, so its first start relies on the comparison alone.

**Tests.** `TestDatabaseWithWrongElementCountIsRefused` and `TestLeaderWithValidButOutdatedPage` failed without their fixes. `TestLaggingVoterDoesNotCopyDatabaseWithWrongElementCount` has the original case. `stored_digest_test.go` covers compaction, snapshots and earlier releases. The tests of the comparison remove an entry and the digest, since other damage no longer reaches it.
