# The store's CPU time and its collector under the real-size condition

## Problem
Twelve 4-core machines carried 142,000 of the 225,000 blocks/s of a burst. Their stores had 12 GiB, were 70% full, and had 1 byte of index memory a block.
A block cost a node 120 µs. In about a quarter of the burst's samples, a store throttled its writers for garbage collection.

| Share of the nodes' CPU time in that burst | % |
|---|---|
| Garbage collection, with its merges | 14.2 |
| The index step, with its merges | 8.7 |
| Of both: decoding, hashing and encoding leaves | 5.7 |
| Of collection: checksums of the blocks that it reads | 2.5 |
| Small reads | 9 |
| Large commits | 4.2 |

The floor of a relocated block is one checksum and one copy, which take about 0.5 µs from cold memory. It cost 7 µs, with the kernel's requests and the index.

## Changes
**A. Patch a leaf.** A merge brings about ten updates to a leaf of 256 versions. It now decodes only the sections that change, and copies the others.
A run of leaves is still repacked if fewer leaves would hold it, so the index stays as dense: 8.8 to 9.1 bytes a block, against 8.9 to 9.0. The format is unchanged.

**B. Load a block's cache lines before its checksum.** On cold memory, a checksum took 372 to 500 ns, and 269 to 289 ns after the loads. On cached data it takes 165 ns.
`github.com/klauspost/crc32` gained nothing, since it disables its AVX-512 code for this polynomial.

**C. Clear only the holes of a read's buffer.** The clearing was 0.65% of the profile above.

`BenchmarkSaturation` ran one store of 3 GiB on tmpfs, on four cores of a busy AMD EPYC virtual machine, with
`-store-count 1 -live-percent 72 -capacity-bytes 3221225472 -index-memory-bytes 700000`. The versions alternated.

| Version | Thousands of blocks/s | CPU µs a block |
|---|---|---|
| Before | 235, 275, 204 | 6.8, 5.8, 8.0 |
| A | 307, 319, 285 | 5.6, 5.4, 6.1 |
| A, B and C | 352, 314, 285 | 4.8, 5.5, 6.0 |

- A saves 8 to 24% with the database mix. **With uniform single blocks it shows no gain:** `test/fullsize` at 16 GiB took 7.4, 8.7 and 6.2 µs before, and 8.4, 8.5 and 6.0 afterwards. That load changes more of a leaf's sections.
- B shows no gain here, since a read from tmpfs leaves the block in the cache. This benchmark has no client's read, so it does not measure C.
- By the profile, the three changes save about 4% of a node's CPU time. That was not measured on those machines.

## The collector waits for the disk's latency
**This is not fixed.** With `-disk-bytes-per-second 1.5e9 -disk-latency 1ms`, a store of 6 GiB throttles its writer at 54,000 blocks/s, while the modelled disk is idle for half of the time.
A victim takes many rounds of requests in sequence, and the index holds `maintenanceMutex` during its own.

| The first stage's time | % |
|---|---|
| Reads the victim | 29 |
| Waits for `maintenanceMutex` | 19 |
| Waits for the second stage | 13 |
| Reads slot tables and summaries | 11 |
| Collects index pages | 6 |

An execution trace of one throttled node had the same parts. These attempts used a store of 3 GiB, with two runs each:

| Attempt | Thousands of blocks/s | Verdict |
|---|---|---|
| None | 43.9, 43.3 | |
| Assign the slots in the second stage | 42.8, 41.0 | Dropped: the first stage then waits for the second |
| That, and no short last step of a victim | 44.0, 42.0 | Dropped |

Wrong guess: that the two stages were out of balance. Both stop while the index holds the lock. To bound each possible gain, the model then skipped the waits of one kind of request, in one run of 4 GiB each:

| Requests without a wait | Thousands of blocks/s |
|---|---|
| None | 48.3 |
| Writes of the copies | 50.1 |
| Reads of the victim | 52.7 |
| Slot tables | 53.3 |
| Writes of index pages and summaries | 58.4 |
| All requests of merges, and writes of summaries | 65.5 |
| All maintenance | 69.7 |

The next step is therefore a merge that releases the lock during its I/O. It must then keep the relocations that arrive meanwhile, whereas `installLeaves` removes every update in its range.
Serving unwritten pages from their buffer would be simpler, but that buffer would be an uncounted cache, and larger than these stores' index memory.

Small stores suffer most. A merge's batch is at most 1/32 of the index, a segment of 16 MiB needs its own summary and table, and the reserve for bursts lasts less than a second.
