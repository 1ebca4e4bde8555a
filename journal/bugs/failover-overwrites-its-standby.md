# A failover overwrote the only state that a forced promotion could serve

**Found by** an independent test of [the fix for full candidates](failover-fills-its-candidates.md). No release had the bug.

**Symptoms.**
1. A nearly full standby unpinned its ranges for a failover's fetch. The witness was then lost, or only paused, and `promote --force` served an empty volume without its snapshot.
2. A repeated fetch did not apply the trims first. The standby filled up, and the failover never ended.
3. Another group's fetch took the space that those trims had freed, with the same result.
4. A witness of a044907 answered the measurement with data, 256 KiB in each round trip. The failover took 149 s instead of 20 s.

**Failed attempt.** The standby unpinned only after each candidate had refused twice, or if a promoted witness would have had no follower with space. The four reproductions passed.
But random faults on real processes still made a forced promotion fall back to the last snapshot, at write 5 of 161. Without a snapshot it would have had nothing.
[No fetch in place can avoid that](full-standby-gives-up-its-state.md), and a failover that waits loses nothing.

**Fix.**
- A failover's fetch never unpins. The second seal of a forced recovery only guarded that, and is gone too.
- A standby that a catch-up has already unpinned applies the trims first in each attempt, and reserves the space of the data.
- Such a standby's seal names its last whole snapshot. A forced promotion serves that state if no chain of ranges reaches further.
- A candidate does not measure on a source that lists no extents. It uses the upper bound, and its last attempt fetches without a check.
- A witness that fetches drops the pin of its relay offer. That pin retained overwritten versions, so it refused a copy that fitted.

**Cost.** A failover waits again if only its result would fit on the standby, and the witness has no room for a whole copy.

**Tests.** `TestFailoverKeepsTheStandbysState`, `TestForcedPromotionDuringAWaitingFailoverServesTheStandbysState`, `TestForcedPromotionDuringACatchUpInPlaceServesTheLastSnapshot`,
`TestCutAtAPinKeepsItsStateInAnUnpinnedRange`, and those of `transfer/fetch_space_test.go`.
