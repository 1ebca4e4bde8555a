# One rule for space, and one list of evictions

## Problem

At the documented size, a region's rebuild took about a tenth of the volumes down to one copy, while others had three. At 800 TiB that is hundreds of volumes for hours. The cause was structural: four paths on the node and six in the controller each decided whether a copy fits, and four evictors each had a limit and did not know of the others.

The simulation got the check first (`second_copy_checks_test.go`). It judges every eviction of a group's second copy by the stores and the records, in every seed and scenario. It failed in all six directed runs, and showed three causes:

| Cause | Fix |
|---|---|
| A remote copy could reserve up to 90%, and one at a time could count on second copies, which are evicted from 89% | It waits, unless all rebuilds wait |
| Every copy inserted its first chunk, of 256 KiB to 2 MiB, without a reservation | Above 70%, it first asks for an estimate without data |
| The controller evicts a witness's copy by a fill without the mirrors' copies, so a second copy went first | The node's list decides, and the node asks the controller |

## Decision

**`capacity.DecideRequest`** takes a usage, a class and a net growth. It admits, delays (the growth fits after a commit of the controller) or refuses. A node passes its measurements, and the allocator has no way to reserve without it. The controller passes one projection of the node (`placement/projection.go`) and its lower limits. An upper bound from the sums that it already keeps answers for a node with room, so only a nearly full node's groups are visited, once in a batch.

**`capacity.SelectEvictions`** orders six kinds, and evicts each only for the excess that all earlier ones leave. The same list gives the bytes on which reservations count, and decides whether a write waits or fails. A new kind needs a constant, a row with its limit, and a function that lists its candidates.

**A discard needs a permit** (`discard_permit.go`), which only the discard rule and a committed record yield.

## The deadlock

Two regions that are full of second copies wait for each other: a second copy becomes evictable only once its group has a remote copy.

| Option | Result |
|---|---|
| Never count on second copies | The rebuild does not finish on nodes at 88% |
| A node counts on them after a timeout | Not built. A copy of 200 GiB takes half an hour, and a node cannot tell waiting for one from a deadlock |
| A node waits only for the rebuilds of its own mirrors' groups | Not built. Those may in turn wait for a third node's running copy |
| The controller permits one node, once none has built a copy for 3 s | Built first. That frees the space of one volume, so the whole cluster built one copy at a time: 92 of 256 volumes were left after 120 s |
| **The same, for each waiting node** | Chosen. That run finishes about 110 s after its first copy, and evicts 23 second copies of 64 |

A permission covers copies of 1% of the node, and at least one. With only one, small volumes would each wait for a stall, and a run with very slow disks built one copy on each node in 6 s. The simulated figures on this page are from that version.

A node whose copy has a reservation and is not paused counts as building for a minute without progress, and gets no permission itself. Otherwise a cut link would collect a permission every 3 s, and all of those copies would evict at its return.

## Results

| Run | Before | After |
|---|---|---|
| Real processes on four cores: 144 volumes of 12 MiB, 9 nodes, a link of 15 MB/s. Volumes that fell to one copy for 3 s | 15 | 0 and 0 |
| The same: seconds from the failure until all are protected | 40 | 39 and 40 |
| Simulation, two nodes a region, a link of 600 KiB/s, two seeds: evicted second copies | 1 and 15 | 0 and 0 |
| The same: seconds from the failover | 65 and 61 | 56 and 56 |
| Simulation, three nodes a region, two seeds: seconds | Unfinished after 120 | 76 and 67, without such an eviction |
| `TestOutageCycleAtTheDocumentedDiskSize` on two cores, one run each: seconds | 166 | 162 |

The unfinished runs were not traced. Probably the first chunks of all copies queued on the slow link for longer than their sessions' timeouts.

## Wrong guesses

| Guess | Result |
|---|---|
| A copy can reserve when its first chunk arrives, and drop that if it is refused | The dropped chunks took the slow link, and three of four runs failed |
| The transient bytes and the evicted bytes are separate | The measurement includes dropped data. On disks with 400 ms for each step, copies counted that space twice and evicted second copies |
| What was added since the last measurement is transient | Not if a copy added it. The controller gave a witness's copy the space that a mirror's had just filled, which the same status also omitted as a mirror's |
| Sizes that are a second old are exact enough | One of 48 fresh runs evicted a second copy beside a third one that had just been built. Drills and all later kinds now wait for a new measurement |
| Every first copy has an estimate before it reads | One that was paused from its start renewed its estimate of 0, and never reserved |

## What remains

- Writes never wait for a rebuild. The overwrites that witnesses log during an outage still evict second copies, and leave the rebuild little room. The check then applies only the order of the kinds.
- The random seeds have few groups, and 1 of 3,000 evicted a second copy. The scenarios at the documented size do most of the checking.
- On nodes that stay at 88%, few copies run at a time, with pauses of about 5 s.
- Until the cluster has format 5, a node permits itself, since an earlier controller never would.
- The limits of writes (`growth.go`, `GetLimitBytes`) and the fill at which a verification ends are separate from the rule and the list.
