# The Kubernetes driver

Databases in Kubernetes need claims. These choices were reasoned, not measured.

| Choice | Rejected option, and why |
|---|---|
| The node attaches, in NodePublishVolume | ControllerPublishVolume: an attachment belongs to its process. Staging: a replacement pod would inherit a failed mount |
| Format only what has zeros at both ends and no allocated block between them, with a marker during `mkfs` | Trusting `blkid`: a read error looks like a blank device. Reading only the ends: ext4 leaves its last MiB zero, so a filesystem with a zeroed first MiB was formatted again |
| A claim with a source is a clone, and only a claim that joins an existing group is copied | Copying every claim: its time grows with the data. Refusing the second claim of a group: a database with separate data and log claims could not be restored. A clone cannot join a group, because its base is sequence 1 |
| The volume's record keeps the source's handle as `origin` | Comparing only the settings: a repeated call with another source would succeed with the wrong content |
| A clone ignores its source's settings, and a class of another tenant is refused | Inheriting them: a class without `localCopies` would give fewer copies than it promises. The controller has an administrator's certificate, so the cluster would not stop a claim's author from crossing tenants |
| The deletion of a volume lists the snapshots that it may take with it | A lock in the driver: the provisioner and the snapshotter can lead in different replicas, and 8 of 20 overlapping calls lost a ready snapshot |
| A pod that stays unschedulable with the region's selector is replaced by one without it, and its PersistentVolume records that | Predicting the scheduler: anti-affinity, spread constraints and resources would need its plugins. Only the volumes' node affinity is checked before an eviction |
| `restore_source` in the volume's record marks an incomplete restore, and the cluster refuses every other client | A block in the volume is not written atomically with its creation, and a pod can overwrite it. A sentinel in `max_iops` was tried: a static PersistentVolume could mount the partial copy, and `volume update` could erase the mark |
| The driver deletes a partial volume once its snapshot is gone, on the condition that it is still partial | Waiting for Kubernetes, which has no object for that volume. Refusing the snapshot's deletion: an abandoned restore would block it forever |

Wrong guesses: snapshots could be declared without restores (csi-sanity failed 2 of 57 cases), and the test's guests could have two emulated processors (one of two kernels panicked).
