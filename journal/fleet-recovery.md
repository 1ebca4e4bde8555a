# Where a recovery's time goes on the fleet

## Questions, written before the runs
1. Four volumes reported a lag of 5.3 s after a takeover in the [fleet's burst](fleet-time.md#faults-in-the-burst-1). Did their writes stay in one region that long?
2. When have half, 90% and the last of the volumes passed each step of a node's and a region's recovery in a burst, and why are the last ones last?
3. How long do a second node's loss during the outage and the failback take under load?
4. Added after the whole fleet's run: which step do the last volumes of a failback wait for? A quarter with a build that logs each step answers it.
5. What does the release carry at full size, and how long do its recoveries and its failback take, after the later changes to takeovers, tails and next mirrors? Only the whole fleet gives the figures of docs/fleet.md.

One machine cannot answer them. They need nodes whose own cores and disks are saturated while the controllers' and the clients' are not. A quarter of the fleet has the same load for each node, so it answers them first. The whole fleet then adds the controller's work for 1,333 volumes at once.

## Method
The machines and load are those of [docs/fleet.md](../docs/fleet.md), with the defaults and stores at the documented size. A quarter has 12 nodes and 1,000 volumes. Each fault falls into a burst of three times the load. A killed node restarts after 12 to 20 s, and the region is cut off and killed with the active controller.

The steps are the times of the failover reports, in seconds from the last contact: half / 90% / last. "Writable" is the incident's median and last. Each row is one run on its own set of machines, and `check` found no violation in any.

## Before: a quarter at b501b836

| Fault | Volumes | Detected | Sealed | Fetched | Committed | Writable |
|---|---|---|---|---|---|---|
| First node | 32 | 3.3 / 3.3 / 3.3 | 4.1 / 4.1 / 4.1 | 4.2 / 4.2 / 4.2 | 4.5 / 4.7 / 4.8 | 4.5 / 4.8 |
| Another, 30 s later | 141 | 3.3 / 3.4 / 10.3 | 3.9 / 4.6 / 10.9 | 4.0 / 10.9 / 28.9 | 4.3 / 11.3 / 29.3 | 8.0 / **29.3** |
| A third | 66 | 3.3 / 11.9 / 12.9 | 4.0 / 12.4 / 13.2 | 8.6 / 12.9 / 13.7 | 9.0 / 13.4 / 14.1 | 11.8 / **14.3** |
| A region | 334 | 10.1 / 10.1 / 10.1 | 10.3 / 10.3 / 59.6 | 10.3 / 11.0 / 62.7 | 10.7 / 11.4 / 63.0 | 10.7 / **63.0** |
| A node during the outage | 105 | 3.2 / 3.3 / 3.3 | 3.8 / 3.8 / 3.8 | 3.9 / 4.1 / 4.1 | 4.8 / 5.2 / 5.3 | 21.0 / **21.6** |

45, 21 and 59 volumes had no takeover, and waited for their node's restart. The steps omit them. Nine volumes of the region were still fetching from the last node when it was killed.

Detection, the seal and the commit were never the problem. Every late volume had to fetch, or had no complete mirror:

| Cause | Evidence | Change |
|---|---|---|
| A fetch shared 512 KiB of each commit with all backfills, and a loaded node makes 10 to 25 commits a second | Single fetches of up to 32 s | [Its own part of each commit](recovery-under-overload.md) |
| Nodes evicted mirrors' copies for reservations and for pinned versions | 934 copies | Only data that lasts evicts a copy |
| A busy mirror dropped its backlog, and could not catch up in the burst | After the two changes above, 350 to 540 of 1,000 mirrors were incomplete | [It slows its writers](bugs/busy-mirrors-fall-behind.md) |

The same run reported 124 breaches of the loss window, which [were false](bugs/false-breach-after-crash-in-burst.md). No later run reported one.

With the first two changes, at 3c58447e, the five faults took 10.3, 5.2, 7.3, 12.0 and 22.4 s, and 247 copies were evicted. The changes were not measured one by one.

## After: the whole fleet at 2dd64024

| Fault | Volumes | Detected | Sealed | Fetched | Committed | Writable |
|---|---|---|---|---|---|---|
| First node | 70 | 3.4 / 3.4 / 3.5 | 4.0 / 4.3 / 4.4 | 4.1 / 4.4 / 4.6 | 4.5 / 4.9 / 5.5 | 4.5 / 5.5 |
| Another, 30 s later | 110 | 3.2 / 3.4 / 3.4 | 4.0 / 4.5 / 4.6 | 4.1 / 7.9 / 8.4 | 4.6 / 8.4 / 8.8 | 4.6 / **8.8** |
| A region | 1,328 | 10.4 / 10.5 / 10.5 | 10.8 / 10.8 / 10.8 | 10.8 / 10.8 / 13.8 | 11.6 / 11.8 / 14.5 | 11.6 / 14.5 |
| A node during the outage | 113 | 3.3 / 3.3 / 3.3 | 3.9 / 4.0 / 4.1 | 3.9 / 4.1 / 4.2 | 4.3 / 4.5 / 5.2 | 4.5 / **21.2** |

The limits are 3.75 s for a node, which is the lease, and 10 s for a region, plus about four round trips.

- **The second node's last 18 volumes** all went to one mirror, whose machine had 38% of its time stolen and whose commits took 54 ms. Their fetch, which also stores a mirror's tail, took up to 4.1 s.
- **The region's last volumes** were synchronous ones, whose standby fetched from the witness. 1,260 needed no fetch.
- **During the outage,** 40 volumes waited for their node's restart. At the documented size, mirrors give their space to the rebuilt standbys. The others were committed after 5.2 s.

At the clients, the number of unwritable volumes was back at its usual level of 20 to 75 by the 14th second after the region's loss. That level comes from handovers, and hides a node's last volumes. No surviving node was reported as down or slow, no leader resigned, and no volume of the main class stalled for longer than the 22 s above.

Before the first fault, the burst was carried to 81.6%, and at most 94 of 4,000 mirrors were incomplete. So slowing the writers cost no throughput that one run can show. 8113ae50 has since widened a late mirror's window, and has not run on the fleet.

## The failback

| Run | Volumes | Seconds |
|---|---|---|
| A quarter at b501b836 | 334 | 25 |
| A quarter at 3c58447e | 334 | 73 |
| The whole fleet at 2dd64024 | 1,328 | **96**; 1,001 after 35 s |

Each began under the steady load, as soon as the region was `active`. The whole fleet moved 29 volumes a second at first, where 77829a80 moved 3. Since cfcd9547 a move first waits for its [future mirror's copy](bugs/takeover-after-failback-leaves-region.md).

A quarter at d07cf485, with a build that logged each step, moved 332 volumes in 64 s:

| Step | Share of the volumes' waiting time | Ended after |
|---|---|---|
| Waiting for a share of the next mirrors | 40% | 20 s |
| Catching up an outdated copy, 216 volumes on two nodes | 21% | 32 s |
| Copying a whole volume, 108 volumes on the other two nodes | 37% | 63 s |
| The comparison | 2% | |

The tail is therefore whole copies, for volumes whose former mirror no longer had one. A loaded node takes about 50 MB/s of them. For the first 9 s, the first two nodes used the whole share, and the other two copied nothing. On the whole fleet, a machine with over half of its time stolen took 3 GB in 70 s.

My first guess was that the comparisons queue, since an owner runs one batch at a time. They took 2% of the time.

| Option | Result |
|---|---|
| **Each node gets an equal part of the share** | Chosen. All nodes copy from the start. In the model, two stalled nodes delayed 65 volumes of the other two, and now delay none. It cannot shorten the slowest node's own copies |
| A volume without an outdated copy moves at once | Not built. It would meet the 60 s, but reopens that bug: the new owner's crash would stop the volume for `node_timeout`. A volume that waits for its move is served |
| A larger part of each commit for these copies | Not built. It takes that part from clients' writes, for a move that is not urgent |

## What stands in the way

| Target | Result | What stands in the way |
|---|---|---|
| A node within 6 s | 5.5 and 8.8 s | The fetch of a mirror that is short of CPU time |
| The same during an outage | 5.2 s with a mirror's copy | Two regions of the documented size cannot hold three copies |
| A region within 15 s | 14.5 s | |
| A failback within 60 s | 96 s | Whole copies for the next mirrors, on the slowest node |

The prefill alone evicted 148 mirrors' copies on the whole fleet. All but two had returned when the load began.

## The cost on one machine
Three alternating runs of `scripts/benchmark mix` on 32 cores, on tmpfs. 374a6802 has the fixes for copies, recovery and the loss window. The machine had up to 8% of its time stolen, and no difference exceeds the spread.

| | 77829a80 | 374a6802 |
|---|---|---|
| Commit p50 at 100,000 blocks/s, ms | 2.7, 2.9, 2.8 | 2.9, 3.3, 2.1 |
| Commit p99 then, ms | 354, 334, 319 | 305, 283, 420 |
| Saturated, thousands of blocks/s | 171, 148, 178 | 184, 169, 209 |
| Server CPU a block then, µs | 95, 108, 94 | 93, 93, 81 |
