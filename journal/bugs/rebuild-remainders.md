# What a rebuild still got wrong after its fixes

**Found by** an independent test of the fixes of rebuilds and deletions. Each case repeated on real processes, and passed its control.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A volume that a rebuild of a044907 had restored was erased by the next rebuild | That release kept the tombstone, which won at an equal generation | A tombstone is void if a node has both it and a live record of the group | `TestTombstoneIsVoidIfItsNodeHasAdoptedTheGroupAgain` |
| An absent old owner's intact store was declared lost, so its lost writes were never listed | Identities were inferred only from roles | They are also inferred from reports | `TestRebuildKeepsTheStoreThatOnlyAReportNames` |
| A restored unlisted group took a live group's name | Only volumes' names counted as a clash | The group's name counts too | `TestUnlistedGroupDoesNotTakeTheNameOfALiveGroup` |
| The same stale tombstone, on a node that no longer holds the group (by reading) | Tombstones were voided only when a node joined another quorum | The assignment that raises a node's format version voids them too | `TestUpgradeVoidsTombstoneOfExistingGroup` |
| A volume deleted under a044907 was `unlisted` once a removed node was added again | That release kept no tombstone | That same assignment removes what it omits, if the node's records are of this quorum | `TestAssignmentThatRaisesFormatSettlesEarlierDeletions` |
| A rebuild listed a deleted volume whose standby had missed the deletion and whose witness had lost its disk | Only the group's own nodes got its tombstone, once | A new store gets every tombstone, at 8 bytes each | `TestNewStoreRemembersDeletionThatStandbyMissed` |
