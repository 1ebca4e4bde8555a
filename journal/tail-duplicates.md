# When the second region gets a tail

## Problem
A crashed owner's tail must leave in 5 s, and either link may be the slow one. Two rules had failed:

- Both followers fetch every tail. With standbys in both regions, [each link carried twice its budget](bugs/restart-without-a-mirrors-report.md).
- The second follower waits for 4 s. [A slow first link](bugs/slow-standby-link-withholds-tail.md) then used up the window.

## Options
| Option | Result |
|---|---|
| Duplicate after 0.3 s, but only on an idle link. No estimate | Built. It had the lowest lags on separate links, such as 2.8 s for one volume at every rate. But behind one uplink at 1/16, it raised a kill's lag from 2.8 to 4.7 s, and from 3.7 s to over 5 s. The wrong guess was that a live owner's hedge already breaks that case: it measured 3.5 s |
| The follower reports a fetch only above the minimum rate | Rejected on paper. A large tail is late at 0.5 MB/s, and a small one is timely below it |
| Duplicate once the measured rate misses the deadline, at full priority | A wrong verdict would take the other link from its own tails, and so would a right one |
| The same, but only on an idle link | Chosen |

The followers of a region tell each other in their heartbeats whether they have primary tails. The holder cannot know that, since an owner's groups have several mirrors.

## What the sweeps corrected
| First version | Failure | Change |
|---|---|---|
| A primary tail that stalled for 1.5 s no longer counted | Its replies queued behind a paused owner's log, and duplicates took the link | Only an unreachable source ends it |
| Deferred duplicates began as soon as no primary tail ran | The mirror's restart failed those, and the duplicates went first: 7.3 s | The end of a session drops them |
| The sample ended at the holder's tick, and counted only what had been reported | A timely standby looked late: 4.7 s instead of 2.8 s on one uplink | It ends at the report, and allows for one tick and 64 KiB |
| A paused owner's log counted like a fetch | Up to 5.7 s at 500 to 650 KB/s. That log includes held records, and the seal discards a part | The remaining bytes count 1.5 times meanwhile. That factor comes from the sweep |

## Result
The worst simulated lag after a kill, in seconds, with one seed. Both links carried 12 MB/s, and the witness's falls to 1/11, or to 1/5 if it has standbys too.

| Standby's link, KB/s | 2 | 20 | 200 | 500 | 600 | 750 | 1,000 |
|---|---|---|---|---|---|---|---|
| One volume, before | 6.2 | 6.2 | 6.3 | 5.3 | 4.4 | 3.5 | 2.7 |
| One volume | 3.3 | 3.5 | 3.3 | 3.2 | 3.2 | 3.5 | 2.7 |
| Twelve volumes, before | 7.0 | 7.1 | 7.0 | 5.4 | 4.9 | 4.0 | 3.0 |
| Twelve volumes | 3.7 | 3.7 | 3.8 | 3.8 | 4.0 | 4.0 | 3.0 |
| Four volumes on two links, before | 5.9 | 5.9 | 5.7 | 6.6 | 4.4 | 3.5 | 2.7 |
| Four volumes on two links | 2.5 | 2.5 | 2.5 | 2.4 | 2.5 | 3.5 | 2.7 |

The rates near the threshold are the hardest, since the verdict comes late there. With four seeds, 450 to 750 KB/s and a kill, a pause or a power loss, the worst lag was 4.75 s.

Within the documented bounds, all but one of the sweep's cases held with one seed. [That one](bugs/restart-of-both-nodes-during-bursts.md) had another cause, and is fixed.
On real processes, the independent test's load lost nothing with only the home region, only the other two, or all but the witness's region upgraded from 77829a80.

## Not covered
- If both followers are in one region, the second still waits while the first reports its fetch. A duplicate on their common link cannot help, but it could if only the first node's path were slow.
- A follower of 77829a80 reports nothing, so the other region gets its tails after 0.3 s. It also gives a duplicate full priority, as it always did.
- [One uplink](bugs/shared-uplink-duplicates-tail.md) can still exceed the window, [if the owner stops](shared-uplink.md#what-remains).
- Neither the simulation nor the local cluster has TCP's slow start, which can make a timely standby look late.
