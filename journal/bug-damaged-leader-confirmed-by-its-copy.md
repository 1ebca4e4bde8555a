# A damaged leader was confirmed by a copy of its own database

**Found by** an independent test of [the comparison of records](bug-damaged-quorum-database.md).

**Symptom.** A page header hid a record of one controller. It started with a voter that was 1,100 changes behind, and became active without one volume. The intact third controller was replaced when it returned.

**Cause.** The lagging voter installed the leader's Raft snapshot, so their digests matched.

**Fix.** Admission checks each page's element count, without any peer: bbolt stores the first key directly after the last element. That covers leaves, branches and inline buckets. Such a member never starts, so nothing copies it.

**Still open.** A lost disk write can leave valid pages that lack a record, and a copy confirms those too. No comparison can decide this, since there are only two independent databases. Two changes were rejected without a trial. If an unverified leader withheld its snapshot, or a copy could not confirm its source, an intact leader and a lagging voter could not fail over after the loss of the third region. A digest in a local file would be independent evidence, and was not built.

**Tests.** `TestDatabaseWithWrongElementCountIsRefused` failed without the fix. `TestLaggingVoterDoesNotCopyDatabaseWithWrongElementCount` has the original case, whose script now replaces only the damaged controller. `TestLeaderWithValidButOutdatedPage` is an expected failure. The tests of the comparison now remove an entry from valid pages, since a damaged header no longer reaches it.
