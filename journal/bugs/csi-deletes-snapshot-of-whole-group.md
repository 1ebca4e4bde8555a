# DeleteSnapshot of one handle deleted the snapshot of a whole group

**Found by** an independent test of the Kubernetes driver, as a lead from the code.

**How it showed.** A snapshot from `snapshot create` has one handle for each volume of its group. Deleting one removed all.

**Cause.** The cluster deletes a snapshot for the whole group. Only the driver's own snapshots have a single handle.

**Fix.** DeleteSnapshot refuses a snapshot that has another handle, and names `snapshot delete`.

**Cost.** Such a VolumeSnapshotContent with the policy `Delete` stays until that command has run.

**Test.** `TestCSIRefusesOtherParametersAndSharedSnapshot`.
