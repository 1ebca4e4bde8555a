# The Kubernetes driver

Databases in Kubernetes need claims. These choices were reasoned, not measured.

| Choice | Rejected option, and why |
|---|---|
| The node attaches, in NodePublishVolume | ControllerPublishVolume: an attachment belongs to its process. Staging: a replacement pod would inherit a failed mount |
| Format only what was read as zeros, with a marker during `mkfs` | Trusting `blkid`: a read error looks like a blank device |
| `max_iops` marks an incomplete restore | A block in the volume is not written atomically with its creation, and a pod can overwrite it. A field in the quorum would be cleaner, and needs a format change |

Wrong guesses: snapshots could be declared without restores (csi-sanity failed 2 of 57 cases), and the test's guests could have two emulated processors (one of two kernels panicked).
