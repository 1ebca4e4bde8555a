# A takeover waited for a follower whose disk stalled

**Found by** reading the recovery's code after a run of the whole fleet, and shown in the simulation.

**How it showed.** The owner failed while the disk of its standby, witness or mirror stalled for 15 s. The takeover took 19 to 23 s. A disk that hung for good blocked the volume for good.

**Cause.** Each remote follower can grant a lease, so each must be sealed, and a node answered a seal only once that was durable. Five places also had their own test of who must answer.

**Fix.** A node answers from memory once its disk has not finished a write for 1.5 s (`replication/volatile_seal.go`). `coordinator/fencing_followers.go` has the one rule of who blocks a recovery.

- A remote follower's answer ends its leases, and bounds what it may have confirmed. The fork must reach that bound from other replicas. The bound raises no floor, since it may not be durable.
- A mirror's answer lists its tail, which it serves from memory. It cannot own the group, so a remote copy takes over, without loss.

**A crash removes such a seal,** and a lease covers all groups of an owner. The follower's next process would keep a cut-off old owner in service, with stale reads.

| Option | Result |
|---|---|
| The follower seals when it adopts a later epoch | Rejected on paper. The record may no longer name it, and its disk may never have had the group |
| The group's record lists the seal until the follower stores it | Rejected on paper. A deletion of the group removes the entry, and a dead follower could never be removed |
| An owner takes a lease only from an incarnation that its directory lists | Built. It is safe, because the directory arrives with the new epoch. But an owner that no controller reached lost its volumes once both followers had restarted, and two existing tests failed |
| The same, only after an incarnation that the quorum has marked as having answered from memory | Chosen. The mark is one field of the node's record, and needs no removal |

The epoch commits only while the node's record still has the incarnation that answered. An owner of 77829a80 ignores the rule, so its followers give no usable answer from memory.

**A fetch** leaves a stalled source after about 5 s, since that node is silent from 2 s on. The suspected 20 s did not show. But the next attempt needed that node's seal, and now omits it as a source: `TestFetchLeavesAStalledSource` measures a takeover of about 9 s, and fails if the recovery refuses the answer from memory.

**A stalled mirror** at first still delayed the takeover until `node_timeout`, for fear of moving the volumes of a loaded fleet, whose disks stall for seconds. Now the sealed recovery continues as the one that `node_timeout` would start (`coordinator/stalled_mirror.go`). Four conditions answer that fear.

| Condition | Without it |
|---|---|
| The mirror's own answer says that one disk write has run for 1 s | A mirror whose seal only waits for several commits would lose its groups. A status can also be outdated, as after a pause of the region |
| The owner does not report a stalled disk too, or a third node of the region works | A stall of a region's storage would move all its volumes before `region_timeout` |
| The candidate lacks only the mirror's tail, is compared, and has room | A long fetch would hold the group after the mirror had resumed |
| The mirror has a copy | A stall would shorten the wait that `--local-copies 1` has chosen |

An independent test of this fix showed that the third condition bounds the fetch only by sequence. On a link of 50 KB/s the tail held the group for up to 35 s, although the mirror had resumed after 6 s. A pending fetch therefore ends once the mirror's node works again (`TestResumedMirrorEndsASlowBypass`).

Waiting until the node reports `disk_hung` was rejected on paper: a stall that begins with the seal would then take over 6 s.

| Real processes, one writer, one run each | Writable after the owner's kill |
|---|---|
| Before, the disk hangs at the kill | 30.6 s |
| It hangs 1.5 s before the kill | 4.0 s |
| At the kill | 3.7 s |
| 2.7 s after it | 5.6 s |

No run lost a write. The fleet was not measured again.

**Cost.** One more commit of the quorum for the first such recovery of a process, and a directory update of every node. A first attempt gives a slow disk 1.5 s instead of 2 s, and a repeated one the whole time. A stall of the mirror of 1.5 s during a takeover sends the volume to another region for at least `node_timeout`.

**Tests.** `test/simulation/stalled_recovery_test.go`. Three mutations cover the rules of safety.
