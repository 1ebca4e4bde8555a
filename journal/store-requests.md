# The store's copies and disk requests on a real node

## Problem
A node of the fleet spends 86 µs on a block in the burst, and the target is 60. Its disk performs 11,000 to 15,000 requests/s, and the machines with slow disks throttle their writers.

**The changes below remove work of about 4% of a node's CPU time, and a tenth of its disk requests. On saturated cores, the node's total fell by only 1 to 2%. They do not reach the target.**

## Method
Two nodes with TLS ran the database mix with a skew of 0.5 and a depth of 32, on three cores of a busy Intel Xeon virtual machine, which the generators shared.
The measured node had 2,300 MiB on ext4 and virtio, 70% full, with 1 byte of index memory a block. It owned 15 volumes, and was the standby of 30, at 20,000 to 28,000 appended blocks/s.
Its volumes were thus as large as the fleet's, and its profile has the same order as the profiles of six nodes of the fleet.

The node switched each change on and off every 0.5 s within one load. `perf` sampled its CPU time, and the tracepoint `block_bio_queue` counted its requests.

## Where the time went
The store and its filesystem layer had 47% of the node's samples, or 16 µs for each appended block.

| Work | Share of the node's CPU time | Requests/s at 24,000 blocks/s |
|---|---|---|
| Copying blocks into the buffers of the log and of the slot writer | 5.9% | |
| The rest of the commits, and `AppendRecord` | 5.2% | 480 |
| Clients' reads, with their leaves | 9.4% | 3,580 |
| Merges, and the collection of their pages | 7.5% | 790 |
| Insertions and relocations in the buffers, and the applied state | 4.8% | |
| Writes into free slots | 3.9% | 6,170 |
| Reading victims, and their checksums | 3.1% | 1,550 |
| Slot tables | 2.3% | 210 |
| The scrub's reads, at its default rate | 1.3% | Not counted |

No function of the index has more than 0.7%. The floor is the kernel's requests and one checksum of each block that is read, which together are about 20% of the node.

## Changes
**A. Gathered writes.** A write takes a vector, so the disk reads each block from the record's or the relocation's own buffer.
That needs aligned blocks. A received message therefore ends at a page boundary, and a sender divides a record only between blocks. The log still copies a record that is not aligned, such as one from an older sender.

In the second run the node owned all 45 volumes.

| Samples in 30 s of each variant, two runs | With the copies | Gathered |
|---|---|---|
| Commits | 2,736; 2,892 | 1,624; 1,469 |
| Writes of relocated blocks | 2,627; 2,669 | 2,033; 1,893 |
| The whole store | 16,824; 21,791 | 15,133; 19,942 |
| The whole node | 46,834; 69,491 | 45,846; 69,092 |

The store's saving is 3.6 and 2.7% of the node, and the node's total fell by 2.1 and 0.6%. An earlier run at 20,000 blocks/s measured only the total, and gave 0.7% ± 1.2.
On saturated cores, saved time presumably becomes smaller batches. The kernel takes back a quarter of the gain, since it pins more regions.

**B. Fewer reads.** The switch covered three changes. Together they saved 1.6% of the store's samples and 1.0% of the node's. The earlier run's total gave no gain. The counts are from one run of each version.

| Change | Requests/s before | After |
|---|---|---|
| A merge reads its leaves in the order of their locations, with the wider gap below. Each merge leaves some leaves in place, so a node's leaves alternate between a few areas | 711 | About 200 |
| A read bridges gaps of 24 KiB instead of 8. The victims' bytes rose from 51 to 66 MB/s | 1,548 | 829 |
| A lookup reads no leaf if the buffers have a newer write of each block | Not isolated | |

This disk performs 44,600 reads/s of 4 KiB, or 1.25 GB/s, so a request costs as much as 25 KiB. On the disk of [garbage-collection.md](garbage-collection.md), where it costs 11 KiB, the two gaps are about equal by calculation.

**C. Less work in a patch and in a slot table.** A patch edits and hashes only the changed part of a section, and adjacent relocations enter a buffer together. `Decoder` uses the leaves' decoder of integers.

| Three alternating runs | Before | After |
|---|---|---|
| `BenchmarkPageWrites`, µs a page | 6.83, 6.80, 6.95 | 6.43, 6.40, 6.56 |
| `BenchmarkRewriteTable/read`, µs | 408, 400, 403 | 312, 319, 307 |

By the profile, that is about 0.7% of a node.

**D. The scrub yields.** While garbage collection is behind, the scrub reads only as fast as `scrub_period` requires. That saves at most its 1.3%, and only during a pass.

## A large index
`BenchmarkFullSize` at 100 GiB overwrites single uniform blocks, and copies no data, so it measures only B and C. There were three runs of each version.

| For each block | Before | After |
|---|---|---|
| Disk reads | 0.083, 0.086, 0.086 | 0.024, 0.022, 0.020 |
| Bytes read | 5,552, 5,713, 5,932 | 8,342, 7,439, 6,675 |
| Bytes relocated | 2,910, 3,078, 3,317 | 3,832, 3,474, 3,011 |
| CPU µs | 17.8, 18.7, 17.5 | 20.0, 18.3, 17.7 |

A relocated block takes a quarter of the reads, and 17% more bytes. **The CPU time shows no gain.** The relocated bytes vary with the collector's timing.

## What failed
| Attempt | Result |
|---|---|
| Profile-guided optimization, from six of the fleet's nodes in the burst | Go code took 1.0, 2.5 and 5.8% less time relative to the kernel and assembly, in three alternating pairs. Go code is 45% of a node, so that is about 1.4%. A build without a cache took 3 CPU-minutes, which each variant in CI would pay. Dropped |
| Encoding an integer as one word, without branches | A slot table took 200 µs instead of 137. **Wrong guess: that mispredicted branches dominate.** Most of its integers have one byte |
| A binary search of the buffers without branches | 8.4% of `BenchmarkPageWrites`, against 5.2% for all uses of `sort.Search` |
| Prefetching the records of a commit, and the records and root buffers of a chunk of insertions | Those functions fell from 785 samples to 731, of about 10,500 in the store. An unrelated fault stopped that load for a third of the time. Dropped |

## What stands in the way
- Half of the store's time is in the kernel and in checksums, and follows the number of requests and of relocated blocks.
- Buffers of runs instead of single blocks could double the updates of a merge. By the profile that would save 2 to 3% of a node, and it would replace most of the index's code. It was not built.
- With 1 byte a block, a cold read needs its leaf. Leaves take 9 bytes a block.
- On ext4 without a journal, each `fdatasync` also writes the inode for its modification time. A large commit then has six requests in sequence instead of four. The mount option `lazytime` might avoid that, but was not tried.
