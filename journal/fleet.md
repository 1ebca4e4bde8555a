# The fleet on separate machines

fleet-two-copies.md has the final figures, the machines and the method. This file has every run in order, and what each one broke.
`epochvol check` found no violation in any run; runs 10 and 15 were not checked. Each configuration ran once, so a comparison
below is one run against one run, on machines whose speed varies by a factor of 2.

## Runs
| # | Nodes, volumes, blocks/s | Event | Result |
|---|---|---|---|
| 1 | 9, 4,000, 20,000 | None; the first run on separate machines | Commit 6.1 / 23 ms (p50 / p99), 405 µs of CPU a block |
| 2 | 9, 4,000, 30,000 | Four power losses | Nothing lost. Lag reached 3.7 s after all regions restarted. |
| 3 | 9, 4,000, 20,000 and a burst | Loss of the leader's region; return | Last volume 12.4 s. Lag stayed at 3.9 s for 9 s. The return raised commit p99 from 27 to 745 ms. |
| 4 | 9, 4,000, 20,000 | Partition; clock steps of +4, -12, +15 and -7 s | No violation. `bench` reported 23 server cores instead of 8. |
| 5, 6 | 300, 4,000 and 40,000, up to 10,000 | None | The steady figures |
| 7 | 300, 40,000, 10,000 | Loss of the region with all volumes | **Last volume 73 s. The region was still `failed` 150 s after its return.** |
| 8 | The same | The same, and failback | Last volume 18.6 s, `active` 55 s after the return. Failback moved about 80 volumes a second with pauses of 5 s, and **`bench` failed** because it was still running 2 minutes after the load ended. |
| 9 | The same | The same, without failback | Last volume 17.4 s, `active` 17 s after the return |
| 10 | 12 of 4 cores, and 24 of 2; 1,000, 35,000 | None | Commit 10 / 67 ms and 10 / 53 ms. A mistake in the driver left the histories unchecked. |
| 11 | The same, 75,000 | BBR inside the regions | 21 / 135 ms and 24 / 1,417 ms; 147 and 177 µs a block |
| 12 | The same | CUBIC inside the regions, no slow start after idle | 22 / 108 ms and 22 / 217 ms. Kept, with 4 cores. |
| 13 | 48, 4,000, 300,000 | Burst to 900,000 for 60 s | 805,000 carried, lag 2.8 s. Commit p99 130 ms outside the burst. |
| 14 | The same | Loss of the leader's region in a burst; return; failback | **Last volume 22.3 s. Lag 9.4 s, with 140 breaches on three nodes.** |
| 15 | The same | The 30-minute run | **Stopped after 150 s: the lag was 1 to 3 s.** No history was completed. |
| 16 | The same | 30 minutes, on the data of run 15 | 301,600 carried; commit 12 / 84 ms; lag p99 1.75 s. An episode at 1,600 to 1,670 s stalled volumes for up to 10.7 s; the sampler kept no figures by node, so its cause is unknown. One machine had 40% of its busy time stolen since boot. |
| 17 | The same | Run 14 again, ended 35 s sooner | Last volume 13.3 s. **Lag 5.4 s, 14 breaches. The region never became `active`: one node was full.** |
| 18 | The same | Partition with clock steps, started by mistake in that state | No violation. **305 writes got ENOSPC, so `bench` failed**; last volume 27 s, after the heal. |
| 19 | 48, 4,000 in one region, 150,000 and a burst | Loss of that region | Last volume 14.2 s, lag 2.7 s |
| 20 | 24, 2,000, 150,000 | None | Commit 12 / 64 ms |
| 21, 22 | 6, 600, 10,000 and a burst | MTU 1,500; 0.1% and 1% loss | Lag at most 0.63 s |

## What broke
### The coordinator's cache never caught up (run 7)
The watch handed the coordinator one revision and waited until its loop had applied it. 300 nodes commit 300 revisions a second, and in the
failover a turn of the loop took hundreds of milliseconds. The cache fell 30 s behind, every committed promotion "did not arrive within 3s" and
was tried again, and that kept the loop full. The quorum itself committed in 65 ms throughout. The watch now merges the pending revisions.

Three things filled the loop, and were fixed with it, so their gains are not separated (73 s to 18.6 s together):
- A listing checked all 300 nodes once for each name: 2 s of CPU in 6 s.
- Each batch of 1,000 recoveries called all 200 nodes. Forty batches opened up to 8,000 connections: 4 s of TLS handshakes in 6 s. Batches are now sorted by owner.
- Each registration made every node report all its groups 20 times a second.

### Clients starved the coordinator (runs 3 and 8)
Clients poll fastest in a failover. With 4,000 volumes, status calls took 38% of the controller's CPU time; they now share a summary whose
age may be 25 µs for each group. With 40,000, listings took half of the loop even without the check of nodes. Large listings now take turns,
which cut the region's return from 55 to 17 s. A failback of 40,000 volumes was not timed again.

### Each owner used one of its two partners (seen in run 14)
`ss` showed 3.9 GB on one mirror session and none on the other. With equal nodes, the least loaded partner was always the first. Placement
now counts an owner's own replicas twice. Commit p99 at 300,000 blocks/s fell from about 130 ms to about 70 in the first minute.

### One fetch held 1,000 promotions (run 14)
Some standbys had lagged in the burst, so the witnesses had more. Their fetch over saturated links took 8.2 s, and the whole batch waited. Groups are now committed by fetching node.

### The credit was a standing queue (runs 13 and 14)
On a link that stays saturated, acknowledging ahead of the wire gains nothing, and the lag was 2 to 2.8 s throughout the burst. When the
standby was then lost, that backlog had to cross the witness's saturated link, which also inherited the lost link's rate. After one second of saturation the
credit is now 100 ms instead of 500, and such a link inherits nothing. A second rise to 7.7 s, 30 s after the fault, had no such cause; the stripes below may explain it.

### Stripes made a lossy path slower (run 15)
One node of 48 had all the lag. Its session to one peer carried about 7 MB/s on 16 connections, with about 4 to 11% retransmitted segments and timeouts of up to
900 ms. Any backlog of 10 ms, so any 1 MiB write, woke every stripe. A stripe with two segments in flight repairs a loss only by a timeout, and the session
delivers in order, so all stripes waited for the unluckiest. The emulated WAN had not shown this. A further stripe now needs 1 MiB of queue or 50 ms of its age.
On the same machines the worst lag fell from about 1.6 s to 0.2 s at the median (with the smaller credit, which applies only to a saturated link). On the emulated
WAN, 8 stripes at 0.5% loss carried 245 and 279 MB/s against 280 and 274 before. With 32 the runs overlap (234 to 634 against 248 to 611, on an overloaded machine).

### A full node after a return (runs 17 and 18)
One returning node had 506 replicas where another had 168, and 6.4 GB of live data. From the code, the first node that is up becomes the witness of every
group whose partners are still starting. For 5 s after a return only partners are now chosen. That has a unit test, and was not run on the fleet.
Whether those roles or hot volumes filled the node was not established; runs 16 and 17 used different working sets, which added up.

placement.md has the rebalancing that followed.

### Smaller
- A returning standby set the pace with a rate estimate of zero (run 3). It now starts from the witness's.
- `bench` took a step of a node's wall clock for a restart (run 4). It now looks at the counters.

## Wrong guesses
- That smaller machines would do better, since each has its own tunnel. Twice the nodes cost 20% more CPU a block, and a hot volume fills a small node sooner.
- That BBR's pacing was the commit's tail. CUBIC gained 20%; the unused partner was worth twice that.
- That the quorum would be the limit at 40,000 volumes. It took 40,000 transactions in about 3 s. The limit was the one loop that reads it.

## Power loss, twice
Run 2 (nine nodes, 4,000 volumes, 30,000 blocks/s) lost none of 911,435 acknowledged writes, but preceded the poller, AIO and the store's new garbage collection.
It was repeated at commit 5aa36eb on six nodes, with a region loss added: 670,376 operations, 413 failovers, all from that region loss, and no violation.

## Runs with figures by node
From here on each node's metrics, stolen time and TCP counters were sampled every second, and a bare TCP probe ran beside the load.
Runs 24 to 26, 28 and 29 were not checked; the others were, without a violation. Runs 34 and 35 included a rule that was dropped afterwards (admission.md: an overdue batch removes the reserve).

| # | Nodes, blocks/s | Event | Result |
|---|---|---|---|
| 23 | 12, 75,000 and a burst, at 7b6deaa | Loss of a region; return | Lag 4.6 s. Sessions stalled for up to 3 s. Commit p99 191 ms in the backfill. |
| 24, 25, 26 | 12, 225,000, with the first budget | At most 32, 6 and 3 stripes | 196,000, 218,000 and 214,000 carried; median of the worst lag 2.1, 0.96 and 1.4 s |
| 27 | As 23, with the budget and the limit on stripes; then again at 75,000 with the idle witness | The same | Lag 2.8 s. Commit p99 115 ms before the return, and 89 in the backfill. |
| 28, 29 | 12, 75,000 | Mirror sent before the commit; higher priority | No gain. In 28 the driver overlapped consecutive runs on the same volumes, so five of six reported each other's data as wrong reads. |
| 30 | 48, 300,000 | None | Commit p99 959 ms: three machines had 36 to 51% of their time stolen, and were replaced. Three nodes carried 2.2 times the mean. |
| 31 | 48, 300,000 and a burst | Loss of the leader's region; return; failback | **Longest outage 16.9 s**; lag 3.6 s, no breach |
| 32, 33 | 48, 300,000 | Burst; partition with clock steps | 807,000 carried, lag 2.9 s; last volume 11.8 s |
| 34 | 48, all volumes in one region, 150,000 and a burst | Loss of that region | Last volume 15.0 s |
| 35 | 300, 40,000 volumes, 10,000 | Loss of the region; return; failback | Longest outage 16.8 s. **The failback had moved 18,218 volumes when the run ended after 250 s.** |
| 36 | 12 and 24 | None, and a burst | The first attempt was void: the generators started up to 66 s apart. |
| 37 | 48, 300,000, at 4419b40 | 30 minutes; then 20 s each at 450,000 and 600,000 | 301,300 carried; **commit 21 / 413 ms; lag p99 1.56 s**. Both higher rates were carried. |
| 38 | The same, and a burst | Loss of the leader's region | Last volume 13.5 s. **Lag 6.8 s, with 48 breaches on one node.** |
| 39 | The same, on new machines, at 7e59c38 | Loss of a region that did not hold the leader | Longest outage 16.9 s. **Lag 6.1 s, with 16 breaches on two nodes.** 3,869 writes lost, the oldest 0.7 s. |

### Stripes again (runs 23 to 26)
Under overload the tunnels drop up to 12% of the segments of some pairs. A full window in the session's queue woke up to 32 stripes, each with two or three segments in flight,
so each loss took a timeout, with backoff, and stalled the whole session. Six stripes carried 11% more than 32 at half the lag. A fixed limit would miss 400 MB/s on a lossy link,
so beyond four stripes each needs 16 MiB/s of the session's rate. Compression now starts when those are busy, instead of when all 32 are.
Sending a stalled chunk again on another stripe was not built: the receiver reads chunks into the message's final memory, so the duplicate would race with its delivery.

### The return doubled the log (runs 23 and 27)
I expected the backfill to be the cost of a return, and planned to pace it. It was 84 MB/s of the 290 that the return added. The rest was the live log, sent to the
returning standby and to the witness until each backfill ended. The witness gains nothing from that: its range already joins the standby's two. It now stops once the ranges chain.
WAN traffic in the backfill fell from 610 to 405 MB/s, against 320 without one.

### The commit's tail
The probe does what a commit does, with no disk and no protocol: 4 KiB to a node, on to a second node and back, then a second round trip. On 12 nodes at 75,000 blocks/s:

| ms | p50 | p99 |
|---|---|---|
| Probe, one round trip | 3.2 | 20 |
| Probe, as a commit | 10.7 | 51 |
| Commit | 16.7 | 80 |
| Group commit of the store, which a write also waits for once | 1.7 | 13 |
| Round trip of a batch to the mirror | 5.3 | 32 |
| The generator's scheduling delay | | 1.3 |

So about two thirds are the tunnels, whose own threads take more than a core of each node, and stolen time. These did not remove the other third:
- Sending to the mirror at once, instead of when the next group commit starts. In three alternating pairs the commit's p99 was 2.03, 1.69 and 1.65 times the probe's, against 2.25, 1.65 and 1.90.
- Running the node above the tunnel's priority, in alternating periods of 10 s: 95 to 137 ms against 73 to 99.
- Looking for a volume's own large writes. Volumes with only 4 KiB commits had the same p99 as the mix beside them (118 and 103 ms).

Go's collector paused for 0.5 to 4 ms, about once a second. The store's garbage collection did not show: p99 was the same before it started.
The mirror's window fell from 64 MiB to 4 MiB plus 20 ms of its rate, so that groups take turns on an overloaded LAN too; its round trip's p99 in overload fell from 1.0 to 3.5 s to under 0.5 s.

### Episodes follow stolen time
Each episode of lag at normal load that was looked into had one end on a machine with 20 to 60% of its time stolen. Such a machine's tunnel drops segments, its disk commits take 10 to 40 ms,
and its links carry 5 to 15 MB/s. Nothing moves volumes off a slow node.

### Busy volumes shared nodes (run 30)
Each generator creates its busiest volumes first, in batches of equal size, and placement broke ties in a fixed order. Ties now go by the group's ID. The busiest node fell from 13,600 to 9,600 blocks/s, at a mean of 6,000.

### The fetch decides the last volume (runs 31 and 34)
In a burst about 100 groups have a stalled standby at any time, so their witnesses are ahead. 96 to 98% of the volumes were promoted by 11.1 s. The others fetched for 2.2 to 3.4 s on a new session over saturated links,
and their clients needed 2 s more to connect and commit behind their own backlog. Fetching during the 10 s of `region_timeout` would hide that. [recovery-time.md](recovery-time.md) has that change.

### A stalled session outlasted the window (run 38)
19 s after the fault, one session to a witness stopped with 8.8 MB exposed, at a rate of 16 MB/s, so the budget had held. Its figures did not change for 5 s, until `logSessionTimeout` closed it.
The receiver's store was not throttled and kept committing. One stripe in retransmission backoff is the likely cause, but no socket state was sampled in that run.
The timeout equals the loss window, so with the standby's region down any such stall is a breach.

A session is now reopened after 1.2 s plus two round trips without a confirmation, if its peer still grants leases and some group's lag has reached 1.2 s. A new session sends the whole
window again, so two cases are excluded: a stall that the other follower covers, and a new session that has not confirmed anything yet, which keeps the 5 s.
`TestStalledSessionIsReopenedWithinLossWindow` fails without it. The cause of run 38 is inferred.

**That did not end the breaches** (run 39). The lag rose twice, to 5.0 s at 7 s after the fault and to 6.1 s at 26 s, each time by 0.5 to 1 s a second, and then fell at once. Both nodes sent across the 80 ms link.
A rise slower than time means that the session still confirmed something, so it was slow and not stopped. Neither sockets nor stolen time were sampled, and no slow machine had been replaced.
stalled-stripes.md has the reproduction and the repair: the reopening was itself one of the causes.

## Runs with resent chunks and the prefetch
stalled-stripes.md and recovery-time.md have the changes. No slow machine was replaced. Every run that counts was checked, without a violation.

| # | Nodes, blocks/s | Event | Result |
|---|---|---|---|
| 40 | 48, 300,000 and a burst, at a09f35c | Loss of the leader's region; return; failback | Longest outage 13.6 s. Lag 2.5 s in the surviving regions. |
| 41, 42 | 48 | Burst; 600,000 for 60 s | 808,000 carried, lag 1.7 s. The second was carried, but its generators started up to 22 s apart, so run 47 repeated it. |
| 43 | 48, 300,000 | Partition with clock steps | Last volume 11.2 s |
| 44 | 48, all volumes in one region, 300,000 and a burst | Loss of that region | Last volume 13.1 s. The driver saved the controllers' logs too early. Busy volumes had waited up to 10 s before the fault, so the longest outage was 23 s. |
| 45 | 300, 40,000 volumes | Loss; return; failback | **Two of 24 generators did not start.** 37,079 volumes had moved back when the run ended. |
| 46 | 48, 300,000, at 4044d62 | 30 minutes | 301,600 carried; commit 16 / 158 ms, against 11 / 148 on bare TCP; **lag p99 1.36 s** |
| 47 | The same, 600,000 for 90 s | None | 588,000 carried |
| 48 | The same, 300,000 and a burst | Loss of a region without the leader | Last volume 12.3 s, lag 2.3 s |
| 49 | As 44, at cb72c06 | The same | Last volume 13.7 s; longest outage 17.2 s. One machine was lost by its host before this run and the next. |
| 50 | 294, 40,000 volumes | Loss of the region | Last volume 17.3 s |
| 51 | 12 and 24 | None, and three times the rate | Only the first of four measurements counts: the driver started the second cluster over the first. |
| 52, 53 | 6, MTU 1,500, at ac677ae | 0.1% and 1% loss | Lag at most 0.57 s |
| 54 | The same, one region down, saturated | The link falls to a third, a quarter and a sixth | Lag 2.7, **5.1 and 7.0 s** |

### Generators starved each other (run 45)
Each generator began by listing all 40,000 volumes, and large listings take turns with the polls of the generators that already run. One timed out, and another was still starting at the fault.
A generator now lists its own names, and all 24 started in run 50, within 19 s.

### The documented limit was too generous (run 54)
The guarantees said that the window holds until a saturated link falls to a sixth. That came from the emulated WAN, where the lag at saturation is 0.7 s. On a link that drops it is 1.1 s, so the limit is a third.
A smaller budget would raise it, and would cost throughput on such a link. That was not tried. The earlier version was not run this way.

### Unexplained
In run 44 the quorum committed about 200 transactions a second before the fault, against about 60 in a balanced fleet. The number of proposals was the same.
