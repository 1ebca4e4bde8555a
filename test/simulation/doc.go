// Package simulation runs the production replication engine, coordinator and store of a whole cluster on one
// thread, in virtual time, with simulated clocks, networks, disks and quorum. One seed decides everything.
//
// The environment is in simulation, process, network, node and controller; what happens to it is in client,
// administration and faults; the checks are in model, epochs, replicas and liveness.
// docs/explanation/testing.md shows how to run it.
package simulation

// # Faults and checks
//
// A seed takes about 90 ms of one core on a busy machine, and `GOMAXPROCS` limits the cores. It
// reproduces a run exactly, for as long as the code is unchanged.
//
// Part: content
//   - Process faults: Kills, shutdowns, pauses, power loss of a node, a region or all three, also
//     inside a disk operation.
//   - Disk faults: Dropped and torn writes, stalls, failed writes and syncs, full, empty and
//     restored disks, flipped bits.
//   - Network faults: Silent partitions of regions, links, nodes and host pairs, one-way
//     partitions, slow links, resets; lost, late and duplicated calls.
//   - Clock faults: Rates of 0.9 and 1.1, and frozen, slow and fast clocks.
//   - Quorum faults: Outages, elections, a stale second coordinator, stalled watches, transactions
//     that commit after their timeout, loss and rebuild.
//   - Commands: Deletions and listings also go to stale coordinators, and requests are repeated
//     after they have returned. No listing may be outdated, no copy may take effect, and no reply
//     may follow a deletion.
//   - Client faults: Two clients lose replies, replace their connections, and resend their
//     unanswered writes to each new owner.
//   - Checked during the faults: Each reply, confirmation, new epoch and loss report, and a sample
//     of the replicas, against an exact model of every epoch's log. A sample of the
//     acknowledgements, confirmations and seals must survive a power loss at that moment.
//   - Checked at each discard: When a record releases a replica or a node evicts one, reachable
//     stores have all its ranges, and remote stores those of a remote replica.
//   - Checked against the stores: `TestRandomFaultsWithStatusChecks` lists the volumes during the
//     faults. Each protection state and number of full copies must have been true within 5 s:
//     neither too high nor too low.
//   - Checked after them: Within two minutes every region is active and every volume writable and
//     protected; reports list each lost write with its data; the owner and the standby hold the
//     whole log, and no other node holds data.
//
// The checks follow the product's limits:
//
//   - Each acknowledged write must be in another region after 5 s, if its owner or else its mirror
//     has had a working path to a remote follower. A kill, a pause or a power loss of the owner, a
//     move, and a fault of any other node or path exempt nothing.
//   - A request may get `ENOSPC` only if a node of its group is at least 90% full, and the request
//     needs space.
//   - After a clock has run more than 10% from true, an old owner may answer after the fence and
//     the 5 s window is not checked. The prefix, the reports and synchronous flushes still are.
//   - After two failures, such as two lost disks, the simulated operator may use `promote --force`.
//     After one, recovery must need nobody.
//   - A disk is restored only to a state older than the last one that the quorum recorded for it.
//     Scripted scenarios cover the later states, which only peers know.
//   - If a bit flip hits the only copy of a write, that block alone may fail, and the group must
//     recover without an operator.
//
// The fixed seeds must also reach every code path that `seeds_test.go` lists. The tests
// `TestRandomFaults...` run a tenth as many seeds with full nodes or stalled sessions, or after a
// failover away from home, a rebuild or the restart of a full node. `TestRandomFaultsWithClones`
// runs 150 seeds, or `-clone-seeds`, that also clone volumes and then delete or move their sources.
//
// The NBD server, the transport and etcd are outside the simulation; `test/e2e` covers them. For
// placement at fleet size, `internal/coordinator` has a model whose nodes store no data. `go test
// ./internal/coordinator -run - -bench Failback` moves 40,000 volumes on 300 nodes in it.
