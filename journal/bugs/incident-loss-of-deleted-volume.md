# An incident's loss stays unknown if a volume is deleted while its report is open

**Found by** an independent test of the operator's tools. The bug is open.

**Symptom.** One of a tenant's two volumes was deleted while the failed region was away. After the return no report was open, and the tenant's `lost_write_count` stayed `null`.

**Cause.** Only the old owner can count a group's lost writes. It gets the group's tombstone instead of the record with the fork, and deletes its replica without a cut. The incident's entry keeps its lower bound.

**Rejected.** Treating the entry as known at the deletion gives the expected count in the original case, where the deleted volume was idle. It presents a lower bound as exact whenever that volume has lost writes, which is worse than `null`.

**Why it is open.** An exact count needs the fork in the tombstone, and a node that counts and reports before it deletes. That changes the deletion protocol, and was too late for this release.

**Test.** `TestIncidentCountsLostWritesOfDeletedVolume` is expected to fail. It also refuses a wrong count.
