# A takeover waited for a follower whose disk stalled

**Found by** reading the recovery's code after a run of the whole fleet, and shown in the simulation.

**How it showed.** The owner failed while the disk of its standby, witness or mirror stalled for 15 s. The takeover took 19 to 23 s. A disk that hung for good blocked the volume for good.

**Cause.** Each remote follower can grant a lease, so each must be sealed, and a node answered a seal only once that was durable. Five places also had their own test of who must answer.

**Fix.** A node answers from memory once its disk has not finished a write for 1.5 s (`replication/volatile_seal.go`). `coordinator/fencing_followers.go` has the one rule of who blocks a recovery.

- A remote follower's answer ends its leases, and bounds what it may have confirmed. The fork must reach that bound from other replicas. The bound raises no floor, since it may not be durable.
- A mirror's answer lists its tail, which it serves from memory. It cannot own the group, so the standby takes over after `node_timeout`, without loss, as beside a mirror without a copy.

**A crash removes such a seal,** and a lease covers all groups of an owner. The follower's next process would keep a cut-off old owner in service, with stale reads.

| Option | Result |
|---|---|
| The follower seals when it adopts a later epoch | Rejected on paper. The record may no longer name it, and its disk may never have had the group |
| The group's record lists the seal until the follower stores it | Rejected on paper. A deletion of the group removes the entry, and a dead follower could never be removed |
| An owner takes a lease only from an incarnation that its directory lists | Built. It is safe, because the directory arrives with the new epoch. But an owner that no controller reached lost its volumes once both followers had restarted, and two existing tests failed |
| The same, only after an incarnation that the quorum has marked as having answered from memory | Chosen. The mark is one field of the node's record, and needs no removal |

The epoch commits only while the node's record still has the incarnation that answered. An owner of 77829a80 ignores the rule, so its followers give no usable answer from memory.

**A fetch** leaves a stalled source after about 5 s, since that node is silent from 2 s on. The suspected 20 s did not show. But the next attempt needed that node's seal, and now omits it as a source: `TestFetchLeavesAStalledSource` measures a takeover of about 9 s.

**Not done.** Leaving the region at once when the mirror stalls. Disks of a loaded fleet stall for seconds, and the volume would then be away for at least `node_timeout`. That case stays open: `TestTakeoverDoesNotWaitForAStalledMirror` measures 19 s for a stall of 15 s.

**Cost.** One more commit of the quorum for the first such recovery of a process, and a directory update of every node. A first attempt gives a slow disk 1.5 s instead of 2 s, and a repeated one the whole time.

**Tests.** `test/simulation/stalled_recovery_test.go`. Three mutations cover the rules of safety.
