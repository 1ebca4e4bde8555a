# An epoch or a follower that a rebuild had missed gave a volume two owners

**Found by** an independent test of takeovers, as a lead from reading the code. It was then shown on real processes, also with 77829a80.

**How it showed.** East was cut off. North's nodes crashed between the witness's seal and the commit of the failover, so only west stored epoch 2, which named a spare in north. The quorum was lost, and was rebuilt from east and north without `--force`. East's owner got epoch 1001, and acknowledged a write. West returned while the controllers and the witness were down. Its owner returned the overwritten block, and acknowledged a write.

Two more cases of this kind showed in the simulation. In both, a cut-off owner answered a read after its epoch had ended.

- Only the owner had learned of its new witness. The failover after the rebuild did not seal that node, which kept granting leases.
- A follower had [answered a seal from memory](takeover-waits-for-stalled-follower.md), and every other node had restarted. The rebuild lost `volatile_seal_incarnation`, which only the nodes' memory had.

**Cause.** A rebuild reads every epoch that has served. But nothing ended the lost quorum on the nodes: they still adopted its records from an owner's stream, and granted leases to its processes.

**Fix** (`replication/lost_quorum.go`). A rebuild reads the nodes twice. The first read has no effect, and checks that the rebuild can succeed. The second carries a fence, and its answers become the records.

1. A fenced node adopts no new epoch or group from any source, until it joins the rebuilt quorum.
2. A node of a rebuilt quorum follows only an epoch that this quorum has assigned to it, or to the stream's owner.
3. An owner takes no lease from a node of a rebuilt quorum whose records it lacks. For the absent nodes that begins with the fence, and the rebuild waits until their earlier leases have expired.

**Why no missed epoch serves.** An epoch serves once its owner has it and a follower in another region has confirmed its fork. Every node of two regions is fenced, so one of these two is. If that node had the epoch at its fence, the rebuild has read it. Otherwise rule 1 keeps it from the epoch, and later rule 2 or the end of the lost quorum.

| Case | Why it holds |
|---|---|
| A fenced node restarts | It serves only after an assignment that names its new process, which only the rebuilt quorum can send. So the fence needs no disk write |
| A node was paused, and has a call of the lost quorum in its socket | Rule 1 covers assignments and seals too |
| A late copy of the fence | It names the quorum that it ends, so a node of the rebuilt one ignores it |
| The absent owner joins the rebuilt quorum | It ignores the rebuilt record's lower epoch. Its streams name the quorum that has assigned its epoch, and not the one that it has joined |
| A second rebuild | It fences the first one's quorum. The rules compare IDs, since two rebuilds from different nodes can choose the same generation |
| An answering node runs 77829a80 | It ignores the fence, and its answer says so. The rebuild then promises only what it did before |
| An absent owner runs 77829a80 | Rules 1 and 2 hold, since followers apply them. It ignores rule 3, so it can still answer reads on the lease of a missed follower. It cannot lose a seal from memory, since its followers give none |
| An owner of 77829a80 in a rebuilt cluster | Its streams name no quorum. The follower waits for its own assignment, and then closes the log session, so that the start is repeated |

A node that goes back to 77829a80 after the rebuild drops these rules. No document offers that.

**Still open.** The rows on an answering node and an absent owner of 77829a80 permit two owners or stale reads, so they are a known issue. `TestAbsentOwnerOfEarlierReleaseTakesNoLeaseFromForgottenFollower` shows the stale read in the simulation, and is expected to fail. A fenced node could refuse every lease to such an owner, and the rebuild could refuse such an answer. Neither was tried.

**Options.**

| Option | Result |
|---|---|
| Only refuse leases to a process with an earlier quorum's records | Rejected on paper. The absent owner keeps its later epoch when it joins the rebuilt quorum. And a node that was read, but has no assignment yet, still confirms the fork |
| Fence with the only read | Rejected on paper. A refused rebuild would stop the absent owners |
| Store `volatile_seal_incarnation` on the nodes | Not needed with rule 3, and incomplete: a node can get the new epoch from a stream, without the directory |
| Count a follower's lease only after its first confirmation | Rejected on paper. It misses a learner that only the owner knows as counted |

**Cost.** A rebuild reads the nodes twice, and takes 3.75 s longer if one is absent. An owner that its followers hear and no controller reaches stops at the rebuild, and then fails over. After a forced rebuild, an epoch that it has missed gets no more confirmations from the nodes that have joined. In a rebuilt cluster, a follower that races with an owner of 77829a80 reopens one log session.

**Tests.** `test/simulation/rebuild_fence_test.go`, with a mutation for each rule.
