# A crash discarded the log of incomplete batches

**Found by** reading [the design](../loss-window-worst-cases.md), whose sums allow 0.1 s for the batch that a crash cuts. Stripes that share a slow link can complete no batch for much longer. In the simulation, a write of 1.2 MiB at 0.5 MB/s took 5.1 to 5.4 s.
On a local cluster, a kill 0.6 to 1 s after a fall to 1/15 left 0.8 MB undelivered at 1.1 MB/s, and 2.2 MB at 2.7 MB/s. That is 0.7 to 0.8 s of the link.

**Cause.** A session delivers only whole messages, in order. The follower dropped the rest with the session, and fetched those bytes again.

**Fix.** The transport lists the 4 KiB blocks of the undelivered messages, including the arrived part of each stripe's chunk. A message's blocks are aligned to its end, so that needs no header. The follower sends their SHA-256 digests to the source of a tail, which omits those blocks from its replies. The records' checksums verify the result. The two runs above reused 99% and 90% of those blocks.

| Option | Result |
|---|---|
| Bound the bytes in flight | Rejected on paper. A slack of 0.8 s at 1/16 permits 50 ms of the rate, which is less than a round trip |
| Fewer stripes or smaller batches as the link slows | Rejected on paper. The window is 205 ms of the budget's 260 at 80 ms, and is in the kernel before the first sign of a fall |
| Pace the stripes that are ahead, in the kernel | Not built. It does nothing for the bytes that are already queued on the path, and no test here has a real bottleneck |
| Halve both budgets | Even 230 ms instead of 260 throttles up to 9.5% of the light writes |
| Keep the complete messages, and fetch the gaps | A fragment has no offset, so a gap hides the position of all that follows. Complete chunks were also only 75% and 52% of the arrived bytes in the two runs |
| Match blocks by their CRC-32C | With 1,000 blocks on each side, one crash in 4,000 would store a wrong block |
| **Match blocks by SHA-256** | Chosen. The simulated write takes at most 3.2 s |

**Tests.** `TestLossWindowHoldsIfACrashDiscardsReorderedLog` was the expected failure. It and `TestLossWindowHoldsIfACrashFollowsSecondsOfReorderedLog` exceed 5 s without the fix, and stay below 3.9 s with it. `TestUndeliveredPagesAreThoseThatHaveWhollyArrived` covers the transport.
On a local cluster at 24 MB/s, the region was lost 4.5 s after a fall to 1/16 and 3.5 s after a kill. One of three runs lost writes without the fix, and none of three with it. No real run exceeded 5 s.

**Cost.** After a crash, the follower and the source hash the affected blocks, and the digests add 0.8% in each direction. A follower keeps up to 64 MiB of a closed session until its groups are sealed or their streams restart. A source of 77829a80 sends every block.

**What still crosses the link twice.** The arrived part of a compressed chunk, which is at most 128 KiB for each stripe, and an incomplete TLS record. The budget counts uncompressed bytes, so such data has a margin. It was not measured for data that compresses only slightly.
