# Promoting the mirror

## The problem
At d70e919 a dead owner stalled its volumes for `node_timeout`, and they then moved to another region. A client of `attach` still sees 30.2 s with `--local-copies 1`. An owner with a hung disk never lost its volumes.

## Can d70e919 lose a synchronous flush at an owner's restart?
Not through the two rules about remote followers. A model of the protocol has a counterexample for each, and `remote_followers_test.go` replays both. One remote follower confirms a flush, the owner loses power before the floor covers it, recovers to itself, and its region is then lost.

| Rule | d70e919 | Why |
|---|---|---|
| A restart keeps every remote follower, also a lost one | Passes | `reassignFollowers` runs only if the owner's node changes |
| None is removed before the fork is confirmed | Passes | Retirement needs `is_serving`, or else raises the floor to the fork |

Both tests check that the floor is below the flush, and each fails under its mutation. The second then loses the flush: "ends at fork 2, although sequence 3 was flushed synchronously". The first rule held only by the comparison of node names, which a promoted mirror would have broken. So the simulation now checks it at every recovery within a region.

## Why a hung disk never failed over
The first guess was that `lastUpTime` should ignore a node that reports a stalled disk. The cause was in the followers. A stalled node sends no lease message, its peers close its sessions after 20 s, and it opens its log sessions again. Accepting any session counted as contact, so its silence never reached 30 s. Now only the lease session counts, and the coordinator needs no special case.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose silence counts | That at each of the group's remote followers | The coordinator's downtime restarts with each leader. For an owner that it still reaches, it begins only after 3 s of isolation |
| Is the mirror ready? | A preview of its seal, during the lease wait | A new coordinator has no report of a dead owner, and an old report does not show that the mirror restarted |
| Node or region? | The followers must still hear the mirror | A controller in a cut-off region reaches the mirror |
| A hung disk | The same 3 s of silence, after the 2 s that detect it | Acting at once would save about 3 s, and move every group for one commit of 2 s |
| The new floor | The highest of the floor, the remote ends and every horizon | With only an empty witness sealed, the floor could be below data that is already compacted |
| Storms | Three rounds for each node, then the required silence doubles | A limit on groups would delay a real failure, which takes all of a node's groups at once |
| A failed region's standby | Retired only if the mirror is complete | Other groups gain no fast promotion from it |

The rejected options were reasoned about, not built. The limiter's constants are a judgment, and no measurement chose them.

## What failed first
- An owner that was cut off from all nodes, but not from the controller, reported its mirror as unresponsive. The record dropped the mirror 1 s before it was due for promotion. Now a mirror that answers the controller is dropped only if another region hears the owner.
- A retired standby made its volumes `exposed` instead of `degraded`, although it kept its copy.
- Two mutations survived. Skipping the fetch lost nothing, since the seal's own commit stores a short tail; the test now requires the fetch. Omitting a backfill's horizon was hidden by the log, which carries it too; the test now blocks the log.

## Measurements
Virtual time in the simulation, from the fault to the first acknowledged write. Round trips are 40 to 100 ms, and clocks are up to 10% off. Each row covers four seeds with no region, the standby's or the witness's failed.

| Fault | Range |
|---|---|
| Kill, pause or partition | 3.6 to 4.5 s |
| Return with an empty disk | 3.7 to 4.5 s |
| Hung disk | 5.3 to 6.4 s |

The lease wait of 3.75 s is nearly all of the first two rows. Real processes on one shared, loaded machine of 32 cores paused a client of `attach` for 4.04 s and 4.17 s (one run each for a destroyed owner and for one that returns empty).

A planned handover takes four round trips: seal, fetch, commit, and the fork's confirmation. The seal's way out is not part of the pause, and the delivery of the record is. With round trips of 72 to 90 ms, 16 simulated handovers paused writes for 245 to 305 ms with the controller in the volume's region, and 330 to 440 ms otherwise. That omits the client's search for the new owner. Storing the tail in the seal would save one round trip, but every seal of a mirror would then wait for that.

## The resulting rules at e91757d

A mirror with a complete copy takes over from its owner by the same procedure (`coordinator/promotion.go`), and only if no acknowledged write is lost.

| Form | What ends the epoch | The old owner becomes | Report |
|---|---|---|---|
| Silent owner: dead, paused, cut off, or with a hung disk | The seals of all remote followers, then the lease wait or a [fence in memory](../docs/explanation/fencing.md#leases) | An uncounted replica | `node_loss` |
| Slow owner | The same | An uncounted replica | `slow_node` |
| Planned handover | The seals of the owner and a remote follower | The mirror | None |

Three steps differ from a failover to another region:

- The mirror's tail must become durable. After a failure the fetch always runs for that. In a handover the seal stores the tail.
- The floor rises to what another region is known to hold, not to the fork. The new owner ships the rest before it serves.
- Every remote follower stays in the record, even one whose disk is lost. None is retired until another has confirmed the fork, since it may be the only one that confirmed a synchronous flush. An owner's restart follows this rule too.

A seal cannot be undone, so a silent owner is replaced only if all of these hold (`coordinator/promotion_trigger.go`):

- Every remote follower answers the controller, and has had no lease message from the owner for 3 s. A node stops those messages once its disk has hung for 2 s.
- Every remote follower still hears the mirror, which keeps its sessions to them open. The loss of a whole region therefore promotes no mirror.
- The mirror says that it is synchronized, and it or another node of the region has a copy.

While a returned node catches up, the mirror holds only the tail. The returned node's copy is then promoted (`coordinator/local_copies.go`). It first fetches what it lacks from the remote followers and the mirror, which adds to the outage. The same applies to a mirror whose copy has a hole.

A planned change keeps a synchronized mirror. Writes wait for the mirror's replacement as they do for the mirror, and after a handover the old owner is synchronized from the start of the epoch.

A node can lose its groups three times in a row after 3 s of silence. Each further time doubles the silence that is required, up to 48 s or `node_timeout`. The count falls by one each minute.

A follower in a failed region cannot be sealed. So a group with a complete mirror retires that follower once the other is current (`coordinator/failed_regions.go`). A retired standby keeps its copy, and takes its role again when its region returns.
