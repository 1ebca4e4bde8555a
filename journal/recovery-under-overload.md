# What a recovery waits for on an overloaded node

## Problem
In a burst, the [fleet](fleet-time.md) needed 17 s for a region and up to 30 s for a node. A quarter fleet then lost four nodes and a region, 30 s apart, with the burst running throughout. Seconds from the fault, for half, 90% and the last of the volumes:

| Fault | Detected | Sealed | Fetched | Writable: half / last |
|---|---|---|---|---|
| The first node | 3.3 | 4.1 | 4.2 | 4.5 / 4.8 |
| The second | 3.3 / 3.4 / 10.3 | 3.9 / 4.6 / 10.9 | 4.0 / 10.9 / 28.9 | 8.0 / 29.3 |
| The third | 3.3 / 11.9 / 12.9 | 4.0 / 12.4 / 13.2 | 8.6 / 12.9 / 13.7 | 11.8 / 14.3 |
| A region | 10.1 | 10.3 | 10.3 / 11.0 / 62.7 | 10.7 / 63 |

Every long tail was a fetch, or a volume whose mirror had no copy. The candidates lacked writes because their nodes were still catching up after the previous fault. Single volumes of about 30 MB took 17 to 32 s, on links with spare bandwidth.

The candidates' counters explain that. They made **9 to 25 commits a second**, of 20 to 75 ms each. All fetches and backfills of a node shared 512 KiB of each commit, which is 5 to 13 MB/s.

## Each queue

| | Connection | Event loop | Commit | Disk |
|---|---|---|---|---|
| Lease | Its own session | Waits one pass, on purpose | None | None, unless the disk hangs for 2 s |
| Poll | [Waited for an assignment](bugs/large-assignment-makes-healthy-nodes-down.md); now its own call | Waited; now goes first | None | None |
| Seal | Its own call | Waits one pass, on purpose | The running one and its own | The same |
| Fetch | Waited behind 0.5 s of backfill; those now pause | Waited a pass in each step; its task now goes first | Shared 512 KiB with backfills; now its own 4 MiB, or as much as the log | Its reads skip the queue. A throttled store gives it one turn like any other writer |

By the difference between a commit's duration and its interval, a pass took about 25 ms. The region's seals took 0.17 s in all.

- A lease keeps its place, since its round trip is how [load shedding](load-shedding.md) and [late followers](late-followers.md) notice a busy loop. It lasts 3 s.
- A seal that overtook the queue would discard the log in it, and the fetch would take a round trip for that.
- A fetch that always had the first turn in a throttled store would make the node silent for its owners.
- One assignment is still applied in one callback. With up to 4,010 records, that took at most 0.1 s on a busy machine.

## The fetch's window
A fetch had in flight what its source had delivered in 0.5 s. That rate may be a paced backfill's, it rises with a time constant of 2 s, and it never rises if a round trip takes 0.5 s. The window of an urgent fetch now follows the latency of its replies: it grows by up to four times in a round trip, until a reply takes 1 s.

24 MiB in `urgent_fetch_test.go`, with a commit every 55 ms:

| | Before, s | After, s |
|---|---|---|
| Beside a backfill that takes its part of each commit first | No progress | 0.3 |
| Round trips of 0.3 s | 4.1 | 1.6 |
| Round trips of 0.5 s | 15.0 | 3.5 |

On real processes, a standby missed 10 s of 32 MB/s on 30 volumes, and returned with a disk of 60 operations a second. Its owners' region was killed 2 s later. Before, 3 volumes had no owner after 90 s. Now the last was writable after 19.9 s. That is one run of each, on five cores of a busy machine, and the changes were not measured one by one.

A backfill's part of a commit also grows, to a quarter of the log in it. It was sized for commits of 2 MiB, and an overloaded node's are several times as large.

A takeover whose mirror was still fetching paused for 0.5 s between two attempts, although the node already delays that reply. Without the pause, an attempt in the simulation takes 1.1 to 1.4 s instead of 1.7.

## Cost
While a node fetches for a recovery, its other volumes' commits hold up to 4 MiB more, or twice their size. Its backfills from the same source pause. On an overloaded node, a catch-up can take a fifth of each commit.

## Wrong guess
That the fetches ran one after another, since about three ended each second. They ran together, and the controller collects their results about that often.

## A survivor that was declared slow
After the region's loss, one node got `network_slow` for a local round trip of 60 ms, although it ran 98% of the time. It was making about 18 commits a second of 25 ms each, so its loop was the likely delay. The verdict moves all of a node's volumes to peers that are as busy.

A node now reports the mean wait in its loop's queue, and twice that does not count toward `network_slow`. It still counts as the delay for which the node sheds a part of its load. The cost is that a real delay of the network must exceed that allowance too. `TestBacklogOfEventLoopIsNoSlowNetwork` shows the verdict without the change.

## Long pauses of large writers
An independent test saw pauses of 8 to 11 s at a takeover, with 15 volumes that wrote 1 MiB each on links of 4 MB/s. Without a fault, each of them waits 4.2 to 5.2 s between two replies. The takeover itself ended after 5.0 s, so the pause is the sum of both.

With 32 volumes on links of 2 MB/s, the last volume of a paused owner was writable after 6.3 s in one run. That was not traced.

## The resigned leader and the stall of 35 s
Neither of [these observations](fleet-burst.md) was reproduced, and the logs of those runs do not settle them.

A leader resigns after five probes that each take over 2 s, and a probe passes through the coordinator's loop several times. The generators' scrapes of `/metrics` [saturated that loop](fleet-time.md#faults-in-the-burst-1) in those runs, which is the likely cause. No leader resigned in the quarter fleet above.

The stall was on a synchronous volume, in a run with a region's and a node's loss. Fetches of up to 32 s, as above, would explain it, and so would a volume that waited for its node.
