# Garbage collection in a burst

## Problem
In the fleet's burst, writes spent 19 to 31% of their waiting on `store_space`, while the machines were 24% idle and their disks 60% busy.
Collection was one chain. Each step took `maintenanceMutex` five times, whose holder also reads and writes the index, and then read
each target's table. Writers stopped at a deficit of 96 MiB. On one node, slot writes were 48% of all disk requests, at 7.3 KiB each.

## How it was measured
`TMPDIR=/dev/shm go test ./test/fullsize -run '^$' -benchtime 1x -bench Burst` runs the real store with **no data on a disk**: a block is one byte in memory,
and a model with one queue delays each request. The store is 70% full, with 250 volumes and 1 byte of index memory for each block.
One goroutine appends and commits, and it is the limit wherever the store never throttles. It ignores the pacing.
All runs had 4 cores of a shared Xeon machine, often beside each other or beside tests. Each figure is one run of 15 to 20 s.

## The chain
| Option | Verdict |
|---|---|
| Release `maintenanceMutex` during the index's requests | Not built. A merge holds paths and its choice of leaves across them, so only readers could enter, and they would still wait for the index's CPU time |
| A second lock for the segments' live bytes | Not built. It costs a lock for each block, and shows a sealed segment before its last blocks count |
| The holder of the mutex plans victims and targets, and installs the written copies | Chosen. The first stage needs only a copy of the victim's bitmap, since the installation verifies every block anyway |

The index's requests thus stay inside the mutex, and collection that is behind no longer takes it. A segment of pages, a victim without
a bitmap, a deleted volume's blocks and a shortage of free segments still do.

Each row adds one change. The writer is saturated.

| 12 GiB | 2 GB/s, 1 ms: blocks/s; throttled | 4 GB/s, 3 ms |
|---|---|---|
| Before | 69,700; 28% | 55,200; 28% |
| The queue | 82,600; 12% | |
| The loan, and pages kept together | 85,000; 11% | 61,100; 24% |
| Block lists read ahead by a fourth caller, and segments of pages read in large requests | | 89,800; **0%** |

Wrong guess: that the mutex was the whole chain. With the queue alone, stack samples showed the first stage reading the targets' tables for 36% of the time,
and segments of pages for 20%. With all changes the index step is the busiest chain, at 65 to 80%. It is the next limit.

Beside 8 busy processes, at 60,000 blocks/s offered, the old store carried 58,100 and throttled for 27% of the time. The new one carried 59,900, and never throttled.
Saturated beside 12, they carried 39,900 and 65,400. CPU time stayed at about 6 µs a block: 6.3 before, and 5.9 to 6.6 after.

Real nodes on the same 4 cores, with a store of 2 GiB on a real disk, and the queue and the loan switched within one cluster:

| Blocks/s | Off | On |
|---|---|---|
| Random writes, `local slow --disk-iops 8000` | 12,166; 12,294; 12,785 | 13,528; 13,004; 13,214 |
| Database mix, `--disk-factor 3` | 29,639; 32,264; 25,198 | 35,134; 26,459; 30,608 |

The windows took 7 and 9 s. The second row shows no gain beyond its noise, and the loan of 64 MiB alone could explain the first.
Windows of 14 s after a warmup of 8 s exclude the loan. The random writes then reached 12,817 and 12,812 blocks/s instead of 12,066 and 11,877,
and their p99 at a depth of 32 was 259 and 264 ms instead of 424 and 424.

## The loan and the pace
A store of 12 GiB keeps about 1 GiB free or empty, and needs only a third of that for checkpoints and relocations. A burst may now borrow the restart reserve
and half of the release batch, at most 1 GiB. That raises the deficit that stops writers from 96 to 480 MiB.
Stores below about 400 MiB already had that much. The price: a restart during the loan collects without bitmaps until it has read the index, and checkpoints come twice as often.

While the store borrows, writers may take the rest of the loan in no less than 500 ms. Their rate settles at the collector's, with no estimate of it.
In `TestPacedWritersFollowTheCollectorWithoutStalls`, a pause of 300 ms in collection stalls them for at most 10 ms. The mirrors' writes are not paced, but lower the others' rate.

Collecting further ahead at a low load was not built. Each byte that it keeps free holds no garbage, so all steady collection would copy more. The loan
takes space that was free already.

## Slot writes
`BenchmarkCollection`, database mix, 70% of 1 GiB, 20 volumes, read gaps of 32 KiB. About 0.065 of the writes are not slot writes.

| Placement | Writes a block | Bytes written; read |
|---|---|---|
| In the victim's order | 0.276 | 6,322; 3,037 |
| Only free runs of at least 2; 3; 4 slots | 0.227; 0.194; 0.162 | 6,466; 3,240 and 8,363; 5,630 and 10,966; 8,728 |
| No reuse | 0.104 | 14,346; 12,920 |
| **Aligned units of 2 and 4 blocks stay together** | **0.217** | 6,317; 3,043 |
| That, and only runs of at least 3 | 0.194 | 7,272; 4,286 |

Copies in the victim's order divide pages, whose halves later free single slots. Keeping them together saves 28% of the slot writes for no bytes, and a sequential
read of 1 MiB takes 73 requests instead of 83. Uniform writes of single blocks do not change.

A mistake: the first version skipped any number of single slots. In a store that was full of them, one step read dozens of targets, and writers stalled for 390 ms.
A step now skips at most one slot for four blocks, which costs the mix nothing.

## Niceness
A niceness of -10 for the index and the collector, switched every 5 s beside 8 busy processes:

| | Blocks/s | Throttled, ms |
|---|---|---|
| With | 103,500; 102,500; 107,600; 109,500 | 414; 0; 0; 0 |
| Without | 93,500; 97,400; 109,700; 98,000 | 0; 0; 0; 0 |

That is 6% on average, taken from the other processes, and no throttling is left for it to remove. It needs `LimitNICE` or a capability in every deployment, so it was not adopted.

## A larger store
At 40 GiB, with 4 GB/s and 3 ms, the old store carried 51,500 blocks/s and throttled for 29% of the time, as at 12 GiB. The new one carried 101,700, and never throttled.
That run also had the merged reads of the index and of victims. So the chain was no property of a small store, and only the time until it matters is.
By calculation, a burst of 60 s at 40,000 blocks/s fits in the free reserve and the loan, without any collection, from a capacity of about 1 TiB.
