# Recovery comes first, and a late controller blames no node

## Problem
With 100,000 idle volumes on 288 nodes, no volume of a lost region recovered for 67 s, and the last one took 130 s. Every first attempt failed with `recovery waits for an answer from node`, and named healthy nodes.

Unless a line says otherwise, a figure is one run with 100,000 idle volumes. Six nodes, three controllers and the emulated WAN shared five cores of a busy machine, which were 0 to 5% idle during the failover. `scripts/measure-failover` repeats such a run.

## Why the first attempt failed
A build of 0.5.0 logged the age of each node's last reply before and after the plan that follows a region's failure:

| Groups planned | Time on the loop | Age of the healthy nodes' replies before it | After it |
|---|---|---|---|
| 99,999 | 3.9 s | 0.3 to 0.6 s | 4.2 to 4.5 s |

That one callback planned every group, and then started the recoveries. Each checked its followers against the clock, and a node is down after 3 s. The failures then caused more work: a commit for each group to store its detection, a retry that waited for a whole pass, and the leader's resignation. Its successor attempted the recoveries before it had polled any node, so those failed too.

## Each change
Each row includes those above it. Seconds from the last contact until a volume is writable:

| Change | First | Half | Last | Failed batches | Resignations |
|---|---|---|---|---|---|
| 0.5.0 | 34 | 43 or more | 27,130 of 33,333 after 110 | 30 | 1 |
| Observed time, and the new watchdog (f14731fd) | 25.2 | 38.2 | 39.1 | 0 | 0 |
| The queue and the slices (73db6a07) | 11.8 | 20.5 | 33 to 37 | 0 | 0 |
| A sliced summary, and no assignment for a silent node (80f2a31b); with continuous scrapes and a `status` each second | 14.3 | 25.5 | 37.0 | 0 | 0 |
| The same, and the active controller is lost | | 24.4 | 33.0 | 0 | 0 |

A run of the stress test that found the bug, which counts owners every 5 s or more, saw the last after 53 s.

The third change has no run of its own without the scrapes. Before it, the controller spent up to 3 of 13 CPU seconds on calls to nodes, and afterwards 0.9 of 10: each poll of a lost node had encoded all its changed records, on two routes.

**These runs miss 20 s, since the five cores are saturated.** A remaining node uses 0.8 cores, mostly for the ticks of owners that have lost a follower, and the controller's loop gets about half a core. Of its 10 s after the detection:

| Work | CPU seconds |
|---|---|
| Applying the groups' statuses | 2.6 |
| New records; applying them; rounds; seals | 0.7; 0.7; 0.6; 0.3 |
| Off the loop: garbage collection; calls; etcd | 1.9; 0.9; 0.9 |

With 12,000 volumes, of which 4,000 are lost together with the active controller, and each controller on a quarter of a core:

| | Half | 90% | Last | Slowest `status` | Resignations |
|---|---|---|---|---|---|
| 0.5.0 | 26.9 | 66.5 | 67.5 | 6.7 | 2 |
| Now | 14.9 | 15.4 | 15.4 | 3.5 | 0 |

`BenchmarkFailover` is the **model**, with CPU time charged on those five cores. Its nodes report every group each second, so its loop is 98% busy before and after. With 300 nodes, half and the last of the groups took 21.8 and 21.8 s before, and 16.7 and 20.8 s now. With 2,001 nodes, half, 90% and the last now take 23.1, 28.7 and 33.6 s, against a target of 30.

On an otherwise idle 32-core virtual machine, with six nodes, scrapes and the active controller lost, in three alternating runs that each ended after 45 s:

| | Half | 90% | Last | Failed batches | Resignations |
|---|---|---|---|---|---|
| 0.5.0 | Over 45; 22.8; over 45 | The same | Over 45; 30.9; over 45 | 44; 0; 38 | 1; 1; 2 |
| fe046c2e | 15.4; 14.9; 15.8 | 18.7; 17.2; 17.5 | 18.7; 17.9; 17.5 | 0 | 0 |

The first `status` of each run spans the election, and took 4.0 to 4.9 s with either. Later ones took up to 11.2 s before, and 1.2 s now.

**No run has 300 real nodes.** With 288 on one otherwise idle 32-core virtual machine, `volume create` failed in three runs each of 0.5.0 and of this code, before any fault. Its error was not kept.

## Observed time
A tick is due every 100 ms. What it is late beyond 50 ms is lateness, and so is the same excess of the callback that is running. Each timeout that counts against a node omits it. A reply gets its time where it arrives, off the loop.

- **Only the time of arrival** is not enough. A late loop also sends its polls late, and a paused process stamps late.
- **A coordinator's clock that stops** would need no change at each timeout. But incidents and loss reports convert that clock to wall time, and would understate an outage.
- **0.5.0 restarted every downtime** after a gap of 2 s between two plans. That missed the plan's own time, and a loop that was always late never reached a verdict. It is deleted.

Observed time never exceeds the clock's, so it only postpones. The wait for a lease is measured by the followers. Evidence that a region has returned stays on the clock, or a pause would make an old contact look new. An answer to a client waits until each report that only lateness keeps valid is replaced or has expired.

## Slices
All long jobs share one slice of 10 ms, and the whole queue runs between two slices. A slice for each job would delay a poll by their sum, and a failover has 34 batches. The order is the cache's updates, recoveries, and then placement, summaries and listings.

- A slice lasts as long as the other callbacks before it, up to 100 ms. Otherwise the polls of a saturated loop would leave a recovery a tenth of it.
- The last priority gets every tenth slice, since a region can stay blocked, and its retries never end.
- A plan keeps its placement batch across slices, because a new one sums all groups of each node. It ends early if a node changes. It drops the changes of groups that a recovery has taken, and [those that rest on a changed record](bugs/plan-commits-after-changed-records.md).
- The simulation's fault `late controller` ends a slice at each step.

Three steps are still one callback: a node's report, the start of a pass, and a new leader's snapshot.

## The status
Eight visits of every group became one, in slices. Nodes and regions are described for each call. If the visit takes over 0.4 s, a caller gets the previous counts, unless a command has outdated them.

**Wrong guess:** that counts of up to 10 s would suffice. On the saturated cores the visit waited for the whole failover, so `status` took 26 s, and scrapes reported no active controller. A higher priority for the visit would have delayed the recoveries. The counts may now be a minute old, and a warning names their age. With the active controller lost, the first two calls still took 12 and 9 s, since a new one has no counts. Later ones took 1 to 2 s. Only incremental counts remove that.

## The watchdog
It resigned after five late probes, whatever the cause. It now reads the threads' run and wait times from the kernel, and counts progress. A machine that is stopped or whose time is stolen shows no wait, so its leader stays while it makes progress.

## Tried without a gain
Applying an unchanged status only every 5 s: the statuses took 2.3 instead of 2.6 s, within the noise. Probably the owners report their groups as changed during an outage.

## What stands in the way
The loop's cost still follows the number of groups, and not the changes: each status is applied each second, and an outage keeps every group active.
