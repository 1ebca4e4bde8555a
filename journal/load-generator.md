# Pacing the load generator

## Problem
Latency counts from the intended send time, so the generator's own lateness is in every figure. Go's timers wake an idle process with 1 ms granularity, which equals the commit latency target. The pacers therefore sleep in `nanosleep`.

## Measurements
Database mix, 4,000 connections over loopback to an in-memory NBD server in another process, 4 to 6 s per run. The 32-core machine was shared, with a load average of 11 to 39, so these runs cannot rank close options.

| Variant | Blocks/s | Scheduling delay p50 | Generator cores |
|---|---|---|---|
| Locked thread, 1 µs timer slack, 40 µs minimum sleep | 20,000 | 0.05 ms | 2.1 |
| The same, one pacer per 50,000 actions/s, 7 runs | 400,000 | 0.3, 0.5, 0.6, 1.9, 2.4, 3.5, 5.8 ms | 11 to 13 |
| The same, in the first run after a prefill, and with a history | 400,000 | 16 ms, 52 ms | 11 |
| One pacer per 20,000 actions/s, 3 runs | 400,000 | 28, 532, 868 ms | 10 to 11 |
| No locked thread, default slack | 100,000 | 0.09 ms | 6.4 |
| The same, 2 runs | 400,000 | 0.4, 2.3 ms | 10 to 13 |

The wrong guess was that the pacers lacked CPU: more of them were far worse. The profile at 400,000 blocks/s (230,000 requests/s) has 45% in system calls, mostly `writev`, 15% in the scheduler and 16% in the pacers. Payload generation and verification are 5%.

## Decision
No locked thread: it measured no better, and needs more code. The goal of under 200 µs at 400,000 blocks/s on a few cores is not met on a saturated machine. The next step is to write to the socket from the submitting goroutine, or to batch sockets with io_uring.
