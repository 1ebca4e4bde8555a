# Writes waited while the nodes of all regions filled

**Found by** a test of progress under overload, as a known issue without a test.

**How it showed.** Growing volumes filled every region at once. A volume got no reply for 8 to 16 s, even one that only overwrote. The simulation repeats that only with two remote copies: overwrites waited up to 11 s, and new data up to 19 s for its `ENOSPC`.

| Cause | Fix |
|---|---|
| While a follower evicted anything, its owners neither looked a write up nor exempted an overwrite | The follower says whether it evicts only copies. Overwrites then continue. They still wait for the release of older versions and of drills, which they would add to |
| Each eviction of a second remote copy made new data wait for another 15 s, even if it was the node's last | The wait lasts only while such a copy is left to evict, or is being freed |
| The node also waited 15 s for a copy whose standby lacks writes, which the controller keeps, or the owner does not release after an eviction. Seed 15 of the test showed that | The owner tells the witness whether the standby is complete and takes the log, as it tells a mirror. Both waits end once that has been false for `reserveReleaseDelay` |

**Result.** In four seeds of four configurations, no overwrite took over 2 s, and new data at most 5.1 s.

**Cost.** One more lookup for a write that waits during an eviction. New data gets `ENOSPC` on a node above 90% if such a standby needs more than a few seconds to catch up, where it could have waited.

**What remains.** The controller evicts one second remote copy of a node every 3 s. While no controller is active, or it keeps a copy until a comparison has ended, new data still waits up to 15 s. `TestNewDataDoesNotAwaitAnEvictionWithoutAController` is an expected failure.

**Test.** `TestOverwritesDoNotWaitWhileAllRegionsFill` fails without either of the first two parts, and `TestNewDataDoesNotAwaitTheEvictionOfAnIrreplaceableCopy` without the third. It was not repeated on real processes.
