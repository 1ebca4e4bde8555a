# Where a recovery's time goes on the fleet

## Questions, written before the runs
1. Four volumes reported a lag of 5.3 s after a takeover in the [fleet's burst](fleet-time.md#faults-in-the-burst-1). Did their writes stay in one region that long?
2. When have half, 90% and the last of the volumes passed each step of a node's and a region's recovery in a burst, and why are the last ones last?
3. How long do a second node's loss during the outage and the failback take under load?
4. Added after the whole fleet's run: which step do the last volumes of a failback wait for? A quarter with a build that logs each step answers it.
5. What does the release carry at full size, and how long do its recoveries and its failback take, after the later changes to takeovers, tails and next mirrors? Only the whole fleet gives the figures of docs/reference/performance.md.

One machine cannot answer them. They need nodes whose own cores and disks are saturated while the controllers' and the clients' are not. A quarter of the fleet has the same load for each node, so it answers them first. The whole fleet then adds the controller's work for 1,333 volumes at once.

## Method
The machines and load are those of [docs/reference/performance.md](../docs/reference/performance.md#separate-machines), with the defaults and stores at the documented size. A quarter has 12 nodes and 1,000 volumes. Each fault falls into a burst of three times the load. A killed node restarts after 12 to 20 s, and the region is cut off and killed with the active controller.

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

## The release: the whole fleet at c1147f94

One set of machines ran the burst, and then the faults. `check` found no violation in either run. [docs/reference/performance.md](../docs/reference/performance.md#separate-machines) has the clients' figures.

| Fault | Volumes | Detected | Sealed | Fetched | Committed | Writable |
|---|---|---|---|---|---|---|
| First node | 104 | 3.2 / 3.2 / 3.3 | 4.2 / 4.2 / 4.2 | 4.3 / 4.4 / 4.4 | 4.6 / 4.8 / 5.3 | 4.6 / 5.3 |
| Another, 30 s later | 53 | 3.3 / 3.3 / 3.3 | 3.9 / 3.9 / 3.9 | 4.0 / 4.1 / 4.1 | 4.4 / 4.7 / 5.1 | 4.4 / 5.1 |
| A region | 1,328 | 10.1 / 10.2 / 10.2 | 10.4 / 10.5 / 10.5 | 10.4 / 10.5 / 11.3 | 11.2 / 11.3 / 12.1 | 11.2 / 12.1 |
| A node during the outage | 106, of which 38 had a mirror's copy | 3.7 / 3.7 / 3.7 | 3.9 / 4.1 / 4.2 | 4.2 / 5.2 / 5.5 | 4.8 / 5.7 / 5.8 | 23.5 / **23.8** |

The clients counted 7 and 7 unwritable volumes in the sixth and seventh second after the two nodes' losses, and 14 in the fifteenth after the region's. Handovers keep that count between 0 and about 60. No healthy node was called down. Two nodes were `disk_slow` for 5 and 8 s between the prefill and the first load, with probes of 6 to 8 ms.

The earlier 8.8 s did not recur. No change is known to have fixed it, so it stays open, and `TestOverloadedMirrorTakesOverInTime` shows it with slower commits.

The failback took 89 s, with 1,265 of 1,328 volumes after 60 s. The equal shares thus shortened its tail, from over 150 volumes after 60 s to 63, on other machines. They did not meet the target.

The bursts were carried to 73.8% and 77.3%, against 77 to 82% on earlier sets of machines. One run on each set cannot show whether the fixes since then cost throughput. On one machine they [did not](#the-cost-on-one-machine).

The mean of the first 90% of the storage machines.

| Seconds | Half / 90% / last done, s | Blocks/s | Groups | Fill, % | CPU, %: node; other; stolen; idle | Node µs a block | Sent, MB/s | Disk: busy, %; requests/s | Store's commit; mirror, ms | Waiting writes | They wait for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 80 | 80 / 80 / 82 | 6340 | 84 | 70 | 27; 35; 7; 31 | 172 | 89 | 44; 5914 | 2.3; 7.5 | 40 | mirror 42%, disk_commit 15%, remote_confirmation 12%, loss_window 10%, commit_queue 7%, event_loop 4% |
| 80 to 140 | 74 / 103 / 121 | 13927 | 79 | 69 | 36; 36; 11; 18 | 103 | 193 | 55; 13036 | 8.9; 82.7 | 1312 | loss_window 37%, mirror 20%, admission 19%, standby_pace 13%, event_loop 3%, mirror_window 2% |
| 140 to 150 | 8 / 9 / 10 | 8484 | 86 | 69 | 32; 35; 9; 24 | 150 | 134 | 50; 11021 | 3.9; 21.3 | 314 | mirror 31%, loss_window 22%, admission 21%, standby_pace 7%, event_loop 6%, disk_commit 4% |

The last machines of the burst.

| Seconds | Node | Done, s | Blocks/s | Groups | Fill, % | CPU, %: node; other; stolen; idle | Node µs a block | Sent, MB/s | Disk: busy, %; requests/s | Store's commit; mirror, ms | Waiting writes | They wait for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80 to 140 | north-1 (hot volume) | 121 | 18539 | 121 | 71 | 39; 38; 5; 18 | 83 | 204 | 51; 13710 | 14.7; 109.9 | 2472 | loss_window 42%, admission 25%, standby_pace 14%, mirror 11%, mirror_window 2%, event_loop 2% |
| 80 to 140 | west-16 | 119 | 15652 | 142 | 73 | 38; 36; 6; 20 | 97 | 180 | 68; 13490 | 30.1; 103.3 | 3688 | admission 46%, loss_window 19%, commit_room 13%, mirror 8%, standby_pace 7%, store_space 3% |
| 80 to 140 | west-4 | 117 | 17617 | 147 | 72 | 39; 37; 7; 17 | 88 | 198 | 50; 14016 | 18.6; 128.8 | 3814 | admission 63%, loss_window 15%, standby_pace 9%, mirror 9%, event_loop 3%, mirror_window 1% |
| 80 to 140 | north-12 (hot volume) | 114 | 18268 | 102 | 69 | 39; 38; 7; 16 | 84 | 219 | 49; 13462 | 14.4; 109.0 | 1852 | loss_window 43%, standby_pace 18%, admission 17%, mirror 14%, event_loop 4%, mirror_window 1% |
| 80 to 140 | north-7 (hot volume) | 103 | 19253 | 95 | 67 | 39; 37; 8; 15 | 81 | 162 | 53; 12868 | 8.7; 87.7 | 1407 | loss_window 48%, mirror 23%, standby_pace 14%, admission 8%, event_loop 3%, follower_space 1% |

## What stands in the way

| Target | Result | What stands in the way |
|---|---|---|
| A node within 6 s | 5.1 and 5.3 s; once 8.8 s | The fetch of a mirror that is short of CPU time |
| The same during an outage | 5.8 s with a mirror's copy | Two regions of the documented size cannot hold three copies |
| A region within 15 s | 12.1 s | |
| A failback within 60 s | 89 s | Whole copies for the next mirrors, as the quarter showed |

The prefill alone evicted 148 mirrors' copies at 2dd64024. All but two had returned when the load began.

## The cost on one machine
Three alternating runs of `scripts/benchmark mix` on 32 cores, on tmpfs. 374a6802 has the fixes for copies, recovery and the loss window. The machine had up to 8% of its time stolen, and no difference exceeds the spread.

| | 77829a80 | 374a6802 |
|---|---|---|
| Commit p50 at 100,000 blocks/s, ms | 2.7, 2.9, 2.8 | 2.9, 3.3, 2.1 |
| Commit p99 then, ms | 354, 334, 319 | 305, 283, 420 |
| Saturated, thousands of blocks/s | 171, 148, 178 | 184, 169, 209 |
| Server CPU a block then, µs | 95, 108, 94 | 93, 93, 81 |

Three more alternating runs compared 749ae683, which has most of the later fixes. Two of its runs at 100,000 blocks/s had 16 to 19% of their time stolen, and the others at most 7%.

| | 77829a80 | 749ae683 |
|---|---|---|
| Commit p50 at 100,000 blocks/s, ms | 2.2, 2.1, 2.0 | 2.0, 7.7, 5.2 |
| Commit p99 then, ms | 328, 336, 342 | 272, 365, 463 |
| Saturated, thousands of blocks/s | 186, 181, 200 | 217, 202, 189 |
| Server CPU a block then, µs | 90, 85, 82 | 78, 76, 79 |

The same comparison at e32d651e, which also changes the admission of bursts, had up to 10% stolen:

| | 77829a80 | e32d651e |
|---|---|---|
| Commit p50 at 100,000 blocks/s, ms | 2.0, 2.1, 2.1 | 2.4, 1.9, 2.3 |
| Commit p99 then, ms | 391, 344, 330 | 336, 358, 299 |
| Writes that wait for another region then, % | 4.1, 4.2, 3.8 | 4.4, 4.9, 4.1 |
| Server CPU a block then, µs | 104, 106, 102 | 103, 94, 106 |
| Saturated, thousands of blocks/s | 189, 196, 209 | 186, 212, 209 |
| Server CPU a block then, µs | 84, 82, 82 | 79, 78, 77 |
