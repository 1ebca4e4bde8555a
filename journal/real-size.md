# Measuring the store at its real size

Every earlier figure had the whole index cached. This is an independent check of the buffered tree, with inputs that it was not tuned to.
The machines have 32 cores (AMD EPYC, ext4 on virtio). Unless a section says "quiet", the load average was 25 to 90.

## The default of `index_memory`
A fixed quarter of the machine would take half of the heap under a cap of 1 GiB. The default therefore sets the 1.75 GiB of buffers aside, and takes a
third of the rest. With the collector's headroom that is half. The cgroup's limit is divided among the host's nodes although each may have its own:
too little memory gives a warning, and too much a kill. An explicit value that cannot fit is an error at the start.

## A terabyte without the data
| Option | Verdict |
|---|---|
| Insert into the index directly, as before | It never collects garbage, which is how the old figure of 20,000 writes/s came about |
| Age a store by random writes | 380 million writes at 1 TiB: over an hour |
| The public API on a filesystem that keeps a tag for each data block, with a constructed steady state | Chosen: 8 minutes, every read is verified, and it runs on both indexes |

It reproduces the old index's faults: 98 µs and 7.4 reads for each block at 16 GiB, and a stall of 34 s beside the trim of 200 GiB.
It does not time data I/O, it has no aged cold segments for slot reuse, and its window (1/80 of the blocks) does not show that the collection of index segments is in its steady state.

My mistakes:
- I counted concurrent collection as part of a resynchronization (1.3 GB instead of 0.34 GB), and background reads as part of a cold read (2.23). Maintenance is now paused or awaited.
- Segment summaries first went to tens of thousands of sparse files. Two runs failed with `ENOSPC` although about 60 GB were free just afterwards, probably through ext4's preallocation. It has not recurred since they stay in memory.

| Run | Size | CPU µs a block | Written B | Read B | Scan s | Digest s | Digest after an idle period, s | Restart s, mean; worst | µs a block afterwards |
|---|---|---|---|---|---|---|---|---|---|
| Before slot reuse | 100 GiB | 12.4 | 8,109 | 4,769 | 0.23 | 1.2 | 0.38 | 1.2; 1.9 | 40 |
| | 1 TiB | 16.0 | 8,520 | 5,505 | 0.66 | 16.3 | 7.2 | 3.1; 5.7 | 89 |
| With it | 100 GiB | 12.1 | 7,954 | 4,614 | 0.22 | 1.5 | 0.51 | 1.8; 2.6 | 62 |
| | The same on disk | 12.5 | 7,970 | 4,508 | 0.22 | 2.4 | 1.0 | 2.2; 2.8 | 99 |
| | 1 TiB | 18.2 | 8,701 | 5,974 | 0.63 | 16.0 | not run | 3.5; 5.8 | not run |
| With the inherited deficit | 100 GiB | 11.6 | 7,950 | 4,317 | 0.31 | 1.8 | 0.59 | 0.05; 0.09 | 104 |
| | 1 TiB | 22.3 | 8,718 | 6,476 | 0.64 | 17.2 | 9.1 | 0.12; 0.17 | 51 |

## The restart of 5.7 s
`OpenStore` took 17 to 89 ms at 32 GiB. The first write then waited 1.2 to 2.9 s: the kill had undone the collection since the last checkpoint, the deficit was
90 to 220 MiB above the threshold, and collection had no bitmaps yet. Raising the threshold for good would use up the reserve. Lowering it by all that a step frees would admit
one write for each step, and only improve the figure. Writers now get half of what is freed until the excess is repaid. That removes the outage and not the work.

## Removal of 200 GiB
The other volume's slowest commit was 171, 17, 19 and 19 ms beside the trims, and 16, 12 and 20 ms beside the deletion. Without either it was 6 to 20 ms.
The 171 ms came at a load average near 90, around the first `ENOSPC`; its cause is not established. Restarts took at most 0.09 and 0.33 s.
Through NBD, with 4 GiB on tmpfs: 12 ms alone, 11 ms beside 1,600 trims, 15 ms beside the deletion, and 0.97 s from a start to the first flush.

## Through NBD
A quiet machine, alternating, 4 GiB in each of two stores, 4 s each. The warmup was cut to 0.4 capacities for each load.

| Blocks/s | 9f7cb9b, cached | 571d5c5, cached | 571d5c5, 1 byte a block | The disk's limit for that |
|---|---|---|---|---|
| Uniform | 48,275; 49,607; 45,181 | 48,496; 49,684; 44,842 | 44,323; 48,319; 41,289 | 100,932; 114,370; 105,189 |
| Mix | 49,282; 52,469; 45,117 | 50,234; 47,532; 44,744 | 41,624; 40,785; 40,154 | 71,279; 74,856; 74,362 |

The mix's write amplification fell from 2.6 to 2.8 to 1.5 to 1.6. One run on the busy machine's tmpfs, with 3,700 MiB, the full warmup and 4 to 9% steal, gave
62,823 and 39,299 for uniform writes (63%), and 61,618 and 59,000 for the mix.

A cold read took 1.98 disk reads, and a cached one 1.00 (4 GiB on tmpfs). My first wait for an idle disk never ended, because the disk probes read too.

The stores have no mirrors: a node drops mirrors' full copies at 78% of its usable bytes, which is 66% of its capacity. Three copies and 70% fill exclude each other.

## Upgrade
A six-node cluster of d70e919 had three volumes, six snapshots, trims and a report of 200 lost writes, and half of its nodes were killed. Each node of the new program was then killed
14 times, 0.03 to 1.5 s after its start, and once more in the running cluster. Both times, every volume, snapshot and exported lost write had its old checksum. Kills do not test power loss.

## Missed targets
These describe 571d5c5; later changes to the store are not measured here.
- One store takes 40,000 to 42,000 blocks/s of the mix, 54 to 58% of the disk's limit; the target is 60,000 or 70%. It is not profiled.
- From 100 GiB to 1 TiB, a block's disk bytes grow 1.1 to 1.2 times, but its processor time 1.3 to 1.9 times, and a restart 2.3 times.
- A resynchronization grows 9 to 12 times. An update enters the tree without a lookup, so a digest must read each leaf that has one, and under uniform load that is every leaf.
  A digest of only the changed sequences would be flat, but would no longer compare the older data. After an idle period it still read half of the index at 1 TiB, which is unexplained.
- After a restart, a saturated store takes 10,000 to 25,000 blocks/s while it rebuilds its bitmaps, for a time that grows with the index.
