# A rebuild undid a deletion that some nodes had applied

**Found by** an independent test of the operator's tools.

**How it showed.** A deletion returned while both remote followers were down. The home region and the quorum were then lost, and the rebuild restored what was deleted. After the failback, a restored member of a group read as zeros and discarded every write, and a restored snapshot read as zeros. A restored plain volume worked, until a second rebuild erased it.

**Cause.** A deletion committed once the owner had applied it, and a rebuild may lack one region. That region kept the effects: freed versions, the store's permanent mark of a deleted volume, and a tombstone that overrode every record.

**Fix.** A deletion commits only once nodes of two regions have stored its mark durably, so a rebuild without `--force` finds it. For a forced one, a node clears the store's mark when a record lists the volume, and drops the tombstones of the groups that a rebuilt quorum has. A rebuild ignores a tombstone if a later quorum than that node's lists the group.

**After a forced rebuild,** a node that had applied the deletion still lacked the restored data. Always discarding its replica was rejected: if only a witness missed the deletion, every full copy of the group's other volumes would be discarded. The replica now stores what it has freed, and reports that in its seal.

| Case | Result | Test, which failed before |
|---|---|---|
| The recovery seals such a replica | The new epoch repeats the deletion. Nothing has been served since the first one | `TestRecoveryRepeatsDeletionsThatForcedRebuildUndid` |
| The epoch began without it | It may have new writes, so the replica is discarded and copied again | `TestReplicaNeverServesVolumeThatItHasFreed` |
| The node had removed the whole group | The deletion is repeated only at fork 0, since a higher one comes from intact replicas | `TestRestoredGroupWithoutDataIsDeletedAgain` |

The first attempt lacked the third row, on the guess that a recovery would refuse an empty owner. On real processes the volume read as zeros when only its witness had missed the deletion. The second row costs a full copy of the group. A forced promotion of a lone witness still empties the volume, and reports that loss.

**Cost.** A deletion waits while both remote followers are unreachable, until one returns or is replaced. The volume is not served in that state either.

**Tests.** `TestDeletionWaitsForSecondRegion`, `TestVolumeThatIsListedAgainKeepsNewWrites`, `TestSecondRebuildKeepsGroupThatForcedRebuildRestored` and `TestTombstoneOfEarlierQuorumDoesNotDeleteRestoredGroup` failed without the fix. The three scripts now stop at their deletion, which waits. With that error ignored, the member and the snapshot stayed deleted, and the plain volume, whose deletion never finished, was intact after both rebuilds.
