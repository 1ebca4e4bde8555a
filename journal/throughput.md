# Where the write path's time goes

measurements-91abe14.md has the final figures, and measurements.md their runs. This file has the experiments before them. Unless stated, each
figure is one run of the database mix on 4,000 volumes at 60,000 blocks/s, 6 s after 5 s of warm-up, on an otherwise idle 32-core virtual
machine. Runs of one configuration differ by about 10% in CPU and by a factor of 2 in p99.

## The roofline of the test machine
| | Measured |
|---|---|
| 6 writers, direct write and `fdatasync`, 16 / 64 / 256 KiB | 0.13 / 0.44 / 1.0 to 1.7 GB/s; 0.76 / 0.87 / 0.9 to 1.5 ms each |
| Random 4 KiB reads | 88,000/s; 114 µs for one 8 KiB read |
| Dependent load over 512 MiB, small / huge pages | 555 / 394 ns |
| First touch of a page | 3.3 µs, and 17 µs when the host must back it |

The disk is one queue that completes about 7,000 write-and-sync pairs a second. Six stores that commit back to back fill it at any load,
so a write waits for half a commit and then for its own: 1.3 ms before any read, copy or network hop. A commit p50 under 1 ms is out of
reach with six busy stores on this disk. At 60,000 blocks/s it was busy 85 to 100% of the time, a read took 0.7 to 1.0 ms in the device, and a
read of an unallocated block, which needs no disk, took 0.35 to 0.5 ms through the node.

CPU fits 3.3 cores plus 53 µs a block: 214 to 245 µs at 20,000 blocks/s, 105 to 115 at 60,000, and 80 at 120,000. The profile is flat. Socket
system calls take 22%, the event loop 16%, scheduling 13 to 20%, commits 9%, allocation 8%, the index and garbage collection 6%, decoding 3%
and checksums 2%. Threads wait in the kernel's run queue half as long as they run. Code that runs once for each wakeup runs on cold caches,
so 32 volumes at depth 16, which batch well, cost 41 µs a block, and 1 MiB writes 21 µs.

## Experiments
| Change | µs a block | Commit p50 / p99, ms | Kept |
|---|---|---|---|
| Poller and AIO reads (socket-io.md) | 122 | 4.8 / 17.8 | Yes |
| The mirror gets one batch for each commit, instead of one for each turn of the loop; `GOGC` 200 instead of 400, which cut a node from 626 to 389 MB | 112 | 4.9 / 14.8 | Yes |
| The commit reuses a waiting thread | 116, 114 | 5.1 / 19.1, 5.0 / 15.6 | Yes: scheduling fell from 14% to 10% of the profile, but the total did not move |
| Transparent huge pages for the heap | 108 against 112 | 4.7 / 29.2 | No: within the noise, and the worst tail |
| Huge pages, and batches for other regions every 12 ms instead of 4 | 106 | 4.4 / 20.1 | 10 ms; a synchronous volume's batch never waits |
| Group commit: at least 1 ms between commits under load | 109 | 5.7 / 23.2 | No |
| Group commit: at least 2.5 ms | 102 | 5.1 / 23.7 | No |
| 1 ms, and the poller sleeps 100 µs to collect events | 104, 106, 101 | 4.3 / 11.5, 4.4 / 24.1, 4.1 / 12.0 | No |
| 1.5 ms and 250 µs | 99 | 4.9 / 12.2 | No: 10% of CPU for latency at every lighter load |
| A 100 µs scheduler slice for the node's threads | | | No result: the host throttled the disk in that run |
| No mirror | 95 | 4.0 / 11.3 | See mirror.md |

[cpu.md](cpu.md) later adopted both an interval and huge pages, with a more precise method.

**Group-commit timing** therefore stayed the simplest: the next commit starts when the last ends. Wrong guess: that a minimum interval
would cut the fixed cost. Under load the disk already stretches a cycle to about 2 ms, so an interval below that changes nothing.

Wrong guess: that the runs were slow because new segment files make `fdatasync` wait for the filesystem's journal. After 30 s of warm-up, on
recycled files, the figures were the same (108 µs, 6.4 / 24.4 ms).

An overload at the baseline (150,000 blocks/s offered, on a machine that was itself overloaded) spent 35% of its time in page faults as the
heap grew to its limit, and the lag reached 6.9 s. Admission cannot hold the window for a process that gets no CPU.

## Wakeups, the codec and commits by AIO
At 25,000 blocks/s a node made 9,000 context switches a second, and its commits took 15% of the profile, before the scheduler's share for them.
These variants ran in turn on an otherwise idle machine, three runs each, for 3 to 5 s. All have packed rows instead of one protobuf message for each
write and confirmation. `fio` is 32 volumes at depth 16. "All CPU" includes the generator, the WAN emulation and the kernel's own threads.

| Variant | Depth-1 write p50, µs | `fio`, writes per core-second | Mix at 75,000: commit p50, ms | Node cores | All CPU |
|---|---|---|---|---|---|
| Go's timers; a new goroutine for each extra worker | 403, 502, 408 | 23,800, 19,700, 26,600 | (overloaded), 3.7, 4.4 | 5.9, 8.0, 7.2 | 10.1, 11.3, 10.8 |
| **A timerfd; spare threads; the commit's thread goes on to run the loop** | 383, 469, 428 | 25,900, 24,700, 24,600 | 3.3, 11.4, 3.7 | 6.8, 7.9, 7.3 | 10.3, 12.1, 11.2 |
| And huge pages for the heap | 350, 387, 362 | 27,500, 24,400, 26,600 | 3.3, 3.9, 4.4 | 7.0, 7.9, 7.7 | 10.7, 11.9, 11.8 |
| Commits by AIO with `RWF_DSYNC`, on the poller | 326, 313, 330 | 30,800, 30,100, 25,500 | 4.0, 3.9, 3.9 | 6.9, 6.9, 6.7 | 10.7, 10.7, 10.2 |
| AIO, and a second worker only after 1 ms | 326, 326, 342 | 30,800, 31,700, 31,200 | 7.5, 5.7, 6.6 | 6.1, 5.7, 5.9 | 9.7, 9.2, 9.4 |
| AIO, and 40 µs of spinning before a sleep | 362, 305, 354 | 27,700, 28,600, 23,600 | 16.6, 3.2, 3.1 | 9.0, 6.9, 6.6 | 14.0, 10.6, 10.4 |

The last four are in commit 55290c2, and were removed.
- **AIO** wins at depth 1, but this disk has no FUA, so a kernel thread does the flush: most of the CPU that the nodes saved moved there. Its commit p50 at 25,000 blocks/s was
  worse (2.2 to 2.4 ms against 1.6 to 2.0). `io_submit` can block on the filesystem's journal, and the simulation would not run the path that production uses.
  It is worth trying again on a disk with FUA, where it needs no thread at all.
- Its gain at depth 1 came from one wakeup less. A worker that has nothing else to do now runs the commit itself and wakes a spare for the sockets, which removes the same wakeup.
- A later second worker saves 12% of the CPU, and costs a quarter of `fio`'s throughput.

The kept changes together (24d5e73 against 4565c24, alternately): `fio` 114,000, 115,000 and 119,000 writes/s against 109,000, 127,000 and 132,000; per core 22,500, 23,200 and 25,300 against
22,000, 26,500 and 27,400; depth-1 write 444, 453 and 436 µs against 465, 387 and 375. The mix's CPU did not move (117 to 121 against 118 to 126 µs a block at 50,000), and its commit p50 fell
from 3.0 to 3.4 ms to 2.8 to 3.0. Wrong guess: that removing two wakeups from each commit would save a fifth of the CPU. Commits run back to back, so faster ones became more frequent.
The codec was not timed by itself; it had been 6% of `fio`'s profile.

## The tail
Wrong guesses, each tested at 25,000 blocks/s without a change in p99 beyond the noise: the mix's large writes, its large reads, the depth of the read queue (24 instead of 128), and Go's
collector (`GOGC=800`; worse at 50,000, since new memory is slow to touch).

An execution trace showed the poller stopped for 9 to 12 ms about once a second, in `io_submit` or in the loop, with no event of the runtime. `perf` showed single page faults of several milliseconds.
The store's huge read buffers were in a `sync.Pool`. Each collection dropped them and left `MADV_HUGEPAGE` on that part of the heap, so an ordinary allocation there later cleared 2 MiB that the host had to back first.
The buffers are now kept, and only collapsed. Commit p99 at 50,000 and 75,000 blocks/s was 8.8, 7.3, 11.1 and 10.9, 13.5, 12.7 ms before, and 10.0, 8.4, 7.7 and 10.6, 10.4, 9.5 after: the ranges
barely separate at 75,000, and not at 50,000.

## The disk has two speeds
Saturated throughput still fell to 40,000 blocks/s after garbage collection had been repaired (garbage-collection.md), while an open loop of 75,000 was carried half a minute later.
`fio` alone does the same. Six writers of 256 KiB with `fdatasync`, over 24 GiB for 150 s, alternated between 1.5 to 2.1 GB/s for about 8 s and 0.40 to 0.55 GB/s for 20 to 25 s.
The slow phase is 55,000 to 60,000 blocks/s in two copies, and 40,000 blocks/s at an amplification of 1.27 is 88% of it. The limit of 3 s that had been quoted is the fast phase.
`scripts/benchmark sustained` now measures the disk for a minute, and `RATES=sustained` the product.

## What remains
The profile at 100,000 blocks/s, which cost 104 µs a block:

| | Share | µs a block |
|---|---|---|
| System calls on sockets; on loopback a write also pays for the receiver's TCP and wakeup | 23% | 24 |
| System calls for the disk: reads, writes and syncs | 9% | 9 |
| Other system calls: sleeps and wakeups | 14% | 15 |
| The event loop: admission, streams, acknowledgements | 18% | 19 |
| Allocation and Go's collector, in part within the other rows | 13% | 13 |
| Copies and checksums outside the kernel | 5% | 5 |

The first two rows alone are the target's 33 µs. The mix has one request for each 1.7 blocks, spread over 4,000 connections, so nearly every request is its own read and its own write of a socket.

## Not tried
Payloads sliced from the socket buffer, and pooled read buffers: about 3% each by the profile.
A cache of data blocks would remove most reads of this mix, but a database has its own, so the gain would be the benchmark's alone.
