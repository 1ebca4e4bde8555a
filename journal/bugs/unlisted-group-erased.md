# Nodes erased every group that the quorum did not list

**Found by** a review of this journal.

**How it showed.** By reading: a restored or corrupt quorum can lack a record, and neither fault is always detected. In a simulation that hides one record from a new leader, every replica was erased.

**Cause.** Absence from a complete assignment was the only sign of a deletion.

**Fix.** The transaction that deletes a group stores a tombstone. A node that is not assigned a group stops serving it, keeps it and reports it. The controller permits its removal for a tombstone, or for a record that is at least as new and does not name the node. Otherwise `status` warns, and the group returns with its record or with a rebuild.

The rule applies from cluster format 3, because an earlier controller writes no tombstone. The version rises only once every node has applied a complete assignment.

**Cost.** A node that restarts frees a deleted group one poll later. The quorum keeps 32,768 tombstones, and more while a node is away. An unlisted group takes space until a rebuild, or until the node is emptied.

**Tests.** `TestGroupWithoutRecordIsKeptAndNotServed` failed without the fix. `TestRebuiltQuorumDeliversTombstoneToAbsentNode` and `TestOldestTombstonesAreEvictedOnceEveryNodeHasAppliedThem` cover the tombstones.

**Lookups.** Commands at first answered `not_found` for an unlisted volume, which a host takes for a deletion. Nodes now report the names and the tenant of each unlisted group, and a lookup returns `unavailable`, except to another tenant. A new leader does the same for every unknown name until the nodes have reported, which costs up to 3 s. `TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent` failed without that.

**Lookups at the nodes' revision.** A changed test met this case by chance. A node that had the revision of a new leader's snapshot got no complete assignment, so it never reported the group as unlisted, and lookups returned `not_found`. The leader now looks for groups without a record or a tombstone in each node's [list of copies](../copy-reports.md). It commits one revision, and tells that node. Until the node has answered, every unknown name is `unavailable`. A complete assignment after each election would have done the same, at the cost of sending every record again. `TestRecordLostAtTheNodesRevisionIsNotReportedAsAbsent` fails without that. A node of 77829a80 lists no copies.
