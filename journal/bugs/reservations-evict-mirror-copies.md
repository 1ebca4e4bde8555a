# Reservations and catch-ups evicted mirrors' copies

**Found by** a run of 12 nodes and 1,000 volumes at the documented size, with kills in a burst.

**How it showed.** The nodes dropped 934 copies, and those volumes had no fast takeover at the next kill. One node fell from 87% to 79% within 5 s of a peer's kill. Another dropped 450 copies while it was mostly 72 to 88% full, two of them 42 times each.

| Cause | Fix |
|---|---|
| A node evicted for all that its copies and fetches had reserved. A reservation rests on an estimate that counts whole subtrees, and a waiting copy holds one too. The run had no gauge of reservations, but nothing else can evict below 87% | A reservation only gives the right to the space. The node evicts as the data arrives |
| The versions that a catch-up pins counted as lasting, as did the log for a standby that only restarts | Below 90%, a node does not evict for the older versions of a replica with a hole or a pending sweep, or for the log of a standby that it has heard within 30 s |

The second kind does not count as transient elsewhere. A catch-up can wait without a bound, so a write must not wait for it.

**Cost.** A fetch or a copy that outruns the eviction pauses at its limit until that has freed space. A catch-up that takes its node above 90% for 3 s still evicts.

**Tests.** `TestNewCopyEvictsOnlyFurtherCopies` and `TestBriefAbsenceOfAStandbyEvictsNoMirrorCopy` fail without the fix. The fleet's run was not repeated for this entry.
