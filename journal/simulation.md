# The seeded simulation

## Problem
The engine and the coordinator were written before they had ever run. Faults on real processes take seconds each and cannot be replayed,
and the defects that matter need three or four faults in one order.

## Design
One event queue in virtual time runs the production `replication.Engine`, `coordinator.Coordinator` and `store.Store`. docs/explanation/testing.md lists the faults and the checks.

- **An exact model instead of `internal/history`.** That checker sees what clients see, and must allow every outcome of a write without a reply. The simulation reads
  each record from the owner's store as it is appended, matches it to a pending request, and so knows every volume at every sequence of every epoch. Any replica can
  then be compared with it at any moment, in any range, and a defect shows where it happens, not only if a later failover exposes it.
- **Durability probes.** At 1% of the acknowledgements and confirmations, 10% of the seals and every fetch, the disk is cloned as after a power loss, opened and checked.
  A missing fsync or wait fails within the first four seeds, without a crash at the right moment.
- **Swarm testing.** Each seed enables 15, 30 or 60% of the fault kinds, and a subset of the commands. Some seeds also inject a fault just after a seal, a fetch or a new epoch.
- **Short runs.** 6 to 24 s of faults, timeouts of 2 to 8 s, volumes of at most 32 blocks: 18 s of virtual time and about 55 ms of CPU for a seed.

Wrong guess: that random faults would reach every rule. The first 300 seeds missed 12 of the protocol and fsync mutations (mutations.md), which need an exact
order or a race of milliseconds. Those have directed scenarios.

## Defects found
A seed names a run of the code at that time. The rate is of the run that found it.

| # | Seed, rate | Effect | Cause | Fix |
|---|---|---|---|---|
| 1 | 451, 1 in 100 | A node never served again | A late or second registration raised its incarnation after the quorum had recorded the process, which was then no longer "starting" | Register it again |
| 2 | 25, 1 in 800 | A region stayed `resyncing` for six hours | A lost verification call waited for its timeout | The node reports its running verifications, and the coordinator gives up if there is none |
| 3 | 170, 1 in 1,000 | A restarted, intact owner never served again | Its only remote follower had lost its disk, and recovery waited to seal that store | The owner's seal suffices when no follower's store exists; lost followers are retired with the floor at the fork |
| 4 | 5567, 28661, 2 in 31,000 | **Acknowledged writes lost without a report** | Each start rewrote the pins, which advanced the store's position. After a few starts a restored disk passed the position in the quorum and kept its store ID | A start changes nothing |
| 5 | 33673, 1 in 25,000 | **A volume that was no prefix**, after a forced promotion | A fetch inserted versions into a hole, and the store discarded them at once because backfill had brought later ones | Pin the end of the range first |
| 6 | 18859, 1 in 25,000 | A mirror never confirmed again | A recovery sealed only the mirror and gave up, and only remote followers told the owner of a seal | A mirror's grants carry its seals too |
| 7 | 12523, 1 in 1,800 | Two drains never finished | Each counted on the other's node | The transaction is conditional on the other node's record |
| 8 | 126750, 1 in 30,000 | A report never listed its lost writes | A drained old owner was removed before it had itemized them | Removal waits, unless the node is gone |

Found by reading the code around defect 1, and fixed with it: an old store ID that a stale coordinator had handed out was accepted as new; and the known position of a
replaced store was reset only by the coordinator that registered the new one, so that another could take the next restart for a restore.

No defect was found in the store.

## Limits that the simulation showed
- **A restore is detected only up to what the quorum has recorded.** That is about 2 s ago for a connected node, but for a node that is cut off it is the start of the
  partition. If an isolated old owner is restored to a state from the partition, its report lists too few writes.
- **A corrupt block in the only copy of a write stops its group** if the owner restarts before it has shipped that write (seed 374; 7 in 12,000 seeds with the present
  bit flips). The node logs `no replica could repair a corrupt block` and retries. The way out is to empty that node's disk, which fails over with a report.
- **A failover through the mirror can leave the group exposed** (seed 1804). The mirror may hold writes that the old owner's disk lacks, and until a standby is complete
  only the new owner has them. If its disk is lost then, recovery waits for `--force`.

## Mistakes in the simulation itself
- The model missed records that a failed store had accepted and that still reached the mirror (seed 77). It now takes those from the wire.
- An injected EIO on opening a segment is, by the store's contract, a lost disk (seed 121518). Opening now fails with EMFILE.
- The full-disk fault wrote to the store of a node that did not serve yet, which no real volume does, and so hid a restore as in defect 4 (seed 226213).

## The longest run, and an open defect
At commit eb536f0, 70000 seeds from 200000 gave no safety failure and one liveness failure. A run of 100,000 after the last fix is still to be done.
10,000 seeds took 70 to 178 s on 10 cores of an AMD EPYC that ran other work.

**Defect 9, seed 247657.** A mirror receives a write in parallel with the owner's disk. The owner lost power before sequence 52 was durable, and a recovery that never committed
fetched 52 from the mirror into the standby. When the owner returned with its 51 writes, it no longer counted as intact, because a sealed remote follower ended above it.
With the witness's store lost as well, recovery waits for `--force`, although every acknowledged write is there. By the same reasoning, with the witness present and the
mirror restarted, it would report a possible loss that did not happen. Each follower now stores its end with its seal, and the owner is compared with that, not with what a fetch added.

**Defect 10, seed 628935, 1 in 40,000.** A node that was removed, emptied and added again started over at incarnation 1. Peers that remembered its
incarnation 2 refused its sessions, so it was never backfilled. The quorum now keeps a removed node's last incarnation.

**Defect 11, seed 819063, 1 in 100,000.** An owner restarted on a restored disk that only its followers' ends revealed, so its groups had to move to the standby's
region, which was `resyncing` and waited for those groups. A region no longer waits for a group whose recovery waits for it.

After that fix, at commit 0f634f2, seeds 800,000 to 899,999 and the directed scenarios pass, and so do 205 random faults on real processes.

## Seeds 3,400,000 to 3,499,999, at 7e59c38
Seeds 3,000,000 to 3,099,999 had passed at 50941cc. Of these, three failed.

**Seed 3432155: a write was lost without a report.** The owner's disk was restored to just before the position that the quorum knew. The copy held a
verification's temporary pin, and releasing it at the start advanced the position, so the next start looked current. Pins are now released after the registration.

**Seed 3476494: the lag exceeded 5 s.** The standby's region lost power at the end of a `quorum rebuild`, and the quorum then had an outage. A rebuilt record has
owner incarnation 0 until its next epoch, so the witness refused the new stream. Followers now accept 0: no process starts to serve from such a record, so its sender
served before. Keeping the true incarnation in the record was rejected. An owner that had deleted the group would serve an empty epoch 1 again when a stale node's record reappears.

**Seed 3490335: a region became `active` with an incomplete standby.** Since defect 11 a region had ignored every group whose recovery was blocked, for any reason.

| Option | Result |
|---|---|
| Ignore only a group whose recovery waits for this region | The region is still `active` before its standby is complete |
| Let such a recovery promote into the `resyncing` region | Breaks promise 7 after the loss of one node |
| Fetch first, and then wait for the region, which counts the completed replica | Chosen |

The cost is that a group which waits for the operator keeps its standby's region `resyncing`. Two more deadlocks followed from the choice, and each has a scenario:
`volume promote` refused an inactive region before it fetched anything, and two regions could each hold the complete witness of the other's group.

The check had excused every group whose owner had had a fault, and so saw this once in 100,000 seeds. It now excuses none. Its first version was wrong twice: a restarted owner can be lost
before it ships its fork (3 in 40,000 seeds), and the completed replica can be the region's previous standby (seed 3863954).

## Two ways to hide a restored disk
Both were found by reading. Each lost acknowledged writes without a report in a directed scenario, and no seed had reached either.
- **The coordinator that issued an identity waited for the peers, and the one that committed it did not.** If the first could not reach them, nobody heard them. The wait now precedes the commit.
- **Saving an identity advanced the store's position**, as in defect 4 and seed 3432155, so a few uncommitted registrations made a recent backup look current. A node now reports the
  position before them. Subtracting the surplus of incarnations in the coordinator was rejected: with a stale cache it would take an intact disk for a restored one.

## Seeds from 3,500,000
| Seed | Effect | Cause and fix |
|---|---|---|
| 3595042 | The coordinator panicked | A node was removed and added again during a seal, and had no status. The panic showed only the loop's stack; a task now adds its own |
| 3900261 | Corrupt blocks with a good copy stayed corrupt | A read or a verification stopped repairing at the first block without a good copy. It now tries each, with the code that copies use |
| 3759125 | The model panicked | A late command added a fifth volume to a group. The model has no such bound now |

Only 2 of the 300 fixed seeds reached a decreasing fork, so an unrelated change could remove that path and fail the test. A scenario now requires it,
and so does any run of 5,000 seeds. The same holds for the repair of a block, which 23 of 2,000 seeds reach.

After the last of these fixes, seeds 4,400,000 to 4,639,999 pass at a0fea6e, and seeds 4,700,000 to 4,799,999 at 1182158.

## Seed 8006234, 1 in 60,000, at ac677ae
**Confirmed writes were left on the owner alone.** A new volume's witness had the whole log, and the owner released it. In the same moment a move made that witness the standby.
The owner still held its last confirmation, took it for complete, and released the old standby too. A power loss and a restored owner's disk then showed it: recovery waited, since no replica had sequence 5.

The owner now counts a witness as empty from the batch that carries the release, and ignores the confirmations of earlier batches. Forgetting the ranges alone would not do,
since a confirmation in flight would bring them back. The race itself has no directed test; `TestReleasedWitnessCountsAsEmptyBeforeItAnswers` covers the forgetting, and the seed passes.
After that fix, at df1f4a2, seeds 8,100,000 to 8,199,999 pass.

## Long runs after the full mirror and the buffered tree
100,000 seeds passed at 5ea9ca1. One of the 10,000 further seeds on full nodes failed; [capacity.md](capacity.md) has the cause.
Later runs found three faults that the first had missed. Each has a directed test that fails without its fix, and a mutation.

| Seeds | Cause | Fix |
|---|---|---|
| 31017451, 31041352, 31051815 | A node was removed while its poll was in flight. Its health sample then made the controller panic in `RelieveOverload`. | The reply of a removed node is ignored. |
| 31045171 | One plan gave the standby's role back to a returned node, and declared its region active, since the region had no standby when the plan began. | Such a group is pending for that region until the role is decided. |
| 41010024, on full nodes | A standby with an open drill became the witness, and dropped the prefix that it had relayed. The drill then read zeros. | Dropping that prefix closes the drills, as a release and an eviction do. |

Seed 41030044, on full nodes, exceeded the loss window. [capacity.md](capacity.md) covers it.

## Seed 51017992: a digest differed although the standby was correct
An owner began a verification at sequence 21 just after a partition had cut off its standby. When the partition ended, the standby
started to fetch (11, 21] from the witness. The owner's log then delivered the pin at 21 and the writes 22 to 24. The witness no longer
had the state at 21, and answered with horizon 23. The standby could close the hole, since it had the overwrites. But it kept the pin,
and computed a digest of a state that it had never received.

No data had diverged: the standby was correct from sequence 23 on, and no fork is below its horizon unless it is forced. The effect was a false alarm.
After a region's return, such a difference also makes the owner reset the standby and copy it again.

A fetch used to remove the pins strictly inside its hole, when it began. That missed a pin at or after the hole's end, a pin that
arrived later, and a hole that a backfill finished.

| Option | Result |
|---|---|
| The witness pins each verification's sequence too | It does not receive the log when the verification begins, and a restart loses the pin |
| A standby with a hole refuses the pin | Covers only digests, and only the pins that arrive after the hole |
| Closing a hole removes every temporary pin from its start up to the source's horizon | Chosen. The verification fails with an error, and the coordinator repeats its own |

The replica check had skipped temporary pins, so it saw this only if the owner's request was still waiting. It now compares the state at every pin of the complete prefix.

Reading the other uses of temporary pins gave four more faults. No seed had reached them, and each has a test that fails without its fix.

| Fault | Fix |
|---|---|
| The end of a verification could release the pin of a fetch at the same sequence. That pin is what prevents defect 5. | A verification uses only the pins that an owner has requested |
| A former standby kept a digest's pin when it dropped the relayed prefix | It ends its digests with its drills |
| **With 16 drills or verifications open, each fetch of a failover failed**, because its pin exceeded the limit. The scenario had no new epoch after two minutes. | The limit does not apply to the pin of a fetch or an offer |
| 16 open drills kept a returned region `resyncing`, because its verification got no pin | Drills and verifications have separate limits |

## Stalled sessions
Two of the late faults needed a pin during a relay. The random faults seldom give that: a partition stalls all sessions of two nodes together,
and a verification is one of 21 commands. `TestRandomFaultsWithStalledSessions` stalls each lane and direction of the standby's sessions separately.
It runs two commands a second, mostly verifications and drills, and enables one other kind of fault. A seed costs about 160 ms of CPU.
It is a separate test, since a change of the main generator would change the fixed seeds that catch many mutations.

With the mutation `pin-outlives-its-state` and the stricter replica check, 14 of its first 3,000 seeds fail. The main generator had found that fault in one seed of all its long runs.
The new generator and the stricter check were not measured separately. The guess that it would also reach the drill that read zeros was wrong for 500 seeds.

| Seeds | Code | Result |
|---|---|---|
| 33,000 from 70,000,000 | 7f24abc | Pass |
| 100,000 from 70,040,000 | With the fix of seed 51017992 and the stricter check | Pass |
| 30,000 from 70,140,000 | With all of the fixes above | Pass |
| With stalled sessions: 3,000 from 1, and 10,000 from 70,200,000 | With the fix of seed 51017992 | Pass |

Each of the first three runs included a tenth as many seeds on full nodes and during rebalancing, and the third as many with stalled sessions.

The test of the reactor's expired deadline depends on a race. Without the fix it failed in four of six runs on two cores, so its mutation also adds a delay of 100 µs
before the deadline is stored. The test passes with that delay alone.

## Seed 81090136: a stream that never started after a rebuild
A failover just after a quorum rebuild named a partitioned node as the mirror. Two minutes after the faults, it had the record but no data.

The owner's start of the stream reached the node before the rebuilt quorum's first assignment. A node ignores the record of an unknown group
unless its revision exceeds the node's, because an assignment may have removed that group. But the node's revision was the lost quorum's, and a rebuilt quorum counts from 1.
The session confirmed the ignored bytes, so nothing timed out, and an owner repeats a start only on a new session. The same code serves a new standby or witness.

| Option | Verdict |
|---|---|
| Answer an ignored start with a stopped confirmation | Not built. A confirmation has ranges, so it would confirm fork 0 for a node without the record |
| The owner repeats an unconfirmed start | Not built. It adds a timeout, which never ends for a sealed follower |
| Records carry their quorum's generation | Not built. It changes a format, and a released owner sends none |
| **A node closes its inbound log sessions when it joins another quorum** | Chosen. Each start is judged again by comparable revisions, for one reconnection per peer and rebuild |

`TestStreamStartsOnceFollowerJoinsRebuiltQuorum` fails without the fix, which is the mutation `rebuild-keeps-ignored-streams`.

**The same comparison could remove confirmed writes.** This was found by reading; no seed reached it. A node that joined a rebuilt quorum reset every record's revision,
even that of a record which a stream had just brought from the new quorum. A first assignment from before that record then removed the replica.
A record that is beyond the assignments of both quorums now keeps its revision (`TestDelayedAssignmentOfRebuiltQuorumKeepsNewerReplica`, which failed before).
If it came from the lost quorum after all, its replica takes space until the new quorum has passed that revision and the node gets a complete assignment.

Seeds 82,000,000 to 82,099,999 pass at 4d25781, and seeds 84,000,000 to 84,099,999 at c516cfd. At that commit the seeds or a scenario also catch all 49 mutations that name a random test.
