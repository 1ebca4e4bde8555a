# One admission rule

## Problem
At d70e919, with 33 MB/s of load, a fall of both links to 2 MB/s and then the loss of the region lost 891 writes older than 5 s.
With links of 25 and 2 MB/s and the fast one cut, it lost 1,146. A link exposed two round trips plus 700 ms of its rate.
Five rules estimated how far to trust it (admission.md, slow-links.md), with 30 constants.

## The rule
A write is acknowledged before its confirmation only if the link's backlog fits in its budget: 225 ms of the measured rate, or the
node's minimum of 1.5 MiB. The backlog includes unacknowledged bytes in flight, since a write waits behind those too. The old window
alone was 8 s at a sixteenth, so a smaller budget was not enough.

Saturation, the proven and inherited rates, the long backlog and the 8 MB/s threshold are gone. A stall of 1 s still has an effect for 10 s,
but it only removes the minimum, so a fast link needs no exemption.

There are 14 constants: 13 in `flow/limits.go`, and `maxIdleWitnessRangeCount`. Nine of the 16 that went were merged, not removed:
their uses share a remaining constant. Factors such as "two round trips" are counted neither before nor now.

## What the real processes added
The simulation passed with the first version. Its link is one queue, but a session has several connections and a region pair has several sessions.
Worst lag in s, on a loaded 32-core machine with two nodes a region and the database mix. Each row includes the kept ones above it.

| Version | Both links fall | The only link falls | The fast link is cut |
|---|---|---|---|
| A budget of 250 ms | 4.1 to **5.3** | | 3.1, 3.2, 3.2 |
| Not kept: 225 ms, the window capped by the budget, 40 ms of duplicates | 3.5, **5.2, 5.2** | **5.3 to 5.6** | |
| 225 ms, and only overdue writes follow a batch of that age | 4.6 | 4.8, **5.8** | |
| Experiment: no duplicates | 3.9 | 4.1, 4.2 | |
| No duplicates while the late stripes hold over 50 ms of the rate | 4.0, 4.8 | 4.3 to **5.4** | |
| A batch is late at twice the usual latency | 3.0 to 4.4 | 4.0 to 4.98 | 3.2, 3.7, **5.1, 5.5** |
| A link yields to a backlog that is 1 s older, to the same region (8 runs) | 3.3 to 4.3 | | 3.2 to 4.7 |
| To one that is 400 ms older and over 1 s old (8 runs) | 3.4 to 4.7 | | 3.6 to 4.6 |

Wrong guess: that a lower limit on duplicates would reduce them. They stayed at 3 to 4 MB, 2 s of the remaining link.
The last row is no measurable gain. The margin is thin, and none of this ran on separate machines with real packet loss.

## The window
It must be shorter than the budget, or light volumes wait. It must be longer than the latency, or it shrinks its own rate.
At 80 ms with loss the latency is about two round trips, which leaves almost nothing between the two.

| The window's rate | Bulk load at 80 ms and 0.1% loss, MB/s (single runs, loaded machine) |
|---|---|
| The highest recent sample | 265, 390; in flight on a saturated link up to 0.37 s |
| The same, smoothed over a round trip | 81, 109 |
| A blend of sample and average, by the queue delay | 93 |
| **Chosen:** the sample, or the average once the queue is full | 248 to 289 |

The shorter queue no longer started compression, so its threshold fell from 150 to 75 ms.

## Cost
`RUN_SECONDS=5 UP_FLAGS=--no-mirror TMPDIR=/dev/shm scripts/benchmark loss` on an idle 32-core AMD EPYC machine, three alternating runs.
The later commit also contains unrelated changes, and lacks the yielding. The last two rows use `--loss 0`.

| At 0.1% loss | 40 ms: d70e919 | efc1397 | 80 ms: d70e919 | efc1397 |
|---|---|---|---|---|
| Light alone, commit p99, ms | 1.4 to 3.2 | 1.7 to 2.0 | 1.5 to 1.7 | 2.1, 3.5, 83 |
| Light beside bulk on 100 MB/s, p99 | 3.5 to 15 | 6.0, 6.2, 52 | 4.2 to 19 | **249 to 305** |
| 20,000 blocks/s, p99 | 3.0 to 8.2 | 3.3 to 3.8 | 2.8 to 3.1 | **170 to 180** |
| Bulk, MB/s | 1,169 to 1,245 | 1,256 to 1,294 | 811 to 1,347 | **258 to 612** |
| Bulk on 100 MB/s, before compression | 176 to 179 | 155 to 170 | 177 to 179 | 106 to 140 |
| Without loss: light beside bulk, p99 | 3.0 to 3.6 | **27 to 105** | 2.7 to 3.3 | **226 to 234** |
| Without loss: bulk on 100 MB/s | 184 | 91 to 140 | 182 to 183 | 97 to 160 |

Every median commit stayed at or below 1.2 ms. The tail of light volumes on a saturated link is a regression. At 80 ms the window takes
190 of the budget's 225 ms, so a large write does not fit. A session of their own would let light groups bypass the window; it is not built.

## Lag without false alarms
A new epoch treated its whole inherited log as acknowledged. An owner now leaves a mark: the last answered sequence and the age of its reply.
It passes in memory after an abandoned move. It is stored once the lag reaches 400 ms, so a healthy group writes nothing.

A reply follows its commit, so no stored mark can be exact without a second commit for each write. Replies in about the last 0.5 s
before a crash are therefore unknown. If they stay unconfirmed, the node logs a warning and counts no breach.
The downtime counts as 0, because only the wall clock spans it, and a jump of that clock would be a false alarm.
