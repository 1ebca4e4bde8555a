package csi

// # The DaemonSets
//
//   - `epochvol-attachments`. Job: Runs `attachment serve`. Its restart or upgrade: Pauses the
//     node's I/O.
//   - `epochvol-node`. Job: Formats, mounts and unmounts. Releases a device that has had no mount
//     for 30 s, as after a reboot, or whose filesystem has shut down. Its restart or upgrade:
//     Delays mounts and unmounts.
//
// Drain a node before you reboot it. For a reboot without a drain, `epochvol-attachments` starts
// the unit `epochvol-shutdown` on the node, which unmounts the volumes while they are still served.
// That needs systemd, util-linux, and permission to run a program from `/var/lib/epochvol-csi`. If
// a node lacks the unit, `epochvol-csi start-shutdown-unit` in that pod prints the reason.

// # Claims
//
//   - The access mode is `ReadWriteOnce` or `ReadWriteOncePod`. A raw block volume cannot be
//     read-only.
//   - Claims with the annotation `csi.epochvol.io/group: NAME` join the consistency group
//     `NAMESPACE.NAME` at creation.
//   - A static PersistentVolume has the `volumeHandle` `NAME/ID`, from `volume show --json`. Its
//     `volumeAttributes` can have `encryption` and `forcePodDeletion`.
//   - The driver formats a device only if each allocated block is zero, or was written by its own
//     interrupted `mkfs`. That is repeated also after a resize and in a clone.
//   - A node that is reinstalled under its name fences its former self when a pod mounts the
//     volume. Nodes that share a volume need different names, also across Kubernetes clusters.
//   - If a class is replaced by one with other parameters, a pending claim whose volume already
//     exists is refused. Restore the class, or delete the claim and `volume delete` its volume.
//   - A class provisions nothing while its `region` is failed.
//   - A deleted claim's volume stays until its snapshots are deleted and no host holds it.

// # Snapshots
//
// A VolumeSnapshotClass has the driver `csi.epochvol.io` and no parameters. The volumes of a group
// share the limit of 32 snapshots. A snapshot from `epochvol snapshot create` has a handle for each
// volume of its group. The driver refuses to delete one of several: use `epochvol snapshot delete`.

// # Clones
//
// A claim whose `dataSource` is a VolumeSnapshot or another claim is a clone. It is bound within
// seconds at any size, and outlives its source.
//
// Subject: rule
//   - Content: The clone of a claim in use has what its filesystem has written, as after a crash.
//   - Settings: They come from the claim's StorageClass. With another `region`, the claim stays
//     `Pending` until the volume has moved there, or a failure has ended the move.
//   - Tenant: The class must have the source's tenant, or the claim is refused.
//   - Size: At least the source's. The filesystem grows at its first writable mount.
//   - Filesystem: The class needs the source's `fstype`, `encryption` and key, or the claim is
//     refused or its mount fails. A node can mount both volumes, although their UUIDs are equal.
//   - Group: A clone can begin a group, and cannot join one. If the group exists, a claim from a
//     claim is refused, and a claim from a snapshot is copied.
//
// A copied claim stays `Pending` until another region has its data. The controller copies within
// the volume's limits, and starts again after an interruption. Meanwhile the volume's state is
// `restoring`: the cluster refuses every other client, and snapshots and drills omit the volume. If
// the snapshot is deleted first, the controller deletes the partial volume within a minute.

// # Encryption
//
// Filesystems and raw block volumes are encrypted, and grow with their claim. A missing or wrong
// key fails the mount, with the cause in the pod's Events. A claim from a snapshot or another claim
// needs an encrypted class and the same key. It shares the source's master key, which
// `luksChangeKey` does not replace.
