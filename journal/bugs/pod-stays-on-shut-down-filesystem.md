# A pod stayed on a filesystem that had shut down

**Found by** an independent test of the clients.

**How it showed.** An I/O error such as `ENOSPC` aborted the journal. The pod kept running on a filesystem that refused every write, and the new pod of a rolling restart got the same one.

**Cause.** The recovery controller knows only generations and attachments, and both were intact. The node mounted a device's present filesystem for each further pod.

**Fix.** The node probes each filesystem every 5 s and before each mount. It removes the attachment of one that has shut down, which can write nothing more, and the controller's rule for a missing attachment replaces the pods.
The node refuses a new pod until the old mounts are gone, because a new attachment would hide the failure from that rule.

A false result would discard a working filesystem's cache, so each probe is a proof. They come from the sources of Debian's 6.1 and 6.12:

| Filesystem | Proof |
|---|---|
| XFS | `stat` returns `EIO` |
| ext4 in 6.12 | `getxattr` returns `EIO`, while `listxattr` can read the same blocks |
| ext4 in 6.1 | It has counted an error, and `removexattr` of an absent name returns `EROFS` on a writable mount while the superblock has `needs_recovery` |

| Rejected | Why |
|---|---|
| The option `ro` in the mount table | The first attempt. The test showed that Debian's 6.1 no longer sets it after an abort |
| Failing the device at its first error | ext4 survives a failed write of data, and a raw device's program may too |
| CSI's volume condition | The kubelet only makes an Event of it, behind a feature gate |
| Attaching again at once for the new pod | An old pod that no rollout deletes would stay |

**A false result in the first fix.** An independent test let ext4 count an error and continue, and then remounted one of two mounts read-only. The other mount returned `EROFS`, and the node released the volume.
The superblock's option `ro` cannot rule that out, since older kernels set it at an abort. The feature `needs_recovery` can: a remount or a freeze clears it, and an abort does not.
A remount returns `EROFS` before it has written the cache, so the probe waits for it with `syncfs` and is repeated. That order comes from knowledge of the kernel, and no test covers it.

**Cost.** The old pod's reads fail too, about 10 s before its deletion. A pod without a workload controller blocks new pods of its node until it is deleted. An ext4 that continues after an error gets one direct read and one small transaction every 5 s.
If the plugin restarts within those seconds and a new pod mounts first, the old pod is not deleted. `TestRestartedCSINodeRefusesNewPodBesideShutDownFilesystem` is the expected failure for that.

**Tests.** `TestCSIGivesReplacementPodWorkingFilesystem` and its variant for Linux 6.12, which was the expected failure. They also keep a read-only remount, an error without an abort, and both together. `TestPlanActions` covers the deletion. The two were not run together under a kubelet.
