# `full_copy_count` was 0 after an election, and 1 during a failback

**Found by** independent tests of the status page and of leads from the code.

**Symptom.** With the owner and the active controller lost together, the count was 0 for over 8 s beside a complete standby, and stayed 0 while the recovery was blocked. In a failback it was 1 for under a second.

**Cause.** Only a serving owner's status described the followers. A new controller has none, a sealed owner's is empty, and each epoch cleared it. The API had no value for an unknown count.

**Fix.** [Each node reports its own copies](../copy-reports.md). The count is `null` while a node is not judged yet, beside `min_full_copy_count`. `max_lag_seconds`, `corrupt_block_count` and a node's `live_bytes` turned an unknown into 0 too, and are now `null`.

**Cost.** A report visits each replica of the node, and sends 8 bytes for each copy if any has changed. Programs must accept `null` in those four fields.

**Tests.** `TestFullCopyCountIncludesStandbyAfterElection` and `TestFullCopyCountIncludesFormerOwnerDuringFailback` failed without the fix. `TestFullCopyCountOmitsOutdatedStandby` and `TestRandomFaultsWithStatusChecks` check the other direction.
