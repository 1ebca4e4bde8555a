# A protected volume waited for its standby's resyncing region

**Found by** a test in which a `protected` volume waited over 50 s after its owner's death. The simulation reproduces it.

**How it showed.** The volume had no complete mirror. Its standby was complete and compared, but another volume kept that region `resyncing`. The takeover waited for as long as that lasted, even beside a complete second remote copy.

**Cause.** The standby was the preferred candidate, and a region gets no volume before it is `active`. No other candidate was tried.

**Fix.** The remote follower in an active region becomes the candidate (`coordinator/alternative_candidate.go`). A witness without a copy fetches it from the standby, if it has room and no source is uncompared. Each attempt checks the region again, so the standby still takes over if that comes first.

**Rejected.** Promoting the compared standby would be faster, and would break the promise that a failed region gets no volume until all its replicas are verified.

**Cost.** With one remote copy, the takeover includes a whole copy between regions, which may be discarded.

**Test.** `TestTakeoverDoesNotWaitForTheStandbysResyncingRegion`.
