# A commit with one round of syncs

## Problem
On separate 4-core machines, a store's commit took 1.7 to 3.1 ms, and the idle disk needed about 0.5 ms for the same writes.
A commit was two durable writes in sequence: the frame, and then the [log mark](bugs/missing-log-segment.md#the-mark-in-every-commit).

## Where the time goes
All runs used one owner on two cores of a shared AMD EPYC virtual machine, with 256 volumes, a store that was 71% full, and garbage collection running.
The disk was ext4 without a journal, on virtio without FUA. The node changed its variant every 50 ms, so all variants met the same neighbours.

| Mean µs of a commit, one run of 10 s | 3,000 blocks/s | 12,000 | 25,000 |
|---|---|---|---|
| Encoding | 5 | 7 | 16 |
| Three passes through the loop's queue | 26 | 40 | 63 |
| The frame, in the kernel and the disk | 291 | 270 | 383 |
| The mark, in the kernel and the disk | 246 | 243 | 311 |

**Wrong guess: that the commit waits for the loop.** The loop takes 5 to 8% of it. The mark takes 40 to 43%, although it has only 4 KiB.
Without FUA, each durable write is two requests in sequence: the write and a cache flush. `fio` needed 160 to 200 µs for one in the same minute.

Each of the four requests also waits behind whatever else uses the disk. Minutes later, other processes saturated the same disk, and the same
commit at 12,000 blocks/s took 1.1 and 5.7 ms instead of 0.67. A store's own collection and reads queue there too.

A later run on separate machines measured a raw sync beside the load. Its median was 0.7 to 1.3 ms, and a commit took 4 ms, or 11 to 18 ms in a burst.
In one node's trace of that burst, the large commits spent 55% of their I/O time in the frame's write, 21% in its sync and 24% in the mark.
Those commits have 300 KiB to several MiB, so **the frame copy does not help them**. They wait behind the store's own [collection](store-processor-time.md).

A growing store pays more. A durable write into a newly allocated file took 90 to 150 µs longer than into a written one, and 170 to 270 µs with a journal.
Writing zeros to new files for commits of up to 128 KiB, instead of 16 KiB, cost 55 to 70% more disk bytes. The commit's median went from 1.10, 1.54 and 1.20 ms to 1.02, 1.06 and 1.27, so the limit stays.
This disk refuses `FALLOC_FL_WRITE_ZEROES`, which would avoid those bytes.

**Why a node used one core of four.** Its clients had bounded queues, so latency probably limited the load. No lock or thread limits a node to one core.
In a closed loop this owner used 1.6 to 1.8 of its 2 cores. In the later run, a node used 1.6 cores, and its machine's network tunnel 1.3.

## Options
| Mean µs of a commit, same runs | 3,000 blocks/s | 12,000 | 25,000 | Verdict |
|---|---|---|---|---|
| Frame, then mark | 567 | 560 | 774 | Kept for large commits |
| Both as linked requests of io_uring | 599 | 545 | 738 | No gain: the hop that it saves took 4 to 12 µs |
| Both from a goroutine that blocks | 683 | 635 | 928 | Waking its thread takes 130 to 180 µs |
| No mark, which is unsafe | 335 | 329 | 438 | The floor |
| **A frame copy beside the frame** | 369 | 403 | 587 | Chosen |

One sync of one copy cannot suffice, since a torn commit and a damaged one then have the same bytes. These designs were rejected on paper:

| Design | What it gives up |
|---|---|
| The mark in parallel with the frame | A plain power loss can keep the mark without the frame, and the store would report a loss that did not happen |
| The mark after the reply, or without its flush | A power loss and one damaged block lose an acknowledged write silently |
| A parity block instead of a copy | It repairs one block, but does not reveal the loss of a whole frame |

## Comparison with overlapping commits
An overlapping commit starts the next frame while the previous mark is written. The shared disk was too noisy for this series, so the store
was on a loop device in memory, with ext4 and its journal. The variants alternated every 73 ms for 8.5 s. Cells are the median µs of a write within the node, for three runs.

| Variant | Depth 1 | The mix at 12,000 blocks/s | Its log bytes |
|---|---|---|---|
| Frame, then mark | 437, 468, 406 | 1,158, 1,053, 2,072 | 1 |
| Overlapping commits | 424, 459, 433 | 965, 1,131, 1,895 | 0.9 to 1.1 |
| Frame copy up to 32 KiB | 246, 294, 262 | 1,035, 971, 1,432 | 1.1 to 1.2 |
| **Up to 64 KiB** | 245, 284, 260 | 831, 800, 1,445 | 1.3 to 1.5 |
| Up to 128 KiB | 250, 287, 249 | 709, 928, 1,221 | 1.5 to 1.6 |
| Up to 64 KiB, without `IOSQE_ASYNC` | 210, 264, 219 | 671, 715, 1,226 | 1.3 to 1.5 |

- The frame copy removes 36 to 44% at depth 1, and 24 to 30% in the mix. At depth 1 the node's CPU time for a commit falls by 24 to 30%, and in the mix it is unchanged.
- With `fio`, a 4 KiB write and flush took 758, 1,688 and 793 µs at 91abe14, and 549, 882 and 633 µs afterwards, on the shared disk. Other changes lie between those versions too.
- In a later series that commit took 565, 495 and 535 µs, alternately with 488, 478 and 462 for nbdkit's file plugin on the same disk. That is 1.04 to 1.16 times nbdkit. The owner had no mirror.
- On the contended shared disk, depth 1 went from 1,050, 844 and 1,522 µs to 593, 529 and 690.
- **No variant showed a gain at 25,000 blocks/s**, where these cores were nearly saturated and commits were large. A store near its disk's limit therefore writes almost no copies.
- Overlapping commits gain nothing at depth 1, and need two running commits in the engine. On the contended disk they lowered the mix's median by 4 to 38%, which was more than the frame copy did there. Commit e4d99039 has the store's part of that prototype.
- `IOSQE_ASYNC` stays. Without it, the loop can wait for the filesystem's journal, or perform the flush itself if the write completes at once.

## Recovery
The copy is the frame's own bytes, so it needs no descriptor, no encoding and no second buffer. Its header proves that all earlier commits were durable, as a mark would.

| Fault in the last acknowledged commit | With a mark | With a copy |
|---|---|---|
| Any of its blocks in the log | Reported | Repaired |
| Any blocks of the mark or the copy | No effect | No effect |
| A block in the log, and one particular block in the other file | Silent, if that is the mark | Silent, if that is the same block's copy |

Three rules keep the last row from growing:
- A frame with a header of several blocks gets a mark. Recovery could not combine the halves of two damaged headers.
- The commit after a new segment gets a mark, so that both blocks of the mark list that file.
- The copies alternate between two slots. With one, a torn copy would destroy the only other copy of its predecessor.

`frame_copy_test.go` tries every subset of a commit's blocks as a power loss, together with each damaged block of the earlier commits.
Store format 5 has [larger copies, and overlapping commits](overlapping-commits.md).
