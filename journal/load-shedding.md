# Shedding load

## The problem
On a quarter fleet, the last machine needed 1.5 times the median's time for a 60 s burst. On 48 machines it needed 3.1 times: it had 45% steal, and 117 volumes instead of 83. The other late ones owned a hot volume, or the volumes of an emptied peer.

Three rules moved groups for load, and none of them helped those machines:

| Rule | Why it did not help |
|---|---|
| A hot node, after a minute at 1.5 times its share of the owners' traffic | The hot volume's owner has about 1.6, so chance decided. Mirrors and standbys did not count |
| An overloaded node hands over its excess | An overloaded node *carries* less than its share, so it seemed to have no excess |
| A slow verdict | It takes everything, whatever the mirrors can carry |

## Work
A handover leaves the old owner as the mirror, so it moves only the difference between the two roles. [The profile](cpu.md) suggests about 64 µs a block for the owner and 22 for each follower, and the owner's interface carries 3.65 times a follower's bytes. An owner's written byte therefore counts 2.5, and a read byte and a follower's byte 1. Under the database mix, a node can shed at most 42% of its work.

The hot volume's owner then has about 1.35 times its share, so the threshold is 1.1. The minute stays: a shorter burst on one node should not move clients that have a fixed URI.

## Delay
The signal must exist on a node that owns nothing, and must not include waits for other nodes.

| Signal | Verdict |
|---|---|
| The latency of clients' requests | Not built: a slow mirror makes its owners look overloaded, and would get their groups |
| The machine's idle time | Not built: it was 38% at the steady load and 21% at three times that, and nodes on one machine share it |
| Writes that wait for the collector | Not built: a mirror stores the same bytes, so a handover does not relieve the collector. On 48 machines, 40 had such waits in the burst |
| **Commit time, local round trip and the timer's lateness** | Chosen |

The [recording of 12 machines](saturated-machines.md) was replayed with the first two parts, since it has no run shares. The rule selects the two slow machines for 66 and 94 of about 105 s, both from before the burst. It selects four others for 1 to 3 s, which is one step. On 48 machines at the steady load, five had commits of 10 to 40 ms beside a median of 3. Three of those were the last three in the burst.

## Steps
An overloaded node's demand is unknown, since its clients wait. So it sheds a step, and is measured again 4 s later. The step is 10% of its work for each median delay by which its own is longer, up to 20%.

- **Wrong guess:** that the median of five samples removes enough noise. With 20% of noise in the model, three groups moved without need and two moved twice. The excess must now add up to two median delays over consecutive seconds.
- **Wrong guess:** that steps may precede any verdict. A node with 50 ms of network delay shed half of its groups in the 2 s before its verdict, and those never returned. A severe outlier now waits for its verdict, and for 3.5 s after its last such sample, since the median outlasts a stall.
- A node remembers the share that it was to keep, and that limit rises by 3% a minute. An absolute limit was rejected, because one from a burst permits everything at the steady load.
- The search for hot nodes skips a mirror with a long delay. The old rule took five groups from the only fast machine of an overloaded region, since only that one carried its load.

## Steps without need
On 48 machines, the fill and the steady load caused up to 10 handovers a second. Groups did not move back and forth: 3 of 210 and 4 of 192 logged batches began with a volume that had already moved. Instead most machines had a few seconds of 9 to 16 ms beside a median of 4 or 5, and one step then moved up to 31 of their 83 groups.

The table filters the logged steps of two runs by their excess delay. It is no replay: a step that is omitted could occur later.

| Least excess | Groups, first run | Nodes | Groups, second run | Nodes |
|---|---|---|---|---|
| 5 ms | 1,226 | 36 | 1,203 | 35 |
| 8 ms | 927 | 31 | 770 | 28 |
| **12 ms** | 552 | 23 | 435 | 20 |
| 15 ms | 370 | 19 | 312 | 15 |

A step within seconds therefore needs 12 ms. The model's slow machine has about 14 ms in a burst, and still carries 99.4% with a ratio of 1.07. A smaller excess still [predicts a slow burst](#what-the-steady-load-predicts) if it lasts, so it causes a step once the mean delay shows it. A minimum time between two moves of a group was not built, since it would have prevented 2% of them.

## The way back
A node that has shed everything leaves 15 peers with 3% more each, so none becomes hot, and the first version never used that node again. It now takes back up to 5% a minute while its mean delay is at most the region's median.

- **Wrong guess:** that 1.1 times the median is fast enough. At the steady load, a machine with 0.6 of the speed then took 14 groups, of which it could carry 12 in a burst.
- **Wrong guess:** that the remembered share paces the return. It rose while the delay refused the groups, and one low measurement then admitted four at once.

## A follower that lags
Handovers leave a node with its mirrors and standbys. A late mirror costs a write at most one round trip between regions, but a late standby sets the pace of its 83 groups.

| Option | Verdict |
|---|---|
| A verdict once the node has shed everything | Not built: it retires the node's mirrors, and a region that is 70% full has no room for their copies |
| Move the standbys | Not built: a copy takes longer than most episodes of steal, and loads the node further |
| A flag in the node's record after 8 s at 3 times the median delay, which only makes the witness confirm too | Built, and dropped |
| **Each owner hedges the groups that a late standby delays** | Chosen. It is part of the [rule for late followers](../docs/explanation/loss-window.md#late-followers), and sends twice only what waits |

With the flag, a simulated synchronous commit behind a standby with steal took 61 to 110 ms instead of 210 to 245. On real processes, with one of three standbys' nodes at a third of a core, it raised the WAN's bytes for a block from 4,265 to 5,645, although no write had waited. In one seed of the random faults it also never ended on an idle cluster, for a reason that was not found.

The hedge begins at 260 ms, so a shorter delay of synchronous commits remains.

## Results in the model
Six nodes own 20 volumes each, and can carry 3.7 times the steady load. The burst is 3 times that load, for 60 s. A node serves its mirrors first, and its delay follows its utilization. The model is `load_shedding_test.go`; it does not charge for the pauses.

| | Carried before | After | Last machine to median, before | After | Handovers |
|---|---|---|---|---|---|
| One volume has 0.6 of a node's load, after 80 s of steady load | 96.2% | 100% | 1.19 | 1.00 | 12, all before the burst |
| One machine has 0.6 of the speed | 94.3% | 99.4% | 1.52 | 1.09 | 13, from 4 to 12 s into the burst |

Two further bursts moved no group off either node. Equally overloaded machines moved nothing.

A harder variant ran once for each cell, and is no test. Sixteen nodes own 83 volumes each, one has the hot volume, two have half the speed, and the others differ by 12%. In the burst a handover takes about 3 s, and its pause counts as lost. The cells give the carried share, and the last machine's time to the median's.

| Usual node's limit, in steady loads | Steady load first | Before | After | With four times the pauses at once |
|---|---|---|---|---|
| 4.2 | 10 s | 95.3%; 1.63 | 98.2%; 1.39 | 98.8%; 1.33 |
| 4.2 | 90 s | 95.1%; 1.67 | 98.2%; 1.72 | 98.9%; 1.41 |
| 3.3 | 90 s | 90.7%; 2.41 | 93.1%; 4.28 | 94.8%; 4.10 |
| 2.2 | 90 s | 58.2%; 3.40 | 58.2%; 4.75 | 58.2%; 5.01 |

The last column is the product: a shed group's pause counts a quarter for the pace of the moves.

**The ratio of 1.1 is missed there, and shedding can make it worse.** The model's node serves its mirrors first, and each handover adds one. A machine that hardly carries its mirrors then has few volumes, which get almost nothing. Where every machine is overloaded, no handover gains anything.

## What the steady load predicts
Two runs on 48 machines compare a node's commit time at the steady load with the blocks/s that its volumes got in the burst.

| Commit at the steady load | Nodes in both runs | Blocks/s in the burst |
|---|---|---|
| 1 to 6.3 ms | 66 | 12,200 to 15,500, without a trend |
| 6.7 to 8.1 ms | 6 | 12,200 |
| 7 to 37 ms | 16 | 6,800 to 10,000 |

The median is 3 ms. So the excess of 5 ms selects about the right machines, and a weight from smaller differences was not built.

## Costs and limits
- On 48 machines, a handover took 2 to 5 s in the burst. The groups that pause at once for shedding have at most 1.2% of the cluster's writes, or those of 32 mean groups if that is more.
- A moved group keeps its standby. In the model of 48 nodes, an owner then had up to 18 peers instead of 16.
- A machine that cannot carry its followers' 58% is not helped by handovers.
- The hot volume itself is limited by its depth and its round trips. Once its node owns little else, that node's carried share is the volume's.
