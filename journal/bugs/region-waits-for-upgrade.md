# A returned region waited for an upgrade without saying so

**Found by** an independent test of the operator's tools.

**How it showed.** During an upgrade from d70e919, a region of that release failed and returned. With one snapshot in the cluster, it stayed `resyncing` until its nodes were upgraded, and `status` gave no cause.

**Cause.** A returned region is now [compared whole](region-active-before-comparison.md), and d70e919 computes no digest of a snapshot.

**Fix.** That release can scan the versions below its horizon, and pin a sequence above it. The owner now reads an older snapshot's versions from such a standby and computes the digest itself, and pins a newer one (`transfer/outdated_standby.go`). Accepting a comparison without the snapshots was rejected: the region would get volumes before it is verified.

**Cost.** Each snapshot's data crosses the link once, after a wait of 5 s for the refusal that identifies the release. Upgrading the node is faster for large volumes, so `status` still names it.

**Test.** `TestSnapshotIsComparedWithOutdatedStandby` failed before the fix, and also requires that a difference in one snapshot is found. On a local cluster, a returned node of d70e919 with six snapshots was `active` after 15 s, and the failback succeeded.
