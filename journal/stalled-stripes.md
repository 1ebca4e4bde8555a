# Stalled stripes and the loss window

## Problem
With one region lost in a burst, the lag between the other two reached 6.1 and 6.8 s (fleet.md, runs 38 and 39). No socket state had been sampled, and the first repair,
a new session after 1.4 s of silence, was a guess.

## Reproduction
Twelve 4-core machines, one region down, 225,000 blocks/s offered for 40 s, 80 ms and 0.1% loss. `ss -ti` and the metrics were sampled every second on both ends.
With healthy machines the lag stayed under 1.8 s for two minutes. Every breach on the fleet had involved a machine with stolen time, so on two nodes a real-time process took
20% and 65% of each core in turns of 5 s. A constant 50% gave 3.0 s; the changing share gave 7.5 s at the first attempt.

## What the samples showed
1. Sessions lost 3 to 4% of their bytes, and single stripes up to 28%, on a link with 0.1% loss. Most samples showed BBR still at its startup gain, since a stripe is rarely the limit. It sends each
   burst at several times the path's rate, and the path's queue overflows.
2. A stripe with a lost tail then stood for 1 to 2 s with 0.3 MB, while every other stripe was idle. Exponential backoff, the first guess, was rare: 16 of 9,211 samples, and never twice.
3. **The first repair made it worse.** In the 7.5 s episode it closed six warm stripes with 25 MB exposed. The new ones started at 1 MB/s each.
4. The new session's first sample set the rate to 0.8 MB/s, and so the window to 1.4 MB. 14 MB that were already acknowledged waited for that window, while the sockets were empty.

## Changes
- **A late chunk is sent again on another stripe.** `SIOCOUTQ` tells which chunks the peer's TCP has acknowledged, so the protocol needs no acknowledgement of its own.
  Late is twice the session's average, and at least 150 ms. A late stripe takes nothing new while another is timely. Between regions the receiver now reads a chunk whole before
  it reserves it. That costs one copy, and removes the race that had kept this from being built.
- **The window is at least the exposed bytes.** It exists to keep light groups out of a long queue, which matters less than the promise.
- **Only a session with at most 1.5 MiB exposed is reopened.** That remains for a session on one stripe whose replies stall, since only the opening side can add stripes.
- `TCP_RTO_MAX_MS` is 1 s where the kernel has it. Reasoned from the backoff's schedule; its gain was not measured alone.

Lag of each node in each second, about 400 samples a run. The versions alternated on the same machines.

| Version | p50, s | p99, s | Maximum, s | Breaches | Blocks written, millions | Bytes sent twice |
|---|---|---|---|---|---|---|
| Before | 0.63, 0.55, 0.68 | 3.6, 2.6, 3.5 | **7.5, 5.1, 4.7** | 32, 22, 0 | 6.2, 6.2, 5.8 | |
| Resending alone | 0.58 | 2.1 | 3.0 | 0 | 6.5 | 2.4% |
| With the window's rule | 0.45 | 1.8 | 2.3 | 0 | 6.8 | 1.7% |
| **All four** | 0.36, 0.51, 0.41 | 1.4, 1.8, 2.4 | **2.2, 2.8, 2.6** | 0 | 6.6, 6.1, 6.6 | 2.0 to 2.4% |

Duplicates could have congested a link that is slow as a whole, so each node was then limited to 60 Mbit/s by a queue that drops, with 45,000 blocks/s offered and no stolen time. One run each:

| Version | p50, s | Maximum, s | Breaches | Blocks written, millions | Bytes sent twice |
|---|---|---|---|---|---|
| Before | 1.4 | **9.9** | 358 | 0.68 | |
| All four | 1.2 | 2.7 | 0 | 0.70 | 4.4% |

So the defect did not need slow machines, only a full link that drops. The emulated WAN could not show it: its proxy drops nothing.

## Not kept
| Option | Result |
|---|---|
| On a saturated link, size the budget from a 4 s average of the rate, since the 0.5 s one peaked at twice the mean or more | p99 2.1 s, maximum 2.6 s: no gain |
| No reserve in the budget | p99 1.6 and 1.7 s, maximum 2.4 and 2.2 s. Inside the spread of the chosen version, and writers would stall whenever a standby dies. |
| Acknowledgements in the transport's own protocol | Not built. They would also pass a proxy, but need a timer on both sides and messages on an idle session. |
| Pacing each stripe | Not built. TCP still retransmitted 4% on the first link and 23% on the second. |

## The cost after a sudden drop
`TestLagStaysInTheWindowWhenSaturatedLinksLoseMostOfTheirBandwidth` cuts both emulated links to a quarter. With the race detector, four runs of each version at once gave a worst lag of
1.8 to 2.2 s at f029e76, and 2.4 to 2.9 s with these changes. At a load average near 90 it **failed once in three runs, with 5.05 s**.
The likely cause is that every stripe in use becomes late together, and the idle ones then duplicate the backlog on the same slow link.
[slow-links.md](slow-links.md) confirms that on real links, bounds the duplicates, and removes the reopening.
