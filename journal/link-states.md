# Latency under packet loss, beside bulk load and through a silent standby

The borrowed budget was later removed, and the hedge limited: see [loss-window-on-real-tcp.md](loss-window-on-real-tcp.md).

## Problem
The single admission rule ([flow.md](flow.md)) held the window, but at 80 ms and 0.1% loss the mix had a commit p99 of 175 ms, and light
volumes beside bulk load 230 to 300 ms. A silent standby stalled its groups for 0.5 to 1.3 s.

## Causes
A temporary log line showed each link's rate, budget, window and refusals ten times a second.

| Symptom | What the samples showed |
|---|---|
| The mix waits | At 20 MB/s a link loses a packet in each round trip, so its oldest batch is up to 175 ms old. A busy group stopped at 169 ms of the rate. |
| Light volumes wait beside bulk | The window came from the highest sample and the budget from the average, so unacknowledged bulk data alone exceeded the budget. |
| Bulk grows slowly | The window was 190 ms of the rate, and the latency 180 ms. |
| A silent standby | The budget ended after 225 ms, and the witness started after 400 ms, two round trips and a tick (from the code). |

**The emulation does not invent this**, as far as a model can show. `flow/packet_loss_test.go` has no proxy, buffer or stripe. It assumes only
that a lost packet delays an ordered stream by one round trip, which is TCP's best case, and it throttled 23% of the mix.
Real TCP also has slow start and a congestion window. Nothing here ran on separate machines.

## Changes to the rule
Throttled writes in that model, at 80 ms with four links. Each row includes those above it.

| Version | Mix, 82 MB/s | 300 MB/s | Light beside bulk on 100 MB/s | The same without loss |
|---|---|---|---|---|
| Before | 23% | 49% | 71% | 12% |
| Timely, late and saturated links, each with its own budget and window; 260 ms | 0.8% | 0.1% | 4.8% | 1.8% |
| On a saturated link a group leaves a quarter of its outstanding bytes free, not all | 0.8% | 0.1% | 0.7% | 0 |
| A timely link borrows the unused budget of the node's other links | 0.04% | 0 | 1.9% | 0 |
| Saturation lasts 2 s instead of 1 s | | | 0.2% | 0 |

| Not kept | Result |
|---|---|
| A queue of 115 ms instead of 125 | Light beside bulk: 2.6% against 0.7% |
| An average over 1 s | The mix: 0.7% against 1.0%, in a longer run |
| A budget of 290 ms | 0.25% in that run, but every link could then hold 4.6 s at once |
| Borrowing without a limit for the link | 0.06%, but an idle link could take the whole node's budget |
| A session of their own for light groups | Not built. The mix has no bulk to avoid, and d70e919 refuses a further lane. |

With one first-in, first-out queue for all four links, the model's shares stayed unequal (55 and 7 MB/s), and the second row throttled 25 to 46% of the light writes.
The later rows were not tried there. The test gives the links equal shares, as the emulation does for connections.

## Real processes
`RUN_SECONDS=5 UP_FLAGS=--no-mirror TMPDIR=/dev/shm scripts/benchmark loss` at 80 ms, on an idle 32-core AMD EPYC machine, three runs each.
The first and last columns alternated; the last also has unrelated changes. The second ran without the light case, and its own baseline had 327 to 877 MB/s.

| | Before | Link states, hedge | With borrowing | With 2 s of saturation and rotation |
|---|---|---|---|---|
| Light alone, commit p99, ms | 4.5, 36, 71 | | 2.1, 11, 38 | 2.1, 2.1, 2.3 |
| 20,000 blocks/s, p99 | 154, 162, 190 | 79, 93, 97 | 32, 38, 44 | 5.3, 8.0, 29 |
| Light beside bulk, p99 | 270, 274, 330 | 3.8, 3.9, 85 | 2.8, 3.9, 6.5 | 4.3, 34, 40 |
| Bulk, MB/s | 89, 442, 521 | 942, 1,309, 1,413 | 327, 485, 494 | 438, 502, 624 |
| Bulk on 100 MB/s, before compression | 107, 119, 142 | 149, 157, 157 | 89, 98, 146 | 117, 144, 147 |

Bulk depends on placement. In one sampled slow run a single link carried it, and was still growing at the end.
Wrong guess: that the proxy's receive buffer hid the queue from the transport. It is already limited to 256 KiB.

Worst lag in s, three runs on a loaded machine. There is no gain in margin, and at 80 ms some is spent.

| Fall | Before | After |
|---|---|---|
| To a sixteenth, 40 ms | 2.8, 3.6, 4.1 | 3.7, 3.9, 4.2 |
| The same at 80 ms and 0.1% loss | 3.3, 3.4, 4.1 | 3.9, 4.3, 4.4; once 4.75 in an earlier version |
| The same with bulk load on 96 MB/s | 2.2, 2.3, 2.7 | 2.8, 3.0, 3.1 |
| To the 12 times slower link | 3.7, 3.8, 4.4 | 3.2, 3.8, 3.9 |

## The hedge
Leases are 200 ms apart, so their silence comes too late. The signal is a link without a confirmation for its usual latency plus 42 ms, on a timer of its own.
Longest stall of the busy volume in the simulation, in ms, over four seeds:

| Version | 1 MB/s | 4 MB/s | 8 MB/s | 20 MB/s |
|---|---|---|---|---|
| Before | 531 | 722 | 820 | 954 |
| The hedge, with the link states | 28 | 253 | 339 | 446 |
| Hedged writes may exceed the idle link's window | 50 | 125 | 232 | 246 |

The rest is the growth of that window. On real processes, one run each, the volumes with their standby on a paused, cut-off and hung node
stalled for 0.25, 0.13 and 0.24 s, and the others for 0.30, 0.15 and 0.23 s. Before the fault the longest stalls were 0.22, 0.18 and 0.16 s.

## Stripes
- A session that stays at its limit for 2 s tries twice the stripes, and keeps them for a gain of 25%. With connections of 1 MB/s it now opens all 32.
  The first version scaled the limit with the rate, and opened 64 stripes on a path of 4 MiB/s, probably because new socket buffers count as throughput.
  A probe needs a backlog in the session, which the log's window may not leave on such connections. Only the transport alone was tested.
- Chunks rotate over one stripe for each 16 MiB/s. Bulk alone, on a loaded machine: 1,286, 1,482 and 1,709 MB/s against 1,226, 1,268 and 1,284.
- Acknowledgements in the transport's protocol are not built, so the added stripe and the reopened session remain. A resend also takes a round trip, so it would not shorten this delay.

## Two simulation tests that depended on their seeds
Both failed after these changes, and for 1 and 3 of 24 seeds before them. A mirror's absence omitted the commit time of each checkpoint, which is fixed.
The relay test expected 80% of a rate that clock drift alone scales by 0.81, so it now runs two clocks at the true rate. Wrong guess: a bias of the rate meter.
