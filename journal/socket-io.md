# Goroutines for each connection, or one poller

[event-loop.md](event-loop.md) describes the design that replaced the coroutines.

## Problem
At the baseline, 4,000 volumes at 100,000 blocks/s cost 121 to 131 µs of server CPU a block, against a target of 33. Go's scheduler
(`mcall`, `futex`) took 15 to 18% of a node's profile, and its monitor thread 9%. On this 32-core virtual machine a context switch costs
15 to 45 µs of CPU, and a cache miss 400 to 550 ns.

## Options
| Option | Verdict |
|---|---|
| Two goroutines for each connection, on Go's poller | The baseline. It remains for the Go client and any connection that is not a `reactor.Socket` |
| `GOMAXPROCS=1`, so that goroutine switches wake no thread | Not built: index work and the collector would share the one thread with every request |
| Callbacks on epoll | Not built: the NBD decoder, the transport and `crypto/tls` would each need a second, non-blocking form |
| io_uring | Not built: container runtimes block it by default, so it would need a second path, and a system call costs only 0.23 µs here. The cost is in the wakeups and in TCP |
| **The same blocking code as coroutines on one epoll thread, with more threads only when ready work waits 250 µs** | Chosen |

## Measurements
Database mix, 4,000 volumes, 100,000 blocks/s, 5 s of warm-up and 6 s measured, new stores, `GOMAXPROCS=8`; alternately, three runs each.
This is the poller alone, with reads still on threads.

| | Server µs a block | Commit p50, ms | Commit p99, ms | Generator cores |
|---|---|---|---|---|
| Goroutines | 121, 129, 131 | 14.1, 8.8, 11.1 | 49.9, 26.9, 29.4 | 4.2, 4.5, 4.6 |
| Poller | 106, 108, 102 | 9.7, 11.1, 7.7 | 30.1, 31.4, 30.0 | 2.8, 2.9, 2.7 |

Wrong guess: that wakeups were most of the cost, and that the poller would halve it. It gained 18%. The latency did not move, because
the disk was saturated (throughput.md).

## Reads
With the poller in place, blocking `pread` still took 9% of the profile, and caused most of the remaining `futex` (6%) and monitor (9%) time.
Reads now use Linux AIO from a coroutine, and go to a thread only for an uncached index page, a held lock or an error. In the profile
`io_submit` takes 3 to 4%, `pread` 1% and the monitor under 3%. That change was not timed alternately by itself.

## Waiting without the scheduler
Each time that all processors have been idle, the runtime's monitor thread restarts at a 20 µs period. An idle node made 1,800 context
switches a second and used 7.9% of a core. With the poller waiting in a raw system call, which keeps its processor, it made 760 and used 5.5% (one run each, on a loaded machine).

## Hazard
A coroutine that blocks on a lock blocks the thread. `crypto/tls` can do that, when a reader must send an alert while the writer waits for a
slow client. A watchdog replaces a thread that stays in one coroutine for 10 ms; `TestBlockedFibersDoNotStopOthers` covers it.

## Timers and blocking work
The loop's timers now use a timerfd on the poller, and threads change between the roles of worker, commit and spare instead of ending.
The watchdog's interval rose from 10 to 40 ms, since each of its runs wakes two or three threads. throughput.md has the measurements.
