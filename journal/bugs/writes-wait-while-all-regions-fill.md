# Writes waited while the nodes of all regions filled

**Found by** a test of progress under overload, as a known issue without a test.

**How it showed.** Growing volumes filled every region at once. A volume got no reply for 8 to 16 s, even one that only overwrote. The simulation repeats that only with two remote copies: overwrites waited up to 11 s, and new data up to 19 s for its `ENOSPC`.

| Cause | Fix |
|---|---|
| While a follower evicted anything, its owners neither looked a write up nor exempted an overwrite | The follower says whether it evicts only copies. Overwrites then continue. They still wait for the release of older versions and of drills, which they would add to |
| Each eviction of a second remote copy made new data wait for another 15 s, even if it was the node's last | The wait lasts only while such a copy is left to evict, or is being freed |

**Result.** In four seeds of four configurations, no overwrite took over 2 s, and new data at most 5.1 s.

**Cost.** One more lookup for a write that waits during an eviction.

**What remains.** The controller evicts one second remote copy of a node every 3 s. If it keeps one that the node takes for evictable, as beside a standby that has just fallen behind, new data still waits up to 15 s.

**Test.** `TestOverwritesDoNotWaitWhileAllRegionsFill` fails without either part. It was not repeated on real processes.
