# A removal destroyed an absent holder's only copy of lost writes

**Found by** an independent test of recent fixes, on a local cluster.

**Symptom.** A holder was down for `rebuild_delay`, and both later holders lost their disks. `node remove` of the first succeeded without `--abandon-lost-writes`. If it ran again while the others were down, the export ignored it, and its drain copied nothing.

**Cause.** Listings, copies and removals considered only the two holders. A separate rule restored an absent holder once both stores were known to be lost. That rule refused the old mirror, even one that had held a full copy.

**Fix.** `listArchiveNodes` returns every node with a copy, and the separate rule is deleted. `absent_mirror_has_copy` distinguishes the old mirror's full copy from its own list. The report takes that list, with its note, if no full copy remains.

**Cost.** The drain of a returned absent holder waits until a holder is reachable, or a new one has copied the writes.

**Tests.** `TestRemovalRefusesAbsentHolderWithOnlyCopy`, `TestReturnedAbsentHolderIsSourceWhileHoldersAreDown` and `TestAbsentMirrorSuppliesListThatBothHoldersLost` failed before the fix. Both original cases pass on a local cluster.
