# A region could stay `resyncing` after an upgrade during its outage

**Found by** the work on `max_end`, as an expected failure.

**How it showed.** 77829a80 did a failover, and then a planned change of owner. The record had no `max_end`, and the reports no longer gave one. A full node of the returned region then kept its former mirrors, whose space the standbys needed.

**Cause.** A planned change has no report, so it might have led back into the mirror's region, where the mirror would have received later writes.

**Fix.** A planned move needs an active region. If the region is not active, and the failover's incident is its latest failure, it has not been active since. The failover's fork then bounds the mirror. A record with 16 reports gives no bound, since one may have been pruned.

**Cost.** None.

**Test.** `TestMirrorMaxEndAfterPlannedMovesOfThePreviousRelease`. It was not run with the binary of 77829a80.
