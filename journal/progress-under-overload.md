# Progress under overload

## Problem
With every disk limited to 500 IOPS and an offered load of six times the cluster's rate, single volumes had no write acknowledged for 28 to 52 s. A guest's I/O timeout is usually 30 s. Nearly all of those waits had the stage `loss_window`, although the links were unlimited.

## Cause
A dump of each stalled owner showed the same state: its first unacknowledged record had 512 KiB or 1 MiB, and was sent in fragments.

- A follower needed about 1 s to confirm a batch. The window reads that delay as a queue, and shrinks to about 200 KiB, so the link carried 200 KB/s.
- Six streams shared that link in turns of 16 KiB. Each got 30 KB/s, and a write of 1 MiB needed 35 s.

The wrong guess was an unfair step. The turns were fair in bytes, and a volume makes progress only in whole writes.

## Options
Nine nodes on four cores and tmpfs, 150 volumes of the database mix, stores 70% full, `local slow --disk-iops 500`, 40 s at 30,000 offered blocks/s. Each row includes the ones above it.

| Version | Longest stall, s | Blocks/s |
|---|---|---|
| Before (one run had 60 s) | 36, 33, 28 | 4,690, 4,930, 4,240 |
| A group without a reply for 1 s gets three quarters of each batch for its first write, oldest group first, on the link that has less left to send | 14, 15 | 5,100, 4,950 |
| That write may exceed the window by 2 MiB while the follower's disk causes most of the delay and no write to its region is exposed. A confirmed write waits at most 2 s for a lagging standby | 7.7 | 5,070 |
| **Kept:** also beside exposed writes, while the region's backlog is below the minimum budget | 6.3, 5.7 | 4,400, 4,410 |

The follower reports how long it held each batch (`LogReply.hold_nanoseconds`). Without that signal the larger window would also apply to a link that lacks bandwidth. It would gain no rate there, and add 2 to 4 s of queue for the light volumes. That variant was not built.

In the last run the longest stalls had the stage `disk_commit`: one commit of the owner took about 5 s. No order of admission shortens that.

## One slow follower beside healthy ones
A [quarter fleet](fleet-burst.md) still had stalls of 14 and 16.6 s in its burst. They had two causes.

The stalls of 14 s were on one node whose disk hung: a raw sync beside it took 12.0 s. Its groups that stayed there waited at the stage `lease`. Many mirrors had lost their full copies for lack of space, which probably kept those groups from moving.

The longest stall was on a healthy owner. Its links to two overloaded followers carried 0.4 to 0.6 MB/s with 100 to 300 KB in flight, and its other links 5 to 26 MB/s. The stage `loss_window` at a low lag means that a write waits to be *sent*: it fits in no budget, and the link's window has collapsed. A simulation of that state stalled for up to 20 s, and showed four faults.

| Fault | Change |
|---|---|
| The larger window needed a backlog below 1.5 MiB in the whole region, which a healthy link beside it never allows | It applies within the region's measured budget, ahead of the heavy groups |
| Only a delay in the follower's store counted. A wait for a CPU or in its network stack did not | A link also counts as slow if other links to its region confirm later batches first. Its window then grows until a batch takes 750 ms, up to 1 MiB |
| A group that waited for a sequence did not count as starved, and the log ahead of it belonged to groups that had just had a reply | Such a wait enlarges the link's window for all of its groups |
| Hedged groups got sequences on the witness's link, then counted on the standby's, and kept it full | They also need room in a link for which a starved group waits |

The simulation has 24 heavy and 2 light volumes behind a standby and witnesses that are 330 ms late, and 6 heavy ones on a healthy link to the standby's region. Cells are ranges over four seeds.

| Followers' fault | Longest stall before, s | After | A light volume's, before | After | Writes on the healthy link, before | After |
|---|---|---|---|---|---|---|
| Network delay | 17.1 to 20.0 | 2.6 to 4.3 | 0.5 to 1.2 | 0.5 to 1.2 | 1,759 to 1,784 | 1,480 to 1,498 |
| Disk delay | 4.6 to 16.5 | 3.3 to 3.8 | 1.3 to 2.3 | 1.2 to 1.5 | 945 to 1,665 | 1,354 to 1,523 |
| 9% of the CPU | 6.3 to 7.3 | 2.7 to 4.3 | 0.6 to 0.9 | 0.6 to 0.9 | 1,548 to 1,607 | 1,273 to 1,604 |

The healthy link loses up to a fifth, because the slow one now gets a part of their common budget and bandwidth.

Real processes: nine nodes on four cores and tmpfs, 150 volumes of the database mix in east, 32 requests in flight each, 35 s at 30,000 offered blocks/s. The fault starts after 6 s. Runs alternated.

| Fault | Longest stall before, s | After | Blocks/s before | After |
|---|---|---|---|---|
| 330 ms of delay on two of three nodes in each other region | 12.4, 10.2 | 4.0, 3.3 | 13,900, 13,900 | 19,000, 17,000 |
| The same, and on the third node of west | 9.3, 7.9 | 8.8, 7.2 | 11,000, 10,100 | 11,800, 11,900 |
| 30% of the CPU in periods of 600 ms, on those four nodes | 3.4 | 2.8 | 19,600 | 21,600 |
| 500 IOPS on every disk, with volumes in all regions | 2.8 | 3.5 | 12,600 | 11,700 |

Failed attempts:
- A larger window on every starved link. Where the link lacks bandwidth, the longer queue delayed a crashed owner's tail at the guaranteed bandwidth, and the lag reached 5.05 s.
- The lowest recent queue delay of the region as evidence for a slow follower. A queue that builds up in a burst passes that test, and the same lag rose by up to 0.8 s.
- A window of 750 ms of the measured rate. A link that waits for each confirmation measures its rate over two delays, so that window shrank too.
- Hedging the groups that wait for a sequence. Stalls still reached 9.6 s.

## What remains
If all followers in a region are delayed outside their stores, the owner cannot tell that from a queue on the path. The second row above shows that case. [Late followers](late-followers.md) has since solved most of that.

A link that needs over 5 s for one write of each busy volume cannot serve each of them in that time either. Writes above 2 MiB keep their own order.

## The hottest volume
That volume was offered 3,750 blocks/s, which is 1,720 actions/s of the database mix. With 32 in flight, an action may take 18.6 ms on average. It has 1.24 requests, of which 0.7 are writes.

In the second run of the quarter fleet, a flush, which needs no disk, took 10 ms at the median. The round trips to the client therefore took 12.4 ms of each action, and left 9 ms for a write's commit and mirror. A commit took 9 to 12 ms on a node of that region, and a mirror's reply over 30 ms. The depth was too small for these machines even if no write had waited for the budget. A threefold burst allows 6.2 ms for an action.

On one machine, beside 80 other volumes and with the default budget, the volume carried 3,750 blocks/s, and 11,250 too. With a commit p50 of 12 ms from added delay it still carried 3,750, and with three times that delay only 3,080. Waits for the budget add to an action's time on the fleet; their part was not measured.
