# Holding the loss window

## Problem
Lag must stay under 5 s on a link of unknown and changing rate, heavy writers must slow down and light ones must not, and nobody may stall
for 0.5 s when the standby dies.

## Options
- **A token bucket at the measured drain rate.** It has no rate at first: 100 ms of a 1 GB/s burst on a 10 MB/s link is 10 s of lag.
- **Limit each node's unconfirmed bytes to 2 s of drain, first in, first out** (the starting design). A light volume's flush then waits behind
  2 s of others' data, and one 32 MiB write on a 5 MB/s link is 6 s of lag by itself.
- **Delay the acknowledgement, not the sequence.** The window is about acknowledged writes, so a write may be logged at once and
  acknowledged when it is on the wire. The wire holds two round trips plus 200 ms of drain, starting from 512 KiB. Groups take turns in pieces of at least 16 KiB.
  A credit lets writes be acknowledged ahead of the wire, which covers bursts and the half second until the witness takes over.
  This was the design until 7b6deaa, and the first table below is its history.
- **Chosen: the same, with one budget for each link.** See below.

The witness is started after 400 ms plus two round trips of silence instead of the 1 s that was first planned, so that the credit can be short.

## What failed with the credit
end-to-end.md and fleet.md have the runs.

| Symptom | Cause | Change |
|---|---|---|
| A lone 1 MiB write waited a round trip | The credit counted the part that was already sent | Count only what is unsent |
| Lag far above the credit's time | One group could hold the whole link's credit while its turns gave it only a share of the link | Acknowledged writes that are 250 ms old get 75% of each batch; the credit fell from 750 to 500 ms |
| Window and credit at three times the link's rate | One slow stripe makes the peer confirm a whole window at once | Average over the latency of the confirmed bytes |
| Lag of 5.7 s at 0.5 MB/s for a pair of nodes | The minimum credit of 1 MiB alone was 2 s | 256 KiB on a link that is known to be congested |
| Commit p99 from 27 to 745 ms when a region returned | The returning standby's estimate had decayed to zero | It starts from the witness's |
| Lag of 98 s with both followers full | Followers said so only when they refused a record | They report free space, and the owner admits only what fits |

## One budget
The credit had grown six rules, and the lag still reached 5.4 s on the fleet. Sampling each link's rate, window and credit every second on 12 machines showed why.
The rate estimate held its peak, and a striped session confirms in bursts, so it was about twice the mean. The window and the credit were both sized from it, and added up.
When a standby died, each link had about 1.5 s of real drain exposed, and the witness's link then carried two such backlogs.

The budget counts what the promise is about: bytes that are acknowledged and not confirmed, wherever they are. The wire's window no longer decides any acknowledgement.

| Part | Rule | Why |
|---|---|---|
| Rate | A moving average of (bytes confirmed while one batch was in flight) / (its latency) | A first version averaged the confirmations as they arrived. After each stall it overshot, and the budget filled at the peak: 1.3 to 1.5 s were exposed instead of 0.76. |
| Budget | Two round trips plus 200 ms of the rate, plus a reserve of 500 ms that fades as the queue delay approaches the window time | A link with spare capacity needs the reserve to hide a stall. A saturated one gains nothing from it. |
| Fairness | A group may hold 4 times the budget that would remain free (the dynamic threshold of shared switch buffers), and always an equal share of the window | It needs no count of the backlogged groups, and gives them equal amounts. |
| Burst | 3 times what the link has confirmed in one window time, from 256 KiB to 1.5 MiB | See the slow link below. |
| Window | Two round trips plus 350 ms | With 200 ms, a path whose stalls last longer than the window time shrinks its own window towards the minimum (reasoned from one pair that stayed at 20 MB/s; not measured alone). |

| Measurement | Credit | Budget |
|---|---|---|
| 12 machines, a region lost in a burst: worst lag; carried on two regions | 4.6 s; 130,000 blocks/s | 2.8 s; 145,000, with the limit on stripes (fleet.md) |
| 48 machines, the same | 5.4 s, 14 breaches | 3.6 s in one run. **6.8 s with 48 breaches** in the other, from a session that stalled for 5 s (fleet.md) |
| Three times an emulated link of 40 MB/s: lag; stall of a light volume | 1.4 s; 0.02 s | 0.63 to 0.71 s; 0.02 to 0.04 s |
| Both saturated links fall to a quarter: lag | Not run | 1.9 and 2.1 s |

The budget without the limit on stripes had a lag of 2.6 s in a plain burst on 12 machines, about the credit's. Its gain by itself is the emulated row.

### The link of 1 MB/s
Three times its rate, on four pairs of nodes, so half of the documented minimum for each. I first took it for two pairs, which cost two wrong guesses.

| Version | Lag, s | Stall of a light volume, s |
|---|---|---|
| Credit | 4.2 | 1.3 |
| Budget, with a fixed burst of 1.5 MiB | 3.8 | 2.1 |
| The equal share covers the window too | 4.3 | 1.4 |
| Wrong guess: the minimum window of 512 KiB is the lag. It fades to 128 KiB (kept) | 4.5, 5.4 | 2.2, 0.9 |
| Wrong guess: the average of the queue delay is too slow. An overdue batch removes the reserve (dropped) | 4.4, 5.2 | 1.9, 1.1 |
| The burst is sized by what the link has proven | 1.9, 2.0, 2.0 | 0.39, 0.40, 0.51 |

One write of 1 MiB through an idle link was 4 s of lag by itself. The first such write on a new link now waits for its confirmation.
The smaller minimum window also lowers the throughput to a follower whose commits take longer than the window time; the witness takes over from such a standby.

## Limit
Writes that are already acknowledged cannot be slowed. If both links fall to less than about a third of their rate at once under heavy load (fleet.md, run 54; a sixth on the emulated WAN), those writes take longer
than the window to leave. Any scheme that acknowledges before the confirmation has this limit; the breach is logged and counted.

## A standby that returns to slow links
The independent check at ac677ae saw one breach in a healthy region: 5.08 s, for 8 writes, none lost. The emulated links had 4 MB/s for four pairs of nodes and were overloaded several times, on a busy machine.
The writes were acknowledged 0.6 s after the standby's region returned. The cause is not established.

In the simulation, with 12 writers on links of 0.5 MB/s, a return raises the worst lag from 0.8 to 1.0 s to 1.7 to 1.8 s (four seeds).

| Experiment, not kept | Worst lag after the return, s |
|---|---|
| Wrong guess: the standby sets the pace before its first confirmation. It sets none until then. | 1.8 to 2.2 |
| The standby's link inherits no rate from the witness's | 1.2 to 1.6 |

So the likely cause is an inherited rate that is several times the standby link's real share, with the full reserve of an idle link. Without inheritance a return stalls writers (first table).
The saturation is now inherited with the rate. [slow-links.md](slow-links.md) has that, and the present budget and burst.
