# The request path of a busy volume on a busy node

## Problem
On the fleet, a volume with 50 times the mean load carried 82% of its steady rate and 5% of its burst of 11,250 blocks/s. It has 32 actions in flight, so its rate is 32 divided by an action's latency.

**The changes below remove two waits of 3 to 5 ms each. The volume's target is still missed, and on this network no server can meet it.**

## The limit
An action of the database mix writes 2.2 blocks on average, so the burst needs 5,100 actions/s, or **6.3 ms for each**. An action takes 1.24 round trips to the client, since most commits are a write and then a flush. It takes 0.70 to the mirror. With no time in any process, that permits:

| Local round trip, ms | 3.2 | 4.6 | 6.8, as in the fleet's burst |
|---|---|---|---|
| Share of the burst | 100% | 71% | 48% |

On an otherwise idle cluster with round trips of about 4.6 ms, the volume got 6,600 blocks/s, or 59%. Its node also gives each volume an equal share, so the busiest one bears any shortage first.

## What a request waits for
| Wait | In the fleet's burst | Verdict |
|---|---|---|
| The running commit, and its own | 14 ms each, beside a raw sync of 1.2 ms | Remains. The store has one commit at a time |
| The mirror | 35 ms, which began only when the write's commit started | Now overlaps the running commit, for a deep queue |
| The mirror's window | 0.1% of all waiting | Unchanged |
| The mirror's own commit | None: it answers from memory | |
| Room in the commit | 9% of all waiting, and most of the 11% of `admission` by inference | The limit now follows the measured rate |
| A large write that leaves a commit to small ones | It stopped the whole fair queue | The others now pass it |
| One pass through the engine's queue | 3 to 6 ms, against 0.2 at the steady load | Disk work and turns for space no longer wait for it |
| The commit interval | None: such a volume is exempt | |

An asynchronous flush waits only for that one pass. A read waits for two, and for the disk. The time of a pass was computed from the mean number of writes in the stage `event_loop`.

## Method
Four cores of a busy machine ran six nodes with TLS and both generators. A TUN device delayed the packets of east's two nodes, so TCP saw a round trip of about 4.6 ms. One volume ran a closed loop at depth 32, beside 160 volumes at 12,000 to 18,000 blocks/s. Each change was switched every 2 s within one load, and an experimental build timed the stages. Each column is one run of 64 s, with 5 to 16 s for each figure.

An added random delay gave east's commits the fleet's duration. The closed loop's rate had a standard error of 5 to 12%, so **only the stages show each change's gain**.

| Stage of the busy volume's writes, ms | Commits of 10 ms | Of 25 ms |
|---|---|---|
| After the commit, without the early send | 6.7, 6.7 | 4.7, 3.9 |
| **With it** | 1.9, 2.7 | 2.1, 2.6 |
| Admission, with the fixed limit | 0.8, 0.8 | 4.7, 4.7 |
| **With the scaled limit** | 0.4, 0.3 | 1.0, 0.3 |
| Blocks/s with neither; with both | 2,510; 2,830 | 1,540; 1,660 |

The two values of a cell are with the other change on and off. With commits of 1.3 ms, neither change had a visible effect.

## The early send
A group with 12 unanswered writes sends each to its mirror at once. That raised its node's batches for the mirror from 133 to about 220 a second. For every group it would cost a message for nearly each write, so that was not built.

## The scaled limit
The prototype allowed 8 MiB after any commit of 5 to 125 ms, which would also quadruple a light volume's wait on a slow disk. `flow.ServiceRate` instead multiplies the limit by the ratio of the commits' peak rate to their mean rate. That is about 1 if the disk's bandwidth determines their duration.

| `scripts/benchmark fair`, with smaller stores, on four cores | Tenants with 1 / 16 volumes, MB/s | Light p99 beside 16 writers, ms |
|---|---|---|
| Fixed limits | 250 / 251, 233 / 234, 235 / 233, 219 / 219 | 27, 32, 28 |
| The commit and the mirror's window scaled | 104 / 366, 87 / 402, 169 / 314 | 27, 132, 28 |
| The same, but the commit not for bulk loads | 138 / 303, 148 / 289, 231 / 230 | 26, 30, 21 |
| **Only the commit, and not for bulk loads** | 223 / 223, 227 / 227, 181 / 239 | Not run |

**Wrong guess: that the rule would not grow a limit under bulk load.** On saturated cores every resource has varying delays. The bulk loads then probably queue at a later stage, which shares less evenly. Tenants that saturate a node with writes of at most 64 KiB were not measured. The table of stages was measured with both limits scaled, but the mean bytes in flight were under half of the fixed window.

In a model of 80 groups with a backlog, a deferred large write left 2 of 40 commits nearly empty. Now none is under half full.

## The engine's queue
Each step of the collector or the index waited for two passes through the queue before the next could start. After a throttle, the store's space was given in one turn of 512 KiB for each pass, and nobody else could add data while a turn was due. By calculation that is 100 to 170 MB/s, where a node needs 230. In the fleet's samples with 2,000 writes in `store_space`, the store's state was `throttled` only 41% of the time, although that state omits the index's backlog.

`Loop.PostUrgent` now runs the end of disk work within one step, and one callback gives all turns. **Their gain was not measured,** since the local load was not limited by its collector.

| Other attempts, with both of east's nodes on one core | Result |
|---|---|
| The engine's batches and the mirror's reply are urgent too | The mirror's round trip rose by 2 to 3 ms in three runs, and no rate changed. Dropped |
| The engine's handler precedes the sockets' | The wait in its queue halved, with 20% more steps. The volume got 2,630 blocks/s instead of 2,940 in the longest run. Dropped |
| Steps of 256 callbacks instead of 32 | 2,800 instead of 2,940. Dropped |

On four shared cores and a real disk, a time slice of 100 µs or a niceness of -10 for the commit's thread shortened a commit by 4 to 7%. A short slice for all threads shortened it by 12 to 16%, but lengthened the mirror's round trip. None was kept. CUBIC on the local links was not tested, since the test's network namespace did not permit it.

## CPU time
**Nothing was saved.** In the fleet's profile the engine's loop has 16% of a node. Its largest parts are the peers' messages and admission, with 3% each, and checksums already run outside it. Ticks are not among the 170 largest functions. Copies around `crypto/tls` take about 5%, and most would need a record layer of our own.
