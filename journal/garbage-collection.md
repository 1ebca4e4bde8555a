# Garbage collection and checkpoints

## Problem
The disk is one serial queue of about 1 GB/s or 88,000 reads/s, so a read costs as much as 11 KiB. At 25% full the first version
wrote 5,774 bytes and read 2,913 for each 4 KiB block of the database mix, in requests of up to 4 MiB, and commits waited behind them.

`BenchmarkCollection` counts operations on the memory filesystem, in one goroutine: 2 GiB, 500 volumes, commits of 32 blocks,
twice the capacity as warm-up and twice more measured. It is deterministic, so each figure is one run. "Cost" is bytes written plus
bytes read plus 11,264 for each read, for one block.

## Each change by itself
Database mix, 25% full. Each row adds one change to the row above.

| Change | Written | Read | Reads | Cost |
|---|---|---|---|---|
| First version | 5,774 | 2,913 | 0.063 | 9,400 |
| Steps of 255 blocks, reads of 256 KiB of work, live bitmaps | 5,785 | 3,077 | 0.072 | 9,670 |
| A summary at the end of each segment | 5,788 | 2,455 | 0.045 | 8,750 |
| Reads skip gaps of up to 8 KiB, not 32 KiB | 5,788 | 1,762 | 0.077 | 8,420 |
| Tolerate twice the live data and two checkpoint intervals as garbage | 4,751 | 610 | 0.031 | 5,710 |
| Compact leaves, and one interval instead of two | 4,727 | 570 | 0.035 | 5,690 |

Compact leaves cut the index writes from 138 to 42 bytes a block. Reading frame headers hurts more with small commits: below 64 KiB
the reader's read-ahead covers the whole victim. The bitmaps save no disk work while the index is cached. They removed the
lookups before the copy, which were 12% of the profile at 75% full.

| Fill, writes | First version: written, read | Final: written, read |
|---|---|---|
| 6%, database | 5,674, 2,948 | 4,544, 352 |
| 25%, uniform | 5,522, 4,075 | 4,519, 326 |
| 75%, database | 16,655, 16,038 | 14,521, 11,417 |
| 75%, uniform | 18,010, 18,360 | 15,543, 14,825 |

## The threshold
`-garbage-percent` sets it. Database mix; files relative to live data in parentheses.

| Garbage, relative to live data | Bytes written at 6% full | At 25% full |
|---|---|---|
| 50% | 5,101 (3.7) | 6,545 (2.1) |
| 100% | 4,831 (4.2) | 5,341 (2.6) |
| **200%** | 4,544 (5.1) | 4,727 (3.6) |
| 400% | 4,350 (7.1) | 4,672 (3.8, the capacity) |

The price is disk space, and a longer time until a new store stops creating files.

## The victim
Bytes relocated for each block, with the threshold of 100%. `-greedy` selects the first column.

| | Greedy | Cost-benefit, square root of age | Cost-benefit, age |
|---|---|---|---|
| 25%, database | 1,502 | **1,415** | 1,421 |
| 25%, uniform | 1,137 | 1,139 | 1,141 |
| 75%, database | 11,876 | **11,336** | 11,928 |

With the final threshold the first row is 473 against 470. The policy matters far less than the threshold.

Wrong guess: that a second or third cold stream, for blocks that survive again, would save 10 to 20%. At 25% full they relocated
1,399 and 1,389 bytes instead of 1,415, and at 75% they were worse: 11,510 and 11,599 instead of 11,336. That prototype did not persist
its streams and was not committed.

## The release batch
Emptied segments are free only after a checkpoint, so a nearly full store trades checkpoints against idle space. At 75% full:

| Segments released by a checkpoint | 1/20 | 1/24 | **1/32** | 1/48 |
|---|---|---|---|---|
| Database mix, 500 volumes, old leaves: bytes written | 16,748 | | 15,495 | 15,126 |
| `BenchmarkOverwrite`, skewed, 4,000 volumes: write amplification | | 2.40 | 2.43 to 2.55 | 2.55 to 2.63 |

Wrong guess: 1/48, from the first row alone. With 4,000 volumes its checkpoints took twice the processor time.

## Misses
- Closed-loop throughput at 75% full did not improve: 15,600 to 31,200 blocks/s against 15,100 to 31,300, in three concurrent pairs of runs
  on tmpfs at a load average above 100. The database mix there costs 27,800 bytes a block, which limits a disk of 1 GB/s to 36,000
  blocks/s for all copies together. Releasing a victim without a checkpoint, by logging its relocations, is the next step.
- The gain of small, paced requests is not shown. In `BenchmarkCommitLatency` on the loaded machine, steady-state p99 was 5.5 to 21 ms
  for the first version, 11 to 16 ms with pacing and 10 to 100 ms without; the noise exceeds the differences. A test asserts only the request sizes.
- Without zero-filling of new files the same runs gave 4.6 to 12 ms, and five of six p99 figures were lower. On that weak evidence,
  and because the zeros double a growing store's writes, the limit for zero-filling went from a mean commit of 64 KiB to 16 KiB.
