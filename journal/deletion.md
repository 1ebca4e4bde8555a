# Deletions and the order of administrative commands

## The problem

A review of d70e919 read a deleted volume from its old owner while a new volume of the same name was served.
Once, `create` after a successful `delete` failed with `already_exists`.

The scenarios in `test/simulation/deletion_test.go` and `commands_test.go` were written first, and showed five causes.

| Cause | Symptom |
|---|---|
| A deletion only removed the record. Leases are per node pair, so an owner that heard no controller kept its lease. | The deleted volume was served without a time limit. |
| Reads of snapshots and drills checked no lease. | An isolated standby or former owner served them after the deletion. |
| A deposed leader answered from its cache for up to 2 s. A refusal needs no commit, so no conflict corrected it. | `already_exists` after `delete` |
| The client sends a call to all controllers after 300 ms. The request's ID was stored only in the object that it created, so a deletion erased it. | A delayed copy of `create` restored the volume, and the next `create` gave `already_exists`. |
| Six commands had no request ID, and a group remembered only its last move's. | Delayed copies resized and promoted a later volume, and undid a later move or the cancellation of a drain. |

Which of the third and fourth causes the review met is unknown. Both reproduce its message.

## Fencing a deletion

Only the last option was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| Remove the record, then wait | The name is free during the wait, and a new leader does not know that it must wait. |
| Seal the epoch as a recovery does, then remove the record | It needs no new state, but deleting a snapshot would disconnect the database. If the owner hears no controller, the rest of the group would stay down. |
| Let the followers' grants carry the whole record | A record's revision means nothing after a quorum rebuild, and a grant could restore a group on a node. |
| **Mark, fence, remove** | A second commit, and a poll in between |

The mark is in the group's record, so any coordinator finishes the deletion. Normally the owner's next status shows that it has applied the mark.
Otherwise the remote followers add a seal to their grants, with a catalog of what may still be served. Listing what remains, instead of
what was deleted, bounds the seal at 96 IDs and lets each seal replace the previous one. An owner of d70e919 ignores the catalog and seals the whole epoch, which is safe.

If the owner and a remote follower are both unreachable, nothing shows that the owner has stopped, so the deletion waits. d70e919 reported success there.

## Snapshots and drills

| Option | Objection |
|---|---|
| Close a snapshot's readers with the epoch | A backup would fail at every switchover, and drills stay uncovered. |
| Record drills in the quorum, and wait out their lifetime | The lifetime is up to an hour, and a delayed call extends it. |
| Let the standby take leases from its peers | A node with an outdated record asks nodes that have left the group, and that nobody seals. |
| **A read lease from the controller** | Such reads wait while the quorum is down, and the first one waits for two polls. |

The owner needs no read lease, so snapshots stay readable there without the quorum. A node requests one only while it has such readers.
The first version forgot that a removed node is awaited by no deletion. `node remove` now waits for that node's read lease.

## Commands

Each command begins with a linearizable read (Raft's ReadIndex), and waits until the cache has that revision. A shorter leader lease would have saved the round trip, but would depend on clocks.

One table of request outcomes covers every command that changes a record. The alternative, an expected object ID in each request, cannot protect a creation, a drain or a refusal.
Refusals are recorded because of this order: `create` is refused, `delete` succeeds, and the delayed copy of `create` succeeds.
Every transaction of a request requires that its outcome is absent. Without that, a timed-out `node add` committed after a later `node remove`, since the node's key was absent again.
A request with one transaction records its outcome in it. With several it needs one more commit, because transactions that change the same key cannot share a proposal.

## Cost

Milliseconds for each command, in three alternating runs. The local cluster had one node in each region, the default round trips and empty volumes.
The machine had 32 cores and a load average of 52 to 57 from other work, so the figures are noisy.

| Command | d70e919 | Now |
|---|---|---|
| `volume create` | 142, 382, 244 | 173, 336, 500 |
| `volume list` | 53, 253, 140 | 111, 243, 245 |
| `volume delete` | 110, 565, 371 | 386, 638, 955 |
| Create 4,000 | 603, 1,427, 820 | 712, 1,276, 936 |
| Delete 4,000 | 491, 1,121, 1,015 | 959, 1,438, 1,672 |
| Delete just after the owner is killed | 952, 797, 845 | 4,882, 4,634, 4,796 |

## Mistakes in the tests

- One of 8,000 seeds reported a reply after a deletion. The client had closed that connection, and the NBD server drops such replies. The check was wrong, and now ignores them.
- The scenario of the stale leader passed without the linearizable read, because a node's status showed that leader a later revision. It now cuts those calls.
- The 300 fixed seeds passed without read leases. The first guess was that the workload closes a drill's connection too soon, but keeping it open changed nothing: the simulated drills lived for 4 s, and expired during the deletion's wait. A lifetime of 20 s was not enough either, since the partition seldom hit the standby. It now does so in half of the cases, and the fixed seeds fail without read leases.
