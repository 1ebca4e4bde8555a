# One event loop, and a controller that calls the nodes

## Problem
The protocol must run unchanged in a deterministic simulation, and the quorum's load must follow nodes, not volumes.

## Threading
- **Goroutines and locks, simulated with `testing/synctest`.** Rejected: `select` and the scheduler are not seeded, so a seed would not reproduce a failure.
- **Callbacks only.** Deterministic, but recovery and backfill would each be split over a dozen continuations.
- **Chosen:** one loop for each process, callbacks on the write path, and coroutines (`iter.Pull`) for the procedures. Checksums, decoding, socket calls and disk I/O stay off the loop.

## Who talks to etcd
- **Every node watches etcd** (the starting design). Each node would receive every group's record or need its own key range, etcd would need a client listener with its own authorization, and nodes would need the endpoint selection that a partitioned member defeats.
- **Nodes call controllers.** The same selection problem, one level up.
- **Chosen:** the Raft leader's controller calls the nodes. One call registers a starting node, delivers changed records and returns status and floors. Nodes have no client logic, and the simulation needs two functions: commit and call. The cost: with one link cut the leader must relay through the third region, and an external etcd is not supported, since leadership is read from the embedded member.

## Smaller decisions
- **A resize is not a log record.** Volumes are thin and only grow, so the size is only a bounds check. The owner accepts a write beyond the old size only after it has read the committed record, so each epoch that inherits the write has the size, whatever the standby missed. A log record would add a way to lose a resize that had been reported as done.
- **A snapshot is a marker in the log, and its name is in the record.** The sequence enters the record only once it is confirmed, so no fork falls below a snapshot that was reported as ready.
- **Planned moves and restarts make no report.** Otherwise `failover show` after a failback would hide the report with the lost writes.
- **Holes close together.** Filling only the lowest hole can wait forever: it may close only when the replica is contiguous to the end of the scan, and a second outage puts another hole in between. Each hole keeps its own cursor, and all close when all are scanned.

## The resulting rules at e91757d

The controller whose etcd member is the Raft leader is active. It calls each node four times a second, delivers the records that changed and reads the node's status (`coordinator/poll.go`). If its own link to a region is cut, it calls through the third region's controller. Every change is a compare-and-swap on one group's record, so two active controllers are safe. The floors of all nodes go to the [quorum](../docs/how-to/quorum.md) in one batch a second (`coordinator/floors.go`).

A starting node increments its incarnation on disk and then in the quorum before it serves. A disk that is empty, a file-level copy of an open store (`node/run_marker.go`), or behind the incarnation or the store position that the quorum or a peer has seen, gets a new store ID (`coordinator/registration.go`, `restore.go`). No record counts that store until it has been added as a new follower.

A standby that is still reachable is replaced through a learner (`coordinator/reconciler`). Both receive the log until the learner is complete, so the volume stays `protected`, and a failover has nothing more to fetch. When a move makes the witness the standby, the old standby likewise receives the log until the copy is complete. If either falls 2 s behind, the writers are slowed as for a lagging standby.

A remote follower is removed in two steps: the record marks it, the owner stops counting it, and the record then retires it and raises the floor. A retired follower keeps its data as a source for recovery until the standby is complete, and that data counts toward `degraded`.

A node does no periodic work for an idle group, and omits it from its reports (`replication/idle.go`). The planner skips a group that is healthy and has no step pending. A change of the group's record, its status or one of its nodes makes the planner visit it again (`coordinator/active_groups.go`).
