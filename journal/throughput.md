# Where the write path's time goes

docs/performance.md has the final figures, and measurements.md their runs. This file has the experiments before them. Unless stated, each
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

**Group-commit timing** therefore stays the simplest: the next commit starts when the last ends. Wrong guess: that a minimum interval
would cut the fixed cost. Under load the disk already stretches a cycle to about 2 ms, so an interval below that changes nothing.

Wrong guess: that the runs were slow because new segment files make `fdatasync` wait for the filesystem's journal. After 30 s of warm-up, on
recycled files, the figures were the same (108 µs, 6.4 / 24.4 ms).

An overload at the baseline (150,000 blocks/s offered, on a machine that was itself overloaded) spent 35% of its time in page faults as the
heap grew to its limit, and the lag reached 6.9 s. Admission cannot hold the window for a process that gets no CPU.

## Not tried
Each is worth a few percent by the profile: generated protobuf code (3%), payloads sliced from the socket buffer (3%), and commits by AIO on the poller (10%).
A cache of data blocks would remove most reads of this mix, but a database has its own, so the gain would be the benchmark's alone.
