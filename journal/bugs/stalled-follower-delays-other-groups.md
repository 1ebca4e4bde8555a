# One stalled follower delayed the recovery of groups that it does not hold

**Found by** reading the recovery's code after a run of the whole fleet, whose disks stalled for seconds.

**How it showed.** In the simulation, one follower's disk stalled for 1.9 s at the first seal of a region's failover. Groups without a replica on that node got their new owner after 1.9 s too.

**Cause.** A batch of up to 1,000 recoveries waited for the seals of all its nodes, and a node answers once its seals are durable. The call's timeout is 2 s plus 2 ms for each group.

**Fix.** After 500 ms, the recoveries that have all their answers continue. The others become a batch of their own, which keeps waiting for the same calls (`coordinator/seal_round.go`). Every cause of a recovery uses this path.

**Rejected.** Continuing each recovery at its last answer would split a healthy failover into many quorum commits.

**Cost.** A batch with late nodes makes more quorum commits.

**Test.** `TestStalledFollowerDelaysOnlyTheFailoverOfItsGroups`. The groups that have a replica on the stalled node are [another bug](takeover-waits-for-stalled-follower.md).
