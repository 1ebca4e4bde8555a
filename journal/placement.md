# Placement, rebalancing and the pace of moves

## Problems
The fleet runs (journal/fleet.md) showed three. One returning node got 506 replicas where another had 168, filled up, and kept its region
`resyncing`. Placement did not know write rates. A failback moved 1,333 volumes in 3.9 s and raised commit p99 from 270 to 1,400 ms, while
one of 40,000 volumes ran at 80 a second with pauses of 5 s.

The simulation holds a few volumes, so the figures here come from a new model (`internal/coordinator/fleet_model_test.go`): the real
coordinator, in virtual time, against nodes that store nothing and are 60 ms away. Only the section on real processes has latencies.

## Rebalancing is a drain of one group
| Option | Decision |
|---|---|
| A fourth follower that is built before the standby is retired | Rejected at first: it seemed to add a case to every rule of fencing. That was wrong; see [the learner](#the-learner). |
| A rule in the planner, without state | Enough for a follower. An owner needs two moves, and a change of leader between them would leave it in the wrong region. |
| `vacated_node` in the group's record | Chosen. `isLeaving` replaced each test of `IsDraining`, and nothing else in the procedure changed. |

A node sheds copies at 5 points above the limit that a destination must stay under, so no move can cause another. The limit follows the
region's mean from 67% up; a fixed one would have found no destination in a region that is 75% full, when it matters most. Owners move
last and only from 85%, since a move changes the address that a plain NBD client uses.

**Copies do not move for write load.** A group's log crosses the WAN twice during its copy, so quiet volumes also leave a full node first.

The directed tests found three defects in what existed:
- **A failover never ended if the standby was full.** It had most data, so it was the candidate, and its fetch from the witness failed for ever. A full node now ranks last if it must fetch.
- **A move to the witness's region could begin before the copy.** For one round trip after the exchange of roles, the empty witness counted as complete and current. The pause would have lasted for the whole copy.
- A volume was `exposed`, a critical alert, while its retired standby still completed the chain. It is now `degraded`.

A fourth came from asking what moving mirrors unasked would risk. A drain dropped a mirror at once, with the only second copy of the
unconfirmed writes, even if the owner had just died. The owner now stops relying on a leaving mirror, and reports when its writes are confirmed.

No stale replica was found that is never freed: each waits for a complete standby, and that was what the full node prevented.

## The learner
The old standby was retired when its replacement was named, so its copy stopped there. A failover promoted it and first fetched all that was
written since. For a volume of 200 GiB at 5 MB/s and a `backfill_rate` of 20 MiB that is up to 50 GB, far beyond the two minutes. A move to the
witness's region had the same defect while it reported `protected`: the former standby went idle as soon as the ranges chained.

| Option | Decision |
|---|---|
| Promote the old copy and fetch only the tail | That was the defect. The tail grows for as long as the copy takes. |
| Keep sending the log to the retired standby | Nothing bounds its lag, and the volume has no complete counted follower. |
| An uncounted learner beside the standby | Chosen. No lease or confirmation of it counts, so fencing did not change. One record promotes it and begins the old standby's removal. |

`TestFailoverDuringCopyFetchesNothing` blocks every transfer between replicas. Before, none of its three failovers ended within two minutes.

- The first version did not slow the writers for a learner. With a link of half the standby's rate and a saturating writer, the learner got a new hole within 20 s, so a drain would not end. It now has the rule of a lagging standby.
- A learner is promoted before it is complete only if the standby is gone, or full and behind. Doing so whenever the standby had been behind for `node_timeout` was rejected: after a cut link heals, the learner may be seen first.

## Copies that do not fit
If no node had room, a standby went to the cheapest one without room. In the simulation, a copy of 30% onto a node at 74% took it past the 94% at which its own volumes get `ENOSPC`.
A move and `rebuild_delay` did not check the witness's node at all. Three more gaps were in the estimate of a node's fill:
- A plan did not see the choices of the previous plan while those were being committed. They are now reserved.
- The fill was the higher of the live and the assigned bytes. That hides the copies under way on a node with unassigned data, so the owner now reports what each first copy lacks.
- A new leader knows no sizes for two seconds, so every copy fitted. A copy now waits for its measurement.

Refusing every standby without room was rejected for a group that has none. With only a witness, it would stall when that region fails. It gets a standby
for leases and the log, and the node pauses the copy at 91%. That limit also covers volumes that grow during their copy. It does not apply to a
catch-up, or a region with a nearly full node could not finish resynchronizing. Checked only before each piece, it was overshot by 3 points on a store of 12 MiB.

## A witness that fills its node
At first a witness had no such limit. Two scenarios wrote 30% of a store to a volume whose witness was on a node at 74%. With the standby's region away, the node reached 94.5%
before the writer got `ENOSPC`. During a first copy, in which the witness gets the log although the standby confirms it, it reached 100.7%. Its own volumes refuse writes at 94%.

| Option | Result |
|---|---|
| Leave it: a follower is full at 97% | The degraded volumes gain 6 points of space and then fail anyway. By then the node's own volumes have failed too, and its standbys are full. |
| A witness is full at 91% | A node that its own volumes have filled would fail another region's writers in every restart of their standby. The third scenario fails with it. |
| The witness refuses records at a limit | Not built. It would refuse acknowledged writes that a dead standby never got, which breaks the loss window while there is space. |
| **Full at 91%, once the witness data is 3% of the node** | Chosen. The node reports the difference, and the owners apply it: they refuse writes if the standby is out, and stop the witness's log if the standby is current. |

The cost is that writers whose standby is away get `ENOSPC` up to 6 points earlier. The limit does not apply to a standby that grants leases and has space but lags or is stalled:
refusing would turn a slow link into errors. Its witness still grows until the standby is current or replaced.

## Load
48 nodes, 3,996 volumes, Zipf write rates (the busiest has 16 times the mean), exponential sizes. The region's nodes return one second apart.
Each cell is the highest node against the mean, for replicas / bytes / write rate, and the most peers of one owner.

| | Before | Load in the cost only | And witnesses that move |
|---|---|---|---|
| Steady | 1.01 / 1.15 / 1.21, 6 | 1.16 / 1.55 / 1.48, 6 | 1.04 / 1.16 / 1.24, 6 |
| A region is lost | 1.01 / 1.16 / 1.22, 7 | 1.10 / 1.29 / 1.20, 7 | 1.04 / 1.16 / **1.11**, 8 |
| It has returned | **1.52** / 1.15 / 1.21, **14** | 1.51 / 1.55 / 1.48, 9 | **1.03** / 1.16 / 1.24, 8 |
| After the failback | **1.52** / 1.15 / 1.21, **13** | 1.51 / 1.55 / 1.48, 9 | **1.03** / 1.16 / 1.24, 6 |

- The middle column was worse than nothing. Owners report at different moments, so nodes whose volumes were not measured yet looked empty and got the next ones. An unmeasured group now counts as the mean. The last column has that fix too.
- Waiting 5 s for the partners (the earlier fix) does not spread the witnesses of a slow return. Even nodes that start together reached 1.40, because one partner is noticed first. Moving idle witnesses afterwards does, at no cost in data.
- The steady spread did not improve, and cannot: a volume's load is unknown when its copies are placed. With the volumes created in 12 steps under load it was 1.10 / 1.19 / 1.19, against 1.10 / 1.11 / 1.24 before.

## The pace of moves
A commit meets a move in proportion to the paused volumes' share of the write rate, so that share is what is bounded, at 0.3%. The last
volume may exceed it, or a busy one would never move. A bound on the count alone would treat a volume with 4% of the writes like an idle one.

| 1,332 of 3,996 volumes, in the model | Duration | Most writes paused in one second |
|---|---|---|
| Two batches of 200 | 1.5 s | 8.5% |
| Paced | 40 s | 0.35% |

On real processes, `region evacuate` moved 1,333 of 4,000 volumes under `bench --rate 15000 --skew 0.5`, with nine nodes on one 32-core
machine, 40 to 80 ms apart. Commit p99 is that of each second. Three runs each, alternately; the machine was busier in the third pair.

| | Duration, s | Median p99 before the moves, ms | Worst p99 during them, ms | Longest pause, s |
|---|---|---|---|---|
| Two batches of 200 | 2.7, 2.0, 2.9 | 5.9, 5.6, 20 | 307, 245, 471 | 0.60, 0.54, 0.78 |
| Paced | 31, 30, 34 | 9.0, 7.9, 24 | 13, 14, 30 | 0.74, 0.54, 0.65 |

### 40,000 volumes on 300 nodes
`BenchmarkFailback` charges the coordinator's real CPU time to the model's clock, with 15 clients that poll the status. One run each, on eight shared cores.

| | Duration | Pause, median / longest | Loop busy | Most writes paused |
|---|---|---|---|---|
| Before | 113 s | 1.2 / 2.6 s | 99% | 1.5% |
| Paced only | About 57 volumes/s; stopped | | Saturated | |
| And the four changes below | 204 s | 0.37 / 0.60 s | 34% | 0.21% |

The changes were made together, from one profile, so their gains are not separated:
- A plan visited every group in one turn of the loop, at 3 to 5 µs each, and every step of a move waited behind it. A plan now takes 4,096 groups. Only the plan after a region's change of state takes all.
- Each committed move discarded the status summary, so every poll recomputed it, and first walked all groups to list their owners.
- A node that received one record reported all its groups for the next second. It now reports that one.
- Publishing a node's floors sorted every group that names the node, four times as many as it owns.

### What bounds the pace
On separate machines, 40,000 volumes moved at 75 a second. The paused share allows 120 mean volumes at once, so each held its share for 1.6 s.
In general, the duration is the moved share of the writes, times the length of a move, divided by 0.3%. The pace grows with the number of volumes, and only a shorter move raises it without costing p99.

The benchmark now delays replies by 5 ms at the median and 100 ms at p99. One run each, concurrently on seven cores of a busy machine:

| | Duration | Median pause | Loop busy | Most writes paused |
|---|---|---|---|---|
| Before, with 62,500 volumes listed a second, as by the generators | 299 s | 0.59 s | 81% | 0.24% |
| Without those listings | 248 s | 0.49 s | 34% | 0.24% |
| And the new owner is called without the least poll interval (150 ms on 300 nodes) | 200 s | 0.46 s | 39% | 0.27% |
| And one batch for each old owner, admitted every 20 ms instead of 50 | 167 s | 0.38 s | 43% | 0.25% |

- `bench` listed all its volumes ten times a second while any was moving. Large listings take turns, so one round of 40,000 takes 0.64 s, which a generator adds to the pause that it sees. It now lists the recovering ones, as the Go client does.
- The model's move has 0.3 s of round trips: seal, fetch, commit, delivery and the fork's confirmation. The rest is 0.08 s.
- The model explains 0.9 s of the fleet's 1.6 s. The remainder was not measured, and the fleet was not run again.
- A higher share was rejected. At 0.3%, a tenant's p99 becomes the former p99.3.

On real processes, `region evacuate` moved 1,334 of 4,000 volumes under `bench --workload commit --rate 4000 --skew 0.5`, with nine nodes on seven cores of a busy machine. Three runs each, alternately:

| | Duration, s | Median pause, s | Longest pause, s | Median commit p99 before the moves, ms | During them |
|---|---|---|---|---|---|
| Before | 46.5, 37.6, 35.8 | 0.54, 0.34, 0.32 | 1.15, 0.73, 0.73 | 26, 22, 17 | 44, 29, 29 |
| After | 34.4, 33.8, 34.6 | 0.34, 0.26, 0.27 | 0.68, 0.59, 0.63 | 22, 17, 20 | 36, 33, 38 |

## A blocked recovery
A resynchronizing region does not wait for a group whose recovery is blocked. That replaced a list of four causes, two with conditions of
their own. The flag is cleared when the region changes state, so that a block from before its return does not excuse the verification.
Seed 3490335 showed that this excused too much; simulation.md has the present rule.

## Fresh seeds
Seeds 2000000 to 2159999 found three defects, all in a node's registration. The first two come from a deposed coordinator with a stale cache.
- **Seed 2000750:** it kept the store ID of a restored disk, although the quorum had a later position, and a write was lost without a report. A registration is now conditional on the node's floors too.
- **Seed 2050159:** it gave an intact disk a new store ID, because it had not seen that disk's registration. A store with another ID and a higher incarnation than the record's now keeps its ID.
- **Seed 2130136:** a node was removed and added again between its registration and its first records. What that process had found at its start then looked like a restored disk. The removal now records the process.

Seed 5020479 of the rebalancing script made the coordinator panic: it chose a mirror for a new owner of which it had no status.
Seed 5105818 was a defect of the test. Two fillers for 76 and 86% filled the standby's store completely, the witness lost power, and the check of the loss window took the standby for healthy.

## The resulting rules at e91757d

Each owner reports its groups' sizes and log growth once a second. The coordinator averages the write rates over a minute (`coordinator/placement/load.go`).

A replica goes to the node where it adds least to the squares of the replica count, the data and the write rate (`choice.go`). An owner's followers are among its **partners**, eight in its own region and four in each other, unless none is up or has room. A mirror is outside its owner's [failure domain](../docs/how-to/deploy.md#failure-domains), unless the region has only one. In a large region, eight nodes therefore take over a lost node's volumes, and 16 send the copies for new mirrors. A node has room up to its region's **fill limit**: 70% of its usable bytes, or 3 points above the region's mean if that is higher. The fill in this section excludes mirrors' copies, which give way to all other data.

The copy for a drain, a lost node or a move may fill a node to **88%** if none has room, counting the copies on their way there (`capacity.go`). If it fits nowhere it waits, and `status`, `volume show` and `node drain` say so. Meanwhile a draining standby stays, and the witness takes the log of a lost one.

Rebalancing drains a node of single groups (`balance.go`).

| Condition | What moves |
|---|---|
| A node is 5 points above the fill limit | Its standbys, four at a time, large and quiet ones first, until it is within the limit |
| It is also 87% full | Its witnesses. Its owners too if no standby can move: by a handover, as in a drain |
| A mirror is in its owner's failure domain, or its node has far more of that owner's mirror copies than another partner | That mirror, four at a time from each node |
| An idle witness or a mirror without a copy is not on a partner, or on a busier one | That follower, without a copy |
| A mirror's node lacks room for its copy, and a partner has room | That mirror |

Write load moves no copy. A complete mirror stays until its replacement is complete, if another node has room. While any other mirror is replaced, writes wait for the standby.

## The spread of a rebuild
A test once saw one node take 0.22 of a lost node's rebuild, after mirrors' heartbeats were added to the fleet model. `TestLostNodeIsRebuiltByManyNodes` allows 0.20.
The share depends on which node is lost: without those heartbeats, nine nodes of 16 gave 0.13 to 0.22, always with 15 sources and 15 destinations.
Heartbeats between owners and mirrors changed none of the five results that were measured both ways. The limit of 0.20 thus describes the test's node, and is no general bound.
