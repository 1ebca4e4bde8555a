# A returned region waited for an upgrade without saying so

**Found by** an independent test of the operator's tools.

**How it showed.** During an upgrade from d70e919, a region of that release failed and returned. With one snapshot in the cluster, it stayed `resyncing` until its nodes were upgraded, and `status` gave no cause.

**Cause.** A returned region is now [compared whole](bug-region-active-before-comparison.md), and d70e919 computes no digest of a snapshot.

**Decision.** The wait stays, as a cost of that fix. Accepting a comparison without the snapshots was rejected on paper: the region would get volumes before it is verified, which is the bug that the fix removed. `status` now names the nodes to upgrade, and the changelog has that step.

**Test.** `TestWarningNamesStandbyThatCannotCompareSnapshots` covers the warning. `TestSnapshotIsComparedWithOutdatedStandby` is expected to fail: its standby ignores the field that d70e919 lacks, and refuses with the same error.
