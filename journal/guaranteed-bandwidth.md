# Guaranteed bandwidth

## Problem
From idle, an independent load at 100,000 blocks/s had a commit p99 of 290 to 470 ms, where the documents gave 7 ms. `scripts/benchmark` hid the start behind a warm-up of 8 s. It now measures from idle.

The default budget is 260 ms of the measured load, because the window must hold at 1/16 of that load. A start has no measured load, and a 3x step at 80 ms exposes 270 ms of the earlier one. No rule keeps that promise and avoids those waits, so the operator has to supply another fact: a floor of the bandwidth.

## Dividing the value
| Option | Verdict |
|---|---|
| A rate for each node, as in the prototype | More nodes multiply it. Its minimum also exempted what the other region's measured budget covered, and raised the unconfirmed limit of each link. |
| Each node divides by the nodes in its directory | Unsafe alone: a node without a controller keeps its old share after a join. |
| The controller grants shares under leases | Designed, not built. It needs clocks, a read barrier for each grant, and a wait after each election. The shares would also expire in every outage of the quorum. |
| **Kept:** each node divides, and an added node's record has `is_joining` | The controller clears the flag 5 s after each owner of the region has applied that record. It is an ordinary compare-and-swap, so a deposed controller is harmless. |

A node that owns no group need not answer: it exposes nothing, and gets the present directory with its first group. A removal needs no wait, since a removed node owns nothing. A rebuilt quorum takes its nodes from the configuration, so a node that is added in that way is not joining.

The shares are equal. Shares by load would help a hot node, but they would lag behind the load by seconds.

## 2.5 s, not 3.5 s
The first version exposed 3.5 s of the share. That passed every scenario with a living owner. An independent test then killed an owner 0.4 s into a burst, and lost writes that were 5.2 to 5.6 s old. The mirror starts to send about 1 s after the crash, and the other nodes keep using their shares meanwhile.

Worst lag in the simulation, four seeds each, with both links at exactly the guarantee of 4 MB/s:

| Case | With 3.5 s | With 2.5 s |
|---|---|---|
| From idle, one to three nodes | 3.6 | Passes; lag not recorded |
| The same with the standby cut | 3.9 | The same |
| A fall from eight times the guarantee, with a 3x burst | 2.6 | The same |
| While a node joins, and the old owner has no controller | 2.9 | The same |
| Beside four backfills, with the standby cut | 4.2 to 4.7 | The same |
| An owner crashes | **5.3** (first seed) | 4.3 |

With 2.5 s, three runs of the independent test on real processes lost no write older than 0.35 s. A simulated takeover at the guarantee took 3.6 to 4.6 s with 3.5 s exposed.

## Repair
A backfill used to yield only to log between the same two nodes. Now a node reports the regions to which its writes are 400 ms late, and the controller passes that to the other nodes of its region. In the second second of such a delay, the backfills took 0.8 to 1.7 MB of a 4 MB/s link, instead of 3.9 to 4.1. The worst lag beside backfills did not change, so the yielding between pairs had already covered that scenario.

## Result
One owner with 200 volumes of the database mix, one node in each region, links of 80 and 60 ms without loss, nearly empty stores on tmpfs. The whole cluster and the generator shared four cores of a busy machine, which sets the floor of these latencies. Runs alternated.

| From idle at 16,000 blocks/s, 4 s | Writes that waited, of 20,500 | Commit p99, ms |
|---|---|---|
| Default, before [the faster rise](young-load.md) | 3,956, 4,612, 4,871 | 954, 1,016, 807 |
| Default | 2,777, 3,721, 3,559 | 745, 791, 680 |
| A guarantee of 1/8 of the load | 0, 0, 0 | 19, 6.9, 23 |

| A 3x step from 8,000 blocks/s at 80 ms, 3 s, two runs | Writes that waited |
|---|---|
| Default | 6.6%, 8.7% |
| 1/8 of the load | 0.15%, 0.19% |
| 1/6 of the load | 0, 0 |

So `status` advises 1/6. On a saturated link only light groups use the share, since a longer backlog of the heavy ones would gain no rate.
