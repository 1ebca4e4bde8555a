# Late followers

## Problem
[A link's window collapsed](bugs/window-collapses-behind-late-followers.md) behind a follower that confirmed more than 125 ms late. On the fleet every owner has a standby on each slow machine, and the budget caused 39% of the burst's waiting.

A window must cover a delay at the follower, and must not cover a queue on the path. If each node took the common queue for a delay, all windows would grow together. Another node's exposed write would then wait behind them, and need 16 times as long after a fall of the bandwidth.

## What tells the two apart
| Evidence | What it shows | What it cannot show |
|---|---|---|
| The follower's hold time | A slow store | A wait before the store |
| A lease's round trip minus TCP's own (`tcpi_rtt`) | A wait of either process, also if all followers are late | A pause of the whole machine, which delays TCP too |
| The delay of each process's ticks, which a grant reports | A pause of a process or its machine, also one that every lease misses | A pause below about 100 ms |
| A late lease on a link that the region's other links overtake | A pause of one follower's machine | A delay that all followers share |
| A constant excess that a larger window does not raise | A longer route, within 2 s instead of 1 ms a second | A varying delay |
| The operator's guarantee | That a delay below 70% of the share is no full link | Anything without that setting |

What remains is a varying delay in the network to all followers of a region, without a guarantee. That cannot be told from a queue that other nodes have built.

## The rules
1. The window and the unconfirmed log's limit grow by the follower's delay, up to 650 ms.
2. While a link with a long latency needs more bytes in flight than its budget, it exposes no write, and so may send them. Its writes wait for one confirmation. No rule can do better without a guarantee: an owner that learns of a fall 480 ms late has by then acknowledged 7.7 s of a link at 1/16.
3. Bytes at a late follower leave the region's backlog once another link has confirmed a later batch. They stay in the link's own backlog, and the exposed bytes never exceed the budget.
4. Heavy groups keep the guarantee on a delayed link, up to 1.25 s of its measured rate. The share also sets a minimum window of 260 ms.
5. A group whose writes wait for a late standby is hedged if its witness is 260 ms sooner. A silent standby is hedged later by the witness's own delay.
6. A write that the witness has confirmed waits for a late standby only beyond the unconfirmed log's limit, or 1 s.

## Options that failed or were rejected
| Option | Result |
|---|---|
| The overtaken time alone as evidence | Rejected on paper: on a path with equal shares, a light link always overtakes a heavy one, whose own queue would then grow to the limit |
| The lease's round trip alone | Rejected on paper: on a first-in, first-out path it includes the common queue |
| Cover the hold time for as long as it lasts | A disk at its maximum rate reports the window's own queue, which then grows to the limit. The link therefore ends the coverage after 4 s of bulk load or saturation |
| End the coverage every 4 s | A model of 20 MB/s behind 400 ms carried 78%. A coverage whose end lowered the rate now lasts 30 s: 97% |
| End it after any backlog | Real processes had a backlog because of the budget, and lost their window for a second |
| Update the arrived bytes only with the link's own confirmations | A blocked link has none for 400 ms, and so sent in bursts |
| Let light groups stay exposed beside a link that needs more than its budget | Their writes kept the limit in force. 89 to 90% of the load, against 95% |
| Leases as the only evidence of a pause | A follower that ran for 50 ms in every 200 ms answered each lease at once, and its link carried 89% |
| The whole estimate beside a timely link that is saturated | A volume on that link stalled for 1.5 s. With only the overtaken time, one on the late link stalled for 5.0 s. Their mean gave 0.6 s and 3.6 s in six seeds |
| A new route ends the link's saturation at once | In a model, a common queue that was tried as a route reached 470 ms, against 275 ms |
| Count the budget after compression | Rejected on paper. A restarted stream, the witness's link and a mirror's tail may carry the exposed bytes uncompressed, so it would weaken the bound of 1/16. Text that compresses to half therefore still gets half of the budget |

## Result
Real processes on four cores of a busy machine, stores on tmpfs, 60 volumes of the database mix at depth 32, links of 40 and 60 ms with 0.1% loss. Each cell is the load that was carried in 10 s after 5 s of warm-up. Without a fault the generator reports 98 to 99%.

| Fault | Before | After |
|---|---|---|
| All followers 200 ms late, 4,000 blocks/s, no guarantee | 12% | 99% |
| The same at 400 ms | 3% | 98 to 100% |
| One of two standbys and both witnesses 200 ms late, 9,000 blocks/s, a guarantee of 5MB | 73% | 99 to 101% |
| The same at 400 ms | 63% | 95% |
| Only that standby 400 ms late | | 101%, with a commit p99 of 9 ms |

The 95% probably reflects the depth: without early replies, 32 pending actions of 460 ms carry about 100 a second, and the busiest volumes are offered more. That was computed, not measured.

## Many thin links
The mix model of package `flow` at 12.8 MB/s to one region, without a guarantee, as the mean of eight seeds. Cells are the throttled writes in the first 3 s of a threefold step. At most 0.12% were throttled before the step, and 0.03% afterwards. The region's budget sets these figures, and the number of links hardly matters.

| Round trip | 1 link | 4 | 16 | 32 |
|---|---|---|---|---|
| 40 ms | 0.13% | 0.04% | 0.04% | 0.07% |
| 80 ms | 3.0% | 3.1% | 2.9% | 3.7% |

While the region's budget is used up, its links do not share it equally. In one simulated overload, two standbys got 1.6 and 11 MB/s. The link with more confirmations takes the room that they free. That is not fixed.

## From idle
At 12,000 blocks/s for 4 s from idle, on four shared cores, these changes and the mirror's echo made no measurable difference. Commit p99 without a guarantee was 22 and 7 ms with them switched off, and 15 and 9 ms with them on. With a guarantee of 9MB it was 19 and 7 ms, against 20 and 7. That load is too low to show the budget's waits at 100,000 blocks/s, which was not run.
