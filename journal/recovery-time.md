# The last volume after a region's loss

## Problem
The target is 15 s, of which `region_timeout` takes 10. In a burst the fleet needed 13.5 to 16.9 s ([fleet.md](fleet.md)). Groups whose standby had stalled
fetched from the witness for 2.2 to 3.4 s after the seal, and their clients then needed 2 s more.

## Reproduction
A local cluster with four nodes in each region, TLS, round trips of 40 to 80 ms and 2% loss. `epochvol bench` offers the database mix in a 3x burst, which is more than the links carry.
About 9 s after it starts, the link from east to west falls to 100 KB/s, so that standbys stall. East is killed 2 s later. The stores are nearly empty, and a run takes 30 s.
Everything ran on 8 cores of a shared 32-core virtual machine at a load average of 20 to 60, so a few tenths of a second are noise. The versions alternate, with generator seeds 1 to 3.

| Seconds from the kill | Last promotion | Last volume writable | Highest lag |
|---|---|---|---|
| **300 volumes, links of 20 MB/s, 30,000 blocks/s offered** | | | |
| Before (c0570f8) | 13.6, 13.9, 14.7 | 14.8, 14.8, 15.5 | 2.7, 2.6, 2.8 |
| Fork on the lease session alone | 13.8, 14.2, 14.5 | 14.2, 14.8, 14.9 | 2.7, 2.3, 2.4 |
| Prefetch and open sessions alone | 11.4, 10.9, 11.1 | 12.7, 12.3, 12.2 | 2.8, 2.1, 2.4 |
| Both (007e4e7) | 11.1, 11.1, 11.3 | **11.4, 11.5, 12.2** | 2.5, 2.1, 2.3 |
| **900 volumes, links of 10 MB/s, 15,000 blocks/s offered** | | | |
| Before | 14.3, 14.2, 13.7 | 21.0, 21.1, 20.8 | 2.8, 2.9, 3.3 |
| Both | 11.7, 10.9, 10.8 | **17.2, 17.1, 16.8** | 3.0, 3.9, 3.1 |

Before, about half of the groups fetched, for 2.3 to 3.5 s. With the prefetch, none did. The emulation has no slow start, and the open sessions were not measured by themselves.

## The prefetch
| Option | Verdict |
|---|---|
| Read records into memory, and apply them after the seal | The first idea. But a witness raises its horizon as any follower does, so it has most of the missing writes only as versions, and the fetch is a scan. Memory would also bound it. |
| The coordinator orders an early fetch | One more state in the planner, and nothing happens during an election, which the loss of the leader's region causes. |
| The standby asks the witness | One call for each group, repeated for as long as a single link is cut. |
| **The witness offers, and the standby fetches into its store** | No traffic unless a witness holds data, no state, and the same code as the fetch. The seal then finds nothing lacking. |

A fetch relied on the seal for three things, and the prefetch replaces each:

- No stream changes the replica. The prefetch stops the stream and any backfill, and the stream's next start ends the prefetch (`prefetch-beside-stream`).
- The source's horizon stands still. Each reply carries it, and a higher one ends the scan (`prefetch-ignores-horizon`).
- No digest is under way. The prefetch drops the pins that it passes, since the witness has not kept their states.

The seal ends a prefetch, so that a sealed replica does not outgrow its answer. What is in flight is then wasted, so it is limited to 16 MiB for each witness. A group that is not finished scans again from the start.

The prefetch competes with the surviving regions' log, whose lag peaks as their witnesses take over. It therefore waits for 3 s of silence, not 2. It is not paced as a backfill is, which was not tried.

Only 1.6% of the simulation's seeds reach a prefetch. Suspicion is not needed for safety, so one run suspected every owner for two thirds of the time, through a build overlay: 12,000 seeds passed, and 2,928 prefetched.
Without the rule that a stream's start ends the prefetch, 10 of the first 2,144 failed.

## The fork's confirmation
I expected the handshakes to be the rest. But with the sessions open, forks were confirmed 1.3 s after the first one at the median, and 1.5 s at most, in the second setting: the stream's start waits for
the window, for its turn, and behind the bytes on the wire. Asked on the lease session, all were confirmed within 0.2 s (one instrumented run each). The request has no record, only three integers
for each group, since a thousand records would delay the grants. A follower that has not adopted the epoch yet is asked again at the next tick.

Dropping the confirmation when the floor equals the fork was rejected: it is what stops an owner that adopts an epoch which its followers have already sealed.

## What remains
- Detection takes 10.3 to 11.3 s, the seal 0.1 to 0.5 s and the commit 0.1 to 0.3 s.
- The second setting still misses 15 s. Its clients were all connected 0.4 s after the first fork, and half had committed. But a session carries 1 MB/s for 75 groups there, so an equal share of its window is 9 KiB,
  and a first write of 20 to 36 KiB waited up to 5 s for its confirmation. That is admission under overload. Exempting first writes would add to the exposed bytes when the link is at its worst.
- The generator finds a new owner within 0.1 s. A `client.Device` asks every 0.5 s after an outage of 5 s. That was left, since each `attach` process polls by itself.
- One trial run of the second setting had a lag of 6.5 s, on one surviving node. It passed 5 s about 2.5 s after the kill, as a prefetch could first have started (then after 2 s), and began to rise about when the link fell to 100 KB/s, a fifth of the supported minimum. It was not examined further.

## A move whose target is lost
The fifth independent check paused a move's target during its fetch. The sealed group then waited 30 s for that call's timeout. A first fix stopped waiting when the region failed, which left the 30 s for a single node.
The wait now ends when the node is unreachable. A fetch continues on its node, so ending the wait too early costs only another seal.

## Node timeout across leaders
With two voters on overloaded links of 40 Mbit/s, the leader changed 28 s into a `node_timeout` of 30 s and began it again. The volumes were out for 75 s, and nothing bounded that.
A leader that has never heard a node now takes its downtime from the other nodes of its region, for as long as they have been connected.
A review found that this alone timed out a node whose link inside its region had been down, after a restart of 8 s. The last contact from another region now bounds it too.
