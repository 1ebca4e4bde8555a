# The fleet's burst with three copies

## Question 1, written before the run
A quarter fleet of 91abe14 carried 74 to 85% of its burst with stores that were at most 42% full, and 57% under the [real-size condition](fleet-real-size.md). A node used one or two of its four cores, and a store's commit took 1.7 to 3.1 ms on a disk that needs 0.5 when idle. One machine cannot show why: its nodes share one disk and have no network between them.

What limits a 4-core node in the burst: the machine's network, its disk, the collector or the engine? The smallest cluster with the fleet's load for each node, a choice of partners and a hot volume is a quarter: 12 nodes. Bare TCP and raw syncs are measured alone and beside the load.

## Question 2, written before the run
The first run was limited by the machines' CPU, and its writers also waited for the budget and the collector. Since then a commit, a read and an index merge cost less, and `guaranteed_bandwidth` exists. Does a quarter now carry its burst, and does compression of the WAN traffic help where the network costs CPU for each byte? Do two remote followers and the new mirrors hold through the loss of a region in a burst, a further node's loss and the failback, with real steal and real links? One machine has neither.

## Conditions
12 storage machines and 6 clients with 4 shared virtual cores each, and 3 controllers. Round trips of 40, 60 and 80 ms with 0.1% loss, MTU 60,000, TLS. `scripts/fleet` with 1,000 volumes, 75,000 blocks/s and `capacity` 12 GiB; the stores were 64 to 74% full. Each column is one run on different machines, so the difference between them shows nothing about the code.

| | a428ca71, defaults | ce141865, `guaranteed_bandwidth` 13MB, `--compression always` |
|---|---|---|
| Steady, blocks/s | 72,600 | 73,600 |
| Commit p50; p99 of the median second, ms | 26; 143 | 47; 221 |
| Three round trips of bare TCP, p50; p99, ms | 11; 125 | 18; 123 |
| Raw sync, p50; p99, ms | 0.7; 13 | 0.8; 21 |
| Steal in a second, p50; p99 | 11%; 50% | 14%; 64% |
| **Burst of 225,000, carried** | **140,000 for 50 s** | **136,000 for 60 s** |
| Worst lag, s | 1.06 | 1.44 |
| Worst backlog of a volume, s | 38 | 53 |
| Longest stall, s | 7.9 | 16.6 |
| Server CPU a block over the run; WAN bytes | 165 µs; 4,860 | 150 µs; 2,760 |

No request failed, and `check` found no violation. The volume with 50 times the mean did not carry even its steady rate: 32 requests in flight at this latency are too few.

## What limits the burst
The machines were 17 to 18% idle in the burst, with a load average of 6 to 8. In the first run a node used 1.6 cores at about 120 µs a block, and the network's user-space tunnel 1.2 to 1.3.

Bare TCP alone, at full speed on the load's paths, moved about 137,000 blocks/s into and out of a machine, which was then 70% busy. The burst needs about 108,000. By calculation the network therefore takes 2.2 of the 4 cores, and leaves under 100 µs for a block before any steal. The network's CPU is the largest cost, but its bandwidth is not the limit.

A store's commit took 4 ms in the steady load and 11 to 18 ms in the burst, beside a raw sync of about 1 ms. Most slow requests named the stage `loss_window`, at a lag far below 5 s. Followers that wait for their collector confirm late, which may explain that; it was not shown.

Wrong guess: that compression would free the tunnel's cores. It removed 43% of the WAN's bytes for 5% of the node's CPU, and no gain was visible.

In both runs, nodes with 20 to 60% steal were declared slow. In the second, three nodes had lost most or all of their volumes by the burst's end, and their peers carried a third to twice as many. That removal of capacity under load was not examined.

## Faults, at ce141865
One run of 270 s on the second cluster. East was cut off and killed in a burst. A node of west was killed 70 s later, for 20 s. East returned after 117 s.

| | Result |
|---|---|
| East is `failed`; its last volume is writable, by the incident | After 10.5 s; 11.0 s |
| The killed node's last volume is writable, by the incident | After 4.7 s |
| Longest outage of a volume, from its last reply | **25.8 s** |
| Acknowledged writes lost; the oldest | 344; 0.09 s before the fault |
| Worst lag | 1.36 s |
| Carried after the burst, of 74,100 blocks/s | 64,000 to 73,000, with backlogs of up to 105 s |
| East is `active`, from its return | After 129 s |
| Failback of 333 volumes, after the load had ended | About 25 s |

No generator's request failed, and `check` found no violation. The fio jobs of the four attached volumes of east failed, as a lossy failover requires.

The stores were too full for three copies in two regions. Two minutes after the return, 33 volumes still had one full copy, and 3 were `exposed`. `status` estimated 11 hours for a backfill that the region's activation outran within seconds.

The logs of that run showed three bugs, each reproduced in the simulation. The run was not repeated.

| Observation | Cause |
|---|---|
| The long outages | They followed the node's kill, not the region's loss. 57 groups without a complete mirror waited about 22 s for that node, and [its incident omitted them](bugs/incident-omits-waiting-volumes.md) |
| Volumes with one full copy | Their standbys were among the 83 still pending, and they had no complete mirror. Nodes dropped 165 mirror copies from the minute of the return on, and [took even a second copy for a third](bugs/mirror-evicted-for-a-returned-standby.md) |
| The estimate | It [counted the wait in the queue](bugs/backfill-estimate-counts-the-queue.md) |

Two observations remain unexplained: the 3 to 9 `exposed` volumes during the resynchronization, and a stall of 34.9 s on a synchronous volume of west. The status named no volume, and the stall has no time.

## Question 3, written before the run
A commit of up to 64 KiB now has one round of syncs. Does every acknowledged write survive when a node, a region and all machines lose power, on disks that drop unsynced writes? One machine cannot cut the power of one process. Six small nodes answer it.

One run at b4f2a6f3, with 100 volumes at 600 blocks/s on nodes of one core. Power was cut for 2 s on one node, on a region, and twice on all nodes and controllers. No acknowledged write was lost, every volume kept its generation, and `check` found no violation. The longest outage was 7.3 s, and the lag reached 6.2 s. These disks keep direct writes and tear no block, so the run says little about a torn commit; the store's own tests cover that.

## Question 4, written before the run
Both quarter runs were short of CPU, of which the network's tunnel took the largest part. That can hide a limit of the product: most slow requests waited for the loss window, and followers waited for their collector. Does a quarter carry its burst when the tunnel has cores of its own, and does a node then need more than 4 cores? If not, which stage limits it? The same 12 nodes with 8 cores each answer that before a whole fleet is borrowed.

Two runs at 54ff5ce4 on one cluster, which differ in `guaranteed_bandwidth`:

| | 13MB | 200MB |
|---|---|---|
| Burst of 225,000, carried for 60 s | 182,000 | 173,000 |
| Steal in a second of the burst, p50; p99 | 16%; 54% | 21%; 60% |
| Idle, p50 | 34% | 30% |
| Cores of a node | 1.7 to 2.1 | 1.2 to 2.4 |
| Worst lag; longest stall, s | 1.04; 3.2 | 1.33; 5.8 |
| Slow requests at the stage `loss_window` | 801 of 956 | 601 of 759 |

Spare cores raised the burst from about 61% to 81%, and no node needed more than 2.4 cores. The rest is not a lack of cores. Nodes without steal, whose commits took 1.5 ms, still made 1,300 writes a second wait for the loss window. The machines with 45 to 60% steal had commits of 10 to 20 ms, and one of them carried half of its share.

Wrong guess: that the guarantee was too small for the burst. Fifteen times as much changed nothing.

## Question 5, written before the run
No code with three copies has run at the full size. Do 48 four-core nodes hold 300,000 blocks/s for 30 minutes under the real-size condition, and how much of the burst do they carry, now that a late follower no longer lowers its link's rate? Are all 4,000 volumes writable within 15 s of a region's loss in a burst, and through a further node's loss and the failback? A quarter cannot answer: a node there has 8 remote partners instead of 32, and the controller a quarter of the groups. One cluster of the specified size runs all of it.

With a guarantee, 98% of the load was carried for 30 minutes, at a lag of at most 3.1 s. Under light load, the last volume was writable 4.3 s after a node's loss and 10.8 s after a region's. A region with all 4,000 volumes, lost in a burst with stores 20% full, needed 22.8 s. The 30 minutes and the burst ran at feefa026, and the faults at 7143f6bf. Later commits change reservations, returning standbys and reference copies.

### The steady load
The fleet carried 298,000 blocks/s at best, and 288,000 in its worst minute.

| Minutes | Highest steal of a node in a minute | Longest backlog of a volume, s |
|---|---|---|
| 0 to 3 | 18 to 28% | 2 to 8 |
| 5 to 16 | 44 to 71% | 64 to 164 |
| 21 to 23 | 14 to 26% | 3 to 5 |

Of 16,031 logged slow requests, 8,253 waited at `loss_window` and 5,992 at `admission`, mostly on nodes with little steal. The controller moved volumes away from overloaded owners 27 times, but moves no standby for that reason. That is the next idea to try. Three nodes were declared slow in 35 minutes, each once, so no node's volumes moved back and forth repeatedly.

The east controller gave up the leadership once, after five unanswered probes. Nodes dropped 219 mirror copies for space at a mean fill of 70%. Neither was examined.

The burst's 60% equals the quarter's with 4 cores. The larger window for late followers therefore shows no gain where the machines are short of CPU: they were 17% idle.

### Faults
The first attempt had no load but fio's, because its start time was too early for the generators. It gave the figures under light load. It also left the east clients' attachments open, so fio did not run on their volumes in the second.

In the second, the controller committed 1,288 of 1,333 promotions 12.8 s after the fault. Most others were synchronous or had to fetch, one for 8.8 s. The second node's incident ended 10 s after its restart, which suggests volumes without another full copy. `status` listed 364 such volumes when east returned.

While east resynchronized, up to 2,328 volumes were `unknown` for several seconds, and up to 1,406 were counted with no full copy, although at most 73 were not writable. No recovery followed. The cause of the late reports was not found.

With all volumes in east, that region carried 271,000 blocks/s before the burst and 326,000 in it. The longest outage at a client was 17.8 s for an asynchronous volume, and 25.4 s for a synchronous one. 32 of the 48 fio jobs failed, as they must after a lossy failover. The region did not return in that run, so `check` could not compare the reports' lists.

Not measured: whether light volumes slow down less than heavy ones on two regions.
