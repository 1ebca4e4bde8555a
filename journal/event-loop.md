# One run-to-completion loop, and commits from it

## Problem
A node used about 100 µs of CPU a block at 100,000 blocks/s, where a bare prototype needs 38 at 75,000. Profiles at 30,000 blocks/s gave a fifth of the
cost to Go's scheduler, fibers and thread handoffs. Each connection had two fibers, any 250 µs of queueing started another thread, and each commit moved the
sockets or the commit to another thread. [socket-io.md](socket-io.md) describes that design.

**The target of 50 µs a block with a commit p99 under 5 ms was missed.** These changes leave the servers at 107 to 117 µs.

## Sockets
| Option | Verdict |
|---|---|
| Fibers with one worker | Not built again: a late second worker had cost a quarter of `fio`'s throughput |
| One loop for each core, each with its own sockets | Not built: the engine is one state machine, so every request would cross threads twice |
| io_uring for sockets | Not built: the prototype gained 3 to 5 µs |
| **Non-blocking steps in one queue, and more workers by utilization** | Chosen |

Wrong guess of socket-io.md: that callbacks need a second form of each decoder and of TLS. One resumable decoder serves both kinds of connection,
since a blocking one just never returns `ErrWouldBlock`. `crypto/tls` keeps a partial record after a temporary read error. Its write errors are permanent, so the
connection under it accepts every record and keeps the unsent part. A step that must wait for a memory budget returns `BlockingWork`, which runs on the connection's goroutine.

The watchdog stays, because a client's `OnComplete` or a read's `io_submit` can still block a step. `reactor` and `eventloop` went from 1,178 to 1,171 lines
without tests. The decoders of `nbd` and `transport` grew, and the commit path below is new code.

## Commits
| Option | Verdict |
|---|---|
| A goroutine for each commit | Kept for commits above 512 KiB, commits that fill a segment, `local slow`, and hosts without io_uring |
| Linux AIO with `RWF_DSYNC` | Not built again: `io_submit` performs a tmpfs write itself, and can wait for the journal |
| io_uring, first attempt on the calling thread | Rejected from the source: `ext4_dio_write_checks` calls `file_modified` even under `IOCB_NOWAIT` |
| **io_uring with `IOSQE_ASYNC` and `RWF_DSYNC`** | Chosen. It still wakes a kernel thread, but not Go's scheduler |

- **Durability.** `io_rw_init_file` in io_uring/rw.c applies the write's flags. In fs/iomap/direct-io.c, `iomap_dio_complete` converts unwritten extents and then calls
  `generic_write_sync`, before the completion. FUA replaces that only for an overwrite without dirty metadata. The sync covers only the written range,
  so the first commit of a process, and of each segment, uses `fdatasync`. No test cuts a real disk's power.
- **A write can outlive a killed process**, since the kernel frees a ring in the background. On a hung disk it could land after the next process has reused that
  offset. The writer therefore holds `flock` on the segment, which lasts as long as the request references the open file, and `OpenFile` waits for it. The
  test uses a duplicate descriptor in place of the request. An experiment used a real one, on ext4 over a loop device whose NBD server was paused. The killed writer
  exited, and its successor got the directory lock at once. The successor's `OpenFile` waited for 2 s, and returned 9 ms after the disk resumed.
- **The check for missing files** followed each commit with a `stat`, which can block. The loop uses `openat2` with `RESOLVE_CACHED`, and a thread if that fails.
- **The simulation** takes the blocking path, because a started commit holds the log's mutex. Both paths share the encoding, the publication and the engine's completion.

## Gains
A 32-core virtual machine, six nodes, new and nearly empty stores of 4 GiB, default index memory with the whole index cached, the default round trips.
Three alternate rounds; the host withheld 7 to 82 CPU seconds in each run of 27 to 56 s. "Before" is c52a80b, whose generator drove every variant.
The mix has 4,000 volumes and ran for 2.5 s, and depth 1 for 1 s. CPU includes the controllers and io_uring's workers, but not the kernel's own work queues, which do the flush on the disk.

| tmpfs | Mix at 100,000: µs a block | Commit p50, ms | Commit p99, ms | Depth 1: commits/s |
|---|---|---|---|---|
| Before | 271 (reached 64,000), 107, 133 (95,000) | 954, 3.6, 573 | 3,506, 17, 721 | 2,491, 2,728, 1,724 |
| Steps, a worker for each 0.8 of utilization | 102, 95, 121 | 3.2, 3.4, 332 | 16, 24, 465 | 2,400, 2,374, 1,189 |
| And commits through io_uring | 102, 100, 102 | 6.4, 11.6, 4.9 | 55, 279, 17 | 2,804, 2,856, 1,897 |
| And a worker for each 0.45 | 107, 117, 112 | 5.4, 522, 4.0 | 63, 827, 18 | not run |

| Disk | Mix at 25,000: µs a block | Commit p50, ms | Commit p99, ms | Depth 1: commits/s |
|---|---|---|---|---|
| Before | 223, 211, 302 | 2.8, 2.5, 11.3 | 20, 12, 72 | 1,609, 1,768, 1,048 |
| Steps at 0.8, and io_uring | 174, 212, 176 | 2.5, 5.1, 3.0 | 12, 31, 27 | 1,683, 1,416, 1,662 |

Against the one undisturbed run before, steps and io_uring at 0.8 save 5% at 100,000 blocks/s and 17% at 25,000. io_uring alone saves no CPU on the mix.
At depth 1 it recovers what the removal of the spare threads lost. The runs are too noisy to show any change in the tail.

## When a worker joins
One volume on tmpfs, `fio` with 1 MiB writes at depth 16 for 4 s, round trips of 2 ms. The machine was heavily loaded, so the variants of a round ran at the same time.

| MiB/s | Five rounds |
|---|---|
| Before | 486, 376, 428, 394, 266 |
| A worker for each 0.8 | 468, 351, 405, 382, 265 |
| **A worker for each 0.4** | 530, 371, 423, 397, 280 |

Writes of 4 KiB at depth 128 were 0 to 9% faster than before with either value. In five more rounds 0.4 beat 0.8 four times; twelve rounds at a load average above 100 showed no order.
0.4 was chosen because one volume must not get slower, although by the table above it gives up the gain at 100,000 blocks/s. Commit 41eb59d has 0.8.
Counting each step that leaves input unread as 250 µs of work, to tell bulk load from the mix, showed no gain in those twelve rounds and was dropped.
Two rounds of reads and of `attach` varied by more than any difference between the variants.

## What remains
One profile of one node at 70,000 blocks/s on tmpfs, at 0.8: the engine 23%, socket calls 19%, maintenance and blocking commits 16% (5% is `fallocate` of new segments),
Go's scheduler 10%, io_uring's workers 4%, polling 4%. Reads on tmpfs fall back from AIO to one goroutine each, and extra workers start and end as goroutines.
Both feed the scheduler's share.

## The resulting rules at e91757d

One thread of each node reads the sockets, runs the replication engine, starts commits and sends the replies. Each piece of work runs to completion and never waits.
If the loop stays busy and ready work has to queue, more threads take work from the same queue. The engine still runs on one thread at a time.
A client or a link between regions that has just moved 64 KiB waits behind the other work, and shares the remaining time by tenant (`reactor/ready_queue.go`).
While the loop uses over 40% of a core, two threads wait for events, so that a request need not wait for another one. That costs CPU time and lowers latency.

The loop hands a commit to the kernel as one durable write through io_uring, and continues the commit when the write completes. A separate thread writes and syncs the commit
if the commit exceeds 512 KiB or fills a segment, or if the host does not permit io_uring. A slow disk therefore delays commits, but not the loop.

The Go client uses ordinary goroutines, and does not import `reactor`.
