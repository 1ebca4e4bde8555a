# An upgrade left both Kubernetes controllers at the previous release

**Found by** an independent test of the clients.

**How it showed.** The operator imported the new image under the same tag, and applied the manifests. Every rollout succeeded, but `epochvol-controller` and `epochvol-recovery` kept the pods of 77829a80.
That release then [fenced a node during its unmount](finished-jobs-files-lost-to-fence.md), and a finished Job lost all 8 of its files.

**Cause.** Neither pod template had changed, and the image's tag has no version.

**Fix.** Every pod template has an annotation that names the previous release, so each release changes it. A versioned tag was rejected: a release is named by its commit, which its own manifests cannot contain.

**Cost.** Each release restarts every pod of the driver.

**Test.** `TestEachReleaseChangesEveryPodTemplate` compares the annotations with the changelog.
