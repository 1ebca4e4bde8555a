# The loss window through a crash or a move

## Problem
The budget needs up to 4.2 s of a link that has fallen to 1/16 of the load, and the minimum budget 3.1 s at 0.5 MB/s. [Five bugs](bugs/crash-or-move-during-bandwidth-fall.md) spent more than the rest of the 5 s on pauses and duplicates.
The simulation had not seen them, because any later fault in the home region exempted a write, as did any fault between two hosts of the two regions.
It now exempts only a fault of the nodes and the path that the write needs, and a mirror must deliver for a stopped owner. That alone showed none of the five: the random loads are too small. Directed scenarios showed all.

## Where the time went
| Loss | Size at 80 ms | Change |
|---|---|---|
| The mirror waited for 0.5 s of silence, a tick, and 0.3 s more | 0.8 to 0.9 s | It offers at the next tick after a closed session or a new process, and after 0.3 s of silence |
| The fetch idled for a round trip after each 0.5 s of data | 16% | Two or three reads are in flight. They are cut by record count, since the follower knows no sizes |
| A partly sent record began again in the fetch, and again with the new owner | Up to twice the budget | The fetch continues the prefix, and outlasts the seal and the epoch |
| A new owner began at its horizon | Up to the whole budget | Its stream waits for the follower's end. A follower that is still fetching delays that confirmation |
| A seal discarded a live owner's log in flight, which still took the link | Up to the whole budget | The owner drains the group first |
| A paused owner's kernel sent the same bytes as the mirror | Up to the whole budget | The fetch waits [while bytes arrive](bugs/fetch-duplicates-silent-owners-log.md). The seal waits for up to 1.25 s, and then closes that session |
| The mirror cannot tell answered records from the others, which are up to 490 ms of the old rate | Up to 7.8 s | The owner reports where its held replies begin, and those records wait for the worst drain time |

## Options that failed or were rejected
| Option | Result |
|---|---|
| A lower `maxMoveLag` instead of the drain | Rejected on paper: the reported lag can precede the fall |
| A sealed follower stores the log in flight | Rejected on paper: the next epoch begins 0.3 s later, and its owner cannot know where that log ends |
| The held replies as a command of the mirror's stream | Failed: the command queued behind the burst that it described. It uses the lease session |
| Report held replies only once a reply has waited | Failed: the mirror has a burst one round trip before the owner tries to answer it. The owner asks the budget when it sends the burst |
| Each follower fetches its answered records first, and then the others | Failed with two standby nodes in one region: the one with few answered records took the shared link. A wait by time needs no coordination |
| That wait is always 4 s | A takeover at the guarantee took 5.2 s instead of 4.7, because the link idled. The owner now reports the wait, from 2.5 to 4 s |
| A new owner replaces a fetch that has stalled for 0.5 s | Failed: replies queue that long behind another follower's window, and both then sent the same records. It needs 1.5 s, or an unreachable source |
| Every new owner waits for the follower's end | A light volume's handover paused for 351 ms instead of 283. A drained log is sent at once |
| The mirror receives a record only once the budget admits it | Not built. It would make the report needless, but admission would have to reserve its budget before the commit |

## Worst cases
From the reply until another region has the write, at a round trip of 80 ms. A write of a crashed owner is in the follower's memory, and the seal of any recovery stores it. Otherwise the follower's commit comes on top.

| Term | Seconds |
|---|---|
| `BudgetTime`: 260 ms at 1/16. A heavy group gets 7/8 of it, which is 3.64 s | 4.16 |
| `MinBudgetBytes`: 1.5 MiB at 0.5 MB/s | 3.15 |
| The guarantee's budget at the node's share | 2.5 |
| The mirror notices a closed session or a new process | 0.1 |
| It notices a silent machine | 0.4 |
| The offer, the handshakes of TCP and TLS, and the first request | 0.24 |
| The batch that the crash has cut | 0.1 |

| Scenario | Pause | With `BudgetTime` | With `MinBudgetBytes` | Simulated at 1/16 | At 0.5 MB/s |
|---|---|---|---|---|---|
| No fault of the owner | 0 | 4.16 | 3.15 | 3.9 | 2.1 |
| A handover, a switchover or SIGTERM | 0 | 4.16 | 3.15 | 3.9 | 2.2 |
| A promotion or a slow node's takeover, beside a live owner | 0 | 4.16 | 3.15 | 3.9 | 2.2 |
| The process is killed, with or without a restart | 0.44 | 4.60 | 3.59 | 4.1 | 2.8 |
| The machine loses power | 0.74 | 4.90 | 3.89 | 4.3 | 2.8 |
| The process is paused. Its kernel's buffers empty, and the follower then waits 0.25 s | Up to 0.74 | 4.90 | 3.89 | 4.5 | 2.6 |

The simulated figures are the worst of several runs of `-run EachInterruption -all-interruptions`. They have round trips of 40 to 80 ms and no handshakes, and the loads use at most 2/3 of the minimum budget. One write of 1,200 KiB at 0.5 MB/s takes 2.5 s, and at most 2.9 s through a crash.

On a local cluster with 80 ms and four busy cores, 1, 4 or 24 volumes of one owner saturated 16 MB/s, and the links fell to 1/16 of the measured load. The owner was killed, restarted, paused or switched over 0.5 s later.
The region's loss 5 s after the fall lost no write older than 0.5 s in 9 runs. Its loss after 4.4 s lost writes of 4.2 to 4.5 s in 5 of 7 runs, so the worst lag lay between 4.5 and 5 s.

## The budget stays
The largest sum is 4.9 s, so neither constant was lowered. That leaves 0.1 s for TCP's slow start, which neither the simulation nor the local cluster has, and which can cost about 0.2 s at 2 MB/s.
That case needs a silent machine, exactly 1/16, and a budget full of light groups. It was not measured on separate machines. If it fails there, keep the follower's bulk session to the mirror open, which saves 0.16 s, before lowering the budget.

The lossy cases of `TestFewLightWritesAreThrottled` at 80 ms, in % of throttled writes:

| `BudgetTime` | Largest sum, s | 82 MB/s | 300 MB/s | Beside bulk on 100 MB/s | Beside bulk on 1 GB/s | That bulk's MB/s |
|---|---|---|---|---|---|---|
| **260 ms** | 4.90 | 0.36 | 0.01 | 1.4 | 1.7 | 859 |
| 250 ms | 4.74 | 0.56 | 0.09 | 2.5 | 2.3 | 843 |
| 240 ms | 4.58 | 1.3 | 0.28 | 5.1 | 4.5 | 756 |
| 230 ms | 4.42 | 1.5 | 5.3 | 9.5 | 5.4 | 695 |

The 38% of [load-budget.md](load-budget.md) at 230 ms belongs to an earlier version of the rule.

## Cost
`RUN_SECONDS=3 scripts/benchmark loss` at 0.1% loss, alternately on an otherwise idle 32-core machine. d560f12c also has this release's other fixes.

| | 77829a80 | d560f12c |
|---|---|---|
| Heavy mix at 40 ms, commit p50, ms | 1.95, 1.97, 2.02 | **2.42, 2.34, 2.21** |
| Light beside bulk at 40 ms, p50, ms | 1.43, 1.40, 1.51 | **2.00, 1.78, 1.83** |
| Heavy mix at 80 ms, p50, ms | 2.62, 2.40, 1.96 | 2.46, 2.53, 2.48 |
| Heavy mix at 80 ms, p99, ms | 1,139, 680, 416 | 635, 155, 114 |
| Bulk at 40 ms, MB/s | 560, 565, 492 | 524, 450, 549 |
| Bulk at 80 ms, MB/s | 365, 496, 268 | 513, 309, 329 |
| The whole run's CPU time, s | 201, 199, 180 | 205, 191, 187 |

The two medians at 40 ms rose by about 0.4 ms. The reports of held replies are the only new work of this change on that path, but they were not measured alone.

In the simulation at 80 ms, a light volume's handover pauses for a mean of 279 ms, against 283 before. A takeover after a node's fault took a mean of 4.41 s, against 4.39.
On a local cluster at 80 ms, `volume switchover` returned after 1.4 to 1.8 s, against 0.9 to 1.4 s at 77829a80. That compares d560f12c as a whole, in 8 moves each.

## The relay and learners
Neither is charged to `guaranteed_bandwidth`, and neither broke the window in the simulation. A full burst at the guarantee needs 2.5 s. It took at most 3.0 s beside a relay that could fill the link, which gives way as a backfill does, and 2.6 s beside learners.
The tests are `TestLossWindowHoldsAtTheGuaranteeBesideARelay` and `...BesideLearners`.

## Later gaps
Reading the design showed five further gaps, of which [four](bugs/gaps-in-a-crashed-owners-tail.md) had small fixes. The fifth was the [discarded log of incomplete batches](bugs/crash-discards-incomplete-batches.md).

The sweep above had every standby in one region, and always a mirror. Without those two assumptions it showed [five more causes](bugs/restart-without-a-mirrors-report.md).
