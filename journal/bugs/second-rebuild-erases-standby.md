# A second rebuild erased the only standby

**Found by** an independent test of the quorum's fixes.

**Symptom.** A standby missed an epoch and a snapshot. The home region was lost, and a forced rebuild lacked the witness. A second rebuild with the witness emptied the standby, so the volume had no data.

**Cause.** A rebuild skips snapshot and volume IDs, and a replica took each skipped ID for a deletion that it had applied. The second rebuild listed one in a later epoch, so the replica discarded itself, to be copied from an owner that no longer existed. Within one epoch it reported the ID instead, which makes the recovery delete that snapshot or volume.

**Fix.** At a rebuild, a replica saves its end and the highest IDs in its record, pins, log and index. While it has not grown, a higher ID is no deletion. A replica that did free a snapshot stays whole under a rebuilt record, and the recovery deletes only that snapshot.

**Cost.** One optional field in a replica's metadata. A replica that has really freed blocks of a volume that a later epoch lists still discards itself.

**Tests.** `TestSkippedIDIsNoDeletion` and `TestFreedSnapshotDoesNotDiscardReplicaBeforeRecovery` failed without the fix, and the script that showed the bug passes. `TestSkippedVolumeWithFreedWriteIsReported` covers the opposite mistake.
