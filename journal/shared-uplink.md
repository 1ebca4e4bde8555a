# Duplicates on a shared uplink

## Problem
The hedge sent a silent or late standby's unconfirmed log to the witness too. If the links to both regions share one bottleneck, each byte then crossed it twice, and the budget has time for only once. [The bug](bugs/shared-uplink-duplicates-tail.md) lost writes that were 5.2 s old on real processes.

The simulation had understated it. Its uplink was one queue, in which a later duplicate never delays an earlier byte, so only further bursts failed. With TCP, the witness's session takes half of the rate at once. With a model of that (`fairUplink`), one busy volume sufficed.

## Method
The links fall from 12 MB/s to 750 KB/s, exactly 1/16, or carry the minimum of 0.5 MB/s. The loads are those of `slowLinkLoads`, and one write of 1,200 KiB. There are four models of the uplink:

| Model | Meaning |
|---|---|
| Queue | One queue for all sessions |
| Equal | Busy sessions get equal shares |
| 3:1 | A session to west, the witness's region, gets three shares |
| Stall | Equal shares, but the sessions to north send nothing for the first 300 ms, as in a retransmission timeout |

## Options
| Option | Result |
|---|---|
| Send the tail from both ends: the standby gets it oldest first, and the witness newest first | Prototyped, and not kept. See below |
| Reset the standby's session at the hedge | Rejected on paper. It cannot recall what a router or a proxy holds, and each false alarm costs a handshake and a slow start |
| Hedge only once the standby's measured rate misses the deadline | Rejected on paper. A silent standby would stall its writers for 0.6 s instead of 0.2. And a standby that needs 4.9 s leaves no time for a crash, although the witness is faster |
| Hedge only while the witness is the faster link | Rejected on paper. A shared uplink with unequal shares looks the same |
| Send a probe, and more only if that makes no write late or the standby is late | Chosen. It changes only the owner, and no message |

The worst lag in seconds without a fault of the owner, over three seeds. Each cell has Queue, Equal, 3:1 and Stall.

| Load | 0.5.0 | Both ends | Chosen |
|---|---|---|---|
| One volume | 3.4, **6.2**, 4.5, **6.9** | 3.4, 3.7, 3.7, 3.8 | 3.4, 3.6, 3.6, 3.8 |
| Four volumes | 3.8, **6.4**, 4.7, **6.8** | 3.5, 4.9, 4.2, **5.1** | 3.5, 3.7, 3.7, 3.8 |
| Forty volumes | 5.0, **6.3**, **5.1**, **8.2** | 3.8, **6.3**, **5.1**, **7.7** | 3.8, 4.0, 4.0, 4.4 |
| Burst beside a steady volume | **7.3**, **8.4**, **7.0**, **8.6** | **7.3**, **8.2**, **6.3**, **8.6** | 3.7, 3.9, 3.9, 4.1 |
| Bursts beside a busy volume | **7.7**, **10.0**, **8.1**, **10.0** | **6.3**, **6.9**, **5.5**, **6.8** | 4.2, 4.2, 4.2, 4.3 |
| Four volumes on two links | 3.7, 3.5, **5.5**, 3.4 | 3.7, 3.5, 4.3, 3.4 | 3.7, 3.5, 4.6, 3.4 |
| Forty volumes on two links | 4.2, 5.0, **5.0**, **5.2** | 3.9, 4.9, 4.9, **5.2** | 4.0, 4.3, 4.9, 4.5 |
| Minimum budget | 4.0, 4.3, 2.6, 3.6 | 2.4, 2.8, 2.3, 2.8 | 3.5, 3.7, 2.9, 3.8 |
| One large write | 2.9, 4.8, 3.4, 4.8 | 2.9, 4.8, 3.4, 4.8 | 3.5, 3.5, 3.5, 3.6 |
| **Runs above 5 s, of 108** | **37** | **20** | **0** |

### Why not both ends
The design needs no estimate, which is its attraction. The prototype, the commit "Prototype a tail that is sent from both ends", measures its best case for each group: the witness keeps the descending records in memory, and a write counts as delivered as soon as either follower has it and its predecessors. No recovery uses those records. Early replies stop until the ranges meet.

- It holds for one busy volume.
- A record is the unit, so both followers get the whole of one large write.
- Reversing each group does not reverse the link. With forty volumes of two records each, both links carry nearly the same order. The witness would need the exact reverse of the standby's order, across groups, links and owner nodes. That was not built.
- The bursts still failed. That was not traced.

The rest would have changed the protocol. The owner cannot recall the bytes behind the meeting point, so it learns of the meeting late, and would count false breaches. After the region's loss, the two followers must join their ranges before the fork is chosen. A witness that stored the upper range at a seal would confirm its end to the next owner, across a gap that nobody has confirmed. And the old rules would have stayed, for followers of 0.5.0.

In the chosen design the witness only ever holds a prefix, so the region's loss at any moment needs nothing new.

## The rule
`flow/uplink.go` has it. The owner need not know whether the bottleneck is shared:

| Case | If it is shared | If it is not |
|---|---|---|
| All bytes, with the duplicates, fit in 3.5 s at the lowest promised rate | Safe | Safe |
| The witness's measured rate suffices by itself | Safe, since that rate is what the standby has left | Safe |
| The standby misses the deadline even at the sum of both rates | Beyond the bounds | The witness is needed |
| Otherwise, after a probe | The standby gets the whole uplink, which suffices | The standby suffices, or the next sample shows the third case |

## What the traces corrected
| Version | Failure | Change | Runs above 5 s afterwards |
|---|---|---|---|
| The witness's rate came from the last batch | A small batch got the credit for an earlier one, which had nearly arrived. 340 KB/s looked like 5 MB/s. 10 of 36 runs failed | A probe counts only the bytes sent since its start | 7 of 144 |
| A verdict released the whole budget | One wrong sample put 1.6 MB into the socket | At most one window is in flight | |
| The hedge ended at each confirmation of the standby | The next one sent the same records again | It lasts while the lag exceeds `BudgetTime` | 1 of 144, with the previous row |
| The sample of 0.45 s counted whole batches | Three batches made 375 KB/s look like 490 | A sufficient rate omits one batch. A late one is measured for up to 1 s | |
| A barely sufficient witness admitted further writes, and so did a group whose witness had passed its standby | With Stall and bursts, 3 of 24 runs failed, at up to 7.4 s | Any early reply beside duplicates needs spare time, or a region that needs at most 1 s | 0 of 40 |
| Light groups could use 4.16 s instead of 3.5 | It removed their stall beside a silent standby, but new bursts look light: 4.6 s instead of 4.2 | Not kept | |

Wrong guesses: that the hedge was the only duplicate, and that light groups had caused the failures with Stall.

## With a fault of the owner
A kill, a restart, a power loss, a pause or SIGTERM came 0, 0.5 or 2.5 s after the fall, with Queue and Equal, and one seed. With the rule alone, 12 of those 270 runs exceeded 5 s: four restarts, six pauses and two SIGTERMs.

A new owner had two further duplicates. It sent unanswered records to one region while the other was still fetching answered ones. And its constant margin of 0.5 s made a timely fetch look late near its end, when a duplicate can no longer help. The margin is now a seventh of the remaining time. Together those ended the four failed restarts. With the margin alone, 1 of 36 restarts with equal shares still took 6.4 s.

`-all-interruptions` then had one new failure in its 636 cases: a false breach after a restart. While a confirmed write waited for the slower follower, the owner reported no held reply, so 60 unanswered records counted as answered. The report now begins behind the confirmed write.

## A second sweep
It traced each record that left east as new, repeated or held. It had all eight loads, Queue, Equal and 3:1, a fault 0, 0.5, 1.5 or 2.5 s after the fall, and two seeds: 192 runs for each fault.

| Fault | Runs above 5 s before, and the worst | Afterwards |
|---|---|---|
| SIGTERM | 7, 5.9 s | 0, 4.4 s |
| Restart | 3, 6.9 s | 0, 4.9 s |
| Pause | 19, 9.3 s | Not fixed |

### SIGTERM
In one queue, a link is silent for over 1 s behind the other links' batches. Its groups' drain ended, the seal discarded their queued log, and the new owner sent it again. A link now counts as stalled only if no remote region is confirming earlier batches (`Link.IsStalled`). That alone lowered the ten worst runs from 4.8 to 5.9 s to 2.7 to 4.2 s.

### A restart
The new owner sent the witness a window before the standby's first report. That lowered the standby's rate, the standby looked late, and the witness got 2.2 MB at once. The inherited log now follows the running owner's rule: a probe, one window, and a verdict at the sum of both rates.

| Version | Result |
|---|---|
| The rule, with the margin of a seventh in its verdict | The two worst runs: 5.1 and 6.3 s. A full budget has less slack than that margin |
| No margin, and then a seventh in the standby's favor | 4.8 and 6.7 s, then 4.8 and 5.8 s. The inherited lag was overstated, so 1 s is now allowed for it |
| That allowance | One uplink held, but 10 restarts beside a slow standby's link took up to 6.1 s. The witness never looked sufficient: 2.1 of the 4.6 MB that it seemed to need had no reply |
| Those bytes do not count | Still 6.1 s. The older wait for a timely fetch stopped the stream for 0.3 s after its probe, whose rate decayed meanwhile |
| The rule replaces that wait for a witness | Both kinds held |
| The allowance also extends the time for a probe | Bursts and a restart after 1.5 s: 5.6 s instead of 4.5. Not kept |
| A probe's size omits the bytes without a reply | A standby at 550 KB/s: 5.3 s instead of 3.9, since two batches understate the witness's rate. Not kept |

With two links, the mirror also took one region for late while the other's fetch had the uplink. A region's sample now begins after the other's last delivery, since that one defers duplicates until then anyway.

The probe costs slack, since it no longer waits for a verdict. Bursts with a restart after 0.5 s take 4.9 s instead of 4.4.

### A restart of both nodes
On separate links, one seed took 5.3 s. The followers tried to reach the silent owner every 0.5 s, but a restarted mirror without a report of held replies waits only 0.3 s. Its offer came 0.1 s before the owner's, and the followers requested 2.4 MB, held records included. They now try at each tick within the loss window, and that seed takes 3.6 s.

## What remains
| Case | Cause, from traces |
|---|---|
| A pause, with Equal or 3:1: up to 10 s | The owner's kernel still sends the witness's probe, which lowers the standby's rate by a third, and the standby's remaining log counts 1.5 times. The mirror's verdict is final, and the witness requests 1.6 MB at once |
| A pause, with one queue: up to 8 s | A log session is idle for 0.25 s behind the others, so its follower fetches what the owner's kernel still holds |
| A crash on real processes | The dead owner's kernel can keep sending, as after a pause. The simulation discards its buffers, also before a restart |
| A restart of both nodes, with one queue and two links: 5.1 s in one seed | One follower fetched 0.6 MB of held records from the mirror, although the owner's report had arrived first. The reason was not found |

**A prototype for the pause.** The commit "Prototype a reset of a silent owner's log session" lets a follower close that session when it accepts the mirror's offer. The owner's kernel then drops its buffers, and a pause becomes a crash. The 27 runs above 4.7 s, of up to 9.3 s, fell to at most 4.98 s, and 22 of them to at most 4.5 s. It could delete the factor 1.5, the fetch's wait and the seal's.

It was not kept. The simulation's reset recalls every queued byte, but a real one discards what a router and the stripes' reorder buffers hold. That was [2 s of a slow link](bugs/fetch-duplicates-silent-owners-log.md) in one trace, and needs no shared uplink. A short pause would also cost a new session. The next step is to measure both on real processes, and to let the follower keep the records of incomplete batches.

A mirror cannot use the owner's rule as it is. The witness's fetch has 256 KiB in flight for each node and reports no progress, so a trial would cost about 0.9 s, on top of 4.3. It needs a report of the duplicates' progress, and a window at the holder.

Neither the simulation nor the local cluster has TCP's slow start. It makes a probe look slow, so a silent standby's hedge may wait for the third case, about 0.6 s after the fault. A stall of the standby's sessions for much longer than 300 ms is beyond the bounds, and looks like a dead link.

## Cost
| | 0.5.0 | Now |
|---|---|---|
| A silent standby's longest stall at 8 MB/s, four seeds, ms | 39, 111, 131, 214 | 50, 164, 177, 240 |
| The same for a light volume beside it | 1, 1, 1, 39 | 39, 45, 52, 67 |
| The same at 2 MB/s, for both | At most 8 | At most 8 |
| Separate links, and a fault 0.5 to 2.5 s after the standby's has slowed: mean and worst lag of 108 runs, s | 3.29, 4.58 | 3.41, 4.57 |

A paused owner's kernel holds less for the witness, which adds up to 1.2 s in those runs. A new owner whose links are healthy can wait for another region's slow fetch before it serves.

The rule replaces the hedge's unconditional allowance. It deletes no rule of a crashed owner's tail.

## Real processes
A proxy gave equal shares of 0.665 MB/s to all connections that left east, after a load of 10 MB/s. Twelve further volumes then began to write, and east was killed 5.3 s later. The cluster had one node in each region, on five shared cores.

In three runs, 0.5.0 lost 1, 7 and 2 writes that were 5.2 s old. With the rule, three runs lost nothing. In the one that was sampled, the witness got one probe, and the lag ended within 3.6 s.
