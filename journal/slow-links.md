# The loss window on slow, overloaded links

## Problem
The third independent check saw the lag pass 5 s at a constant bandwidth, twice, and neither cause was known. A sudden drop had also become more expensive with resending (stalled-stripes.md).

## Reproduction
Three clusters side by side, each with two 2-core nodes in each surviving region, 300 volumes, round trips of 40, 60 and 80 ms, 1% loss, and a queue that drops at 40 Mbit/s for each node and region.
20,000 blocks/s were offered, four times what fits, and one region was paused after 22 s. The metrics were sampled every 250 ms and `ss -ti` every 500 ms. The first run reached 9.8 s.
The MTU was 60,000, so a slow link's queue holds a few packets, and a quarter of them were lost. Versions rotated over the clusters. Lags below are p50 / p99 / maximum of each node's worst group, in s.

## What the samples showed
1. **Reopening a stalled session was the breach.** It had been kept for small backlogs, and on a slow link every backlog is small. The new handshake took over 5 s, in which nothing left the region.
2. **A saturated link exposed 1.1 s of its rate, not 0.5.** The reserve faded with the queue delay of the newest confirmed batch, which is short after each stall.
3. **The rate reached 10 MB/s on a link of 5.** A batch sent just before a stall ended was credited with the whole backlog.
4. **A burst was 2 s of a slow link**, since it was three times what one window time had confirmed.
5. **A sudden drop caused 33 MB of duplicates in 1.5 s**, on 32 connections. That was 7 s of the remaining bandwidth, and a chunk cannot be taken back out of a socket.
6. **A slow witness link inherited the standby's rate again and again**, and had 10 s of data in flight.

## Changes
| Change | Gain by itself |
|---|---|
| A stalled session gets another stripe, and on a saturated link is not closed. A refused stripe closes it | Without reopening, at 40 Mbit/s: 1.4 / 2.9 / 3.7, against maxima of 3.3 to 9.8 |
| Saturation is the fraction of the time with a full window, and the whole budget fades with it. It is inherited with the rate | 0.8 to 0.9 / 1.8 to 2.4 / 2.4 to 3.5, and 4.4 after a return; before, 1.3 to 1.4 / 2.8 to 3.4 / 3.5 to 4.6, and 5.0 |
| A rate sample starts at the confirmation before its batch, as BBR's does | Maxima of 2.0 and 2.7 |
| The average for "late" covers 8 chunks, not 32 | Duplicates at 8 Mbit/s fell from 38% to 12% |
| The burst is what the highest sampled rate drains in one window time | At 8 Mbit/s, the start of the load: 3.2, against 5.4 and 5.5 |
| **A link on which a batch waited 1.5 s exposes nothing for 30 s, while it is saturated** | At 8 Mbit/s with a region down: lag 0, against 1.4 / 4.3 / 4.6, at the same throughput |
| The window exceeds its size only while the link is not saturated, and a congested link inherits no rate | In flight on the slow link: 0.4 MB, against 5.6. No gain in lag |
| Unacknowledged duplicates are limited to 100 ms of the rate | A drop to a sixth: 6.0 and 7.6, against 11.2 and 14.1 |
| Compression also starts when chunks wait 150 ms longer than usual for TCP's acknowledgement | The smaller window had hidden the backlog that started it: at 240 Mbit/s, 26,700 to 28,900 blocks/s without this, 32,400 to 36,200 with it, and 31,900 to 33,500 before all changes |

The sixth change is the one that does not depend on an estimate. Stalls of 2 s are far more frequent than stalls of 5 s, so one nearly always comes first.
Its cost is that light volumes on such a link wait for their confirmation, as heavy ones already do. The promise is worth more than their latency.

## Result
At 6710286, with the region returning after 23 to 26 s. "Before" is 7329314. Each figure is one run.

| Limit for each node | Before: worst lag, s | After | Before: blocks/s | After |
|---|---|---|---|---|
| 40 Mbit/s | 3.7, 5.7, 7.1 | 2.3, 2.3, 2.7 | 4,800 to 5,100 | 9,000 to 9,300 |
| 8 Mbit/s, the documented minimum | 10.9, 12.1 | 2.6, 2.7, 3.1, 3.2 | 960, 970 | 1,910 to 1,950 |
| 240 Mbit/s and 0.1% loss, cut to a third | 3.1, 5.2 | 2.3, 3.1, 3.9 | | |
| The same, to a quarter | 9.0, 9.4 | 2.8, 3.5, 4.7 | | |
| The same, to a sixth | 13.6, 18.9 | **5.7, 7.4, 7.5** | | |

The throughput doubled because compression now starts on such links; half of the generator's data is compressible.
Without a limit, and with up to 65% of two nodes' time stolen, both versions had a worst lag of 1.2 to 1.6 s and 28,000 to 34,000 blocks/s (three runs each, before the change to compression).

## What a review found
Removing the reopening altogether was wrong. If all of a session's connections drop packets and new ones work, as after a firewall loses its state, the added stripe came after the idle ones,
and each of those took 0.3 s to turn late: 1.1, 2.3 and 4.6 s for 4, 8 and 16 stripes, and never for 32. The simulation's added stripe hid that, so the changed test was weaker, and the old one is back.
- A stripe that joins a session which has received nothing for 500 ms comes first: 1.1 to 1.3 s for up to 16.
- A session with a small backlog is again reopened, but only after 2 s, and not on a saturated link.
- The limit on duplicates is at least 128 KiB. At a low rate it had let one small chunk through in each poll.

## The threshold
The fourth independent check then saw 5.04 s once, at 0.56 MB/s for each pair on separate machines, 20 s after the load began: a delivery stalled for 3.5 s from a lag of 1.5 s.
The threshold for an unreliable link is now 1 s, twice the latency of a healthy saturated link. The tables above used 1.5 s. A stall that nothing precedes can still exceed the window.

## Between the bursts
The fifth independent check measured the lower threshold, and it had gained nothing. Its worst lag, 4.90 s, was no stall at all:

1. **Throttled writers return in bursts.** The saturation fell between them, and the next burst, 1.4 to 1.6 MB, was acknowledged on a link that then drained 0.25 to 0.8 MB/s.
2. **The witness's link never measured its saturation**, since it got the log for a second or two at a time. Its budget let the standby's exposure jump from 1.0 to 3.5 MB.
3. **The witness then stopped by a timer**, and left 2.8 MB to the standby's link of 0.5 MB/s.

Overload is now a state that lasts 10 s, in which nothing is exposed, and the standby's counts for the witness too. The witness stops only when the writes on its budget are confirmed.
Each rule has a simulated scenario that fails without it. On machines they were measured only together: six one-core nodes, 9 Mbit/s for each node and region, 0.5% loss, no fault, and 46 s of overload on 24 to 1,000 volumes.

| Version | Runs | Worst lag of a run: median / p90 / maximum, s | After its first 15 s: median / maximum |
|---|---|---|---|
| A threshold of 1.5 s | 15 | 2.77 / 3.93 / 4.49 | |
| A threshold of 1 s (72d0b91) | 33 | 2.83 / 3.70 / 4.90 | 2.54 / 4.90 |
| These changes (9356ffb) | 36 | 2.35 / 3.26 / 3.43 | 0 / 2.50 |

The throughput stayed about the same. What remains is the start of an overload, when 20 to 250 KB wait 3 s behind the first stalls.
Two ideas for it were not built. Marking all of a node's links when one is overloaded would slow the healthy ones for one bad peer. Ignoring the saturation would make every write wait for another region after any standby's loss.

The cost is latency on a link that one volume fills. After a single stall of 1.2 s there, or the standby's loss, 152 to 167 of a light volume's 175 writes took over 20 ms, with a mean of 57 to 102 ms.
None of 180 did before (simulated, 10 MB/s, before the next section's threshold). At 30% and 65% of the link's rate nothing changed.

## Light volumes on a fast link
`scripts/benchmark light` then showed that the rules for slow links had broken a target since before 72d0b91. I had not looked at that case's latencies after adding them.
The start of a bulk load evidently made the link of 100 MB/s count as unreliable. With no budget left, a light volume's large write also exceeded its share.

| Version | Light volumes' commit beside the bulk load: p50, ms | p99, ms |
|---|---|---|
| 72d0b91, six runs | 2.1, and 403 to 461 | 1,036 to 2,277 |
| With the overload state (f12ef24) | 467, 1.7, 459 | 2,261, 514, 2,359 |
| Overload applies only below 8 MB/s (one run, on a busy machine) | 1.0 | 326 |
| And a saturated link keeps a budget of half, or a quarter, of its window (the same) | 1.6, or 1.5 | 6.0, or 10.7 |
| **A quarter (10bc477)**, alternately with 72d0b91 on an idle machine | 2.6, 1.5, 2.1 | 73, 7.0, 31 |

That still misses 20 ms in two runs of three; before the rules for slow links it was 5 to 8. A quarter was preferred because its budget can add to the shares, and so to the lag after a sudden drop.
In a unit model, the minimum stops helping at about eight heavy groups on a link. The threshold of 8 MB/s was not tuned. It is above the links that needed the rule, and below this one.

## Budgets that meant nothing
| Finding of the same check | Cause | Change |
|---|---|---|
| A lag of 16.6 s, until a partition healed | The standby became full 2.7 s after the witness was cut off. The witness's lease, space and budget still counted | An unreachable follower's link exposes nothing. Writes of the first 1.6 s after the cut still can, as in any cut of the last link |
| About 10 s for new writes after a restart, at 0.5 MB/s | Other groups had inherited 5 MB, which counts as acknowledged and so is sent at once. A light group's share ignored that | Nothing is exposed behind a backlog of 3 s. With 2 s, light groups stopped after a drop to a quarter, which a test forbids |

A simulated scenario for the second passed without the change, and was dropped for a unit test. The likely reason is that the simulation's link is one queue, in which the backlog also delays the leases.

## Not kept
| Option | Result |
|---|---|
| A stripe is late after 350 to 600 ms without progress | The same percentiles, and up to twice the duplicates |
| A token bucket for duplicates: an eighth of the acknowledged bytes | No gain on any link. Its burst was too large for a sudden drop |
| A window of two round trips plus 200 ms | 0.6 / 1.6 to 2.2 / 2.0 to 2.7, and 5 to 10% more throughput at 40 Mbit/s. A follower whose commits take 0.25 s would shrink it to the minimum, and that was not measured |
| Two stripes at low rates, not four | The same lag, and 23% more throughput, which came from compression starting earlier |
| `TCP_NOTSENT_LOWAT` of 16 KiB | 19% less throughput |
| Saturation that decays six times as slowly | No difference |
| 20 s before a session without confirmations is closed | No difference: on such a link the lease session fails as well |

## Limit
Acknowledged writes must still cross whatever link remains. With the standby's links at 40 Mbit/s and the witness's at 8, all saturated, the loss of the standby's region gave a lag of 19 to 25 s:
2.5 MB had to leave at 0.1 to 0.3 MB/s. That is a sudden drop. Sizing the budget for the slower link would avoid it, but its rate is unknown until it is used.
