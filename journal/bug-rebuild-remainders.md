# What a rebuild still got wrong after its fixes

**Found by** an independent test of the fixes of rebuilds and deletions. Each case repeated on real processes, and passed its control.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A volume that a rebuild of a044907 had restored was erased by the next rebuild | That release kept the tombstone, which won at an equal generation | A tombstone is void if a node has both it and a live record of the group | `TestTombstoneIsVoidIfItsNodeHasAdoptedTheGroupAgain` |
| An absent old owner's intact store was declared lost, so its lost writes were never listed | Identities were inferred only from roles | They are also inferred from reports | `TestRebuildKeepsTheStoreThatOnlyAReportNames` |
| A restored unlisted group took a live group's name | Only volumes' names counted as a clash | The group's name counts too | `TestUnlistedGroupDoesNotTakeTheNameOfALiveGroup` |

**Open, not attempted, and without a test:**

- The first fix needs a node that has the stale tombstone and still holds the group. Sending `existing_group_ids` in every complete assignment would void the others.
- A quorum that is bootstrapped in mid-upgrade raises the upgraded nodes to format 3, because `HandleRequest` adopts the version of any poll. One trim of an unwritten range then stops replication to the old followers. A node should adopt only its own quorum's version, and a rebuild should refuse while a node has an older format.
- A volume is deleted while its standby is down, the witness's disk is replaced, and the home region and the quorum are lost. The rebuild lists the volume again, as `blocked`. Only the group's own nodes get its tombstone, once.
- `listStayingArchiveNodes` counts a holder of lost writes however long it is down, so its copy is not replaced.
