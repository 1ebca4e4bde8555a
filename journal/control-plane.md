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
