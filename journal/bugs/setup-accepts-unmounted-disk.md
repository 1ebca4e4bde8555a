# `setup` accepted an unmounted disk

**Found by** two independent tests of the operator's tools.

**Symptom.** After `init --disks /mnt/disk1`, `setup` created the node's directory on the root filesystem and started the node. The same happened below a separate `/mnt`.

**Cause.** `cluster.yaml` did not say which directories are disks. `setup` guessed it from nodes with different parent directories, and one node has only one.

**Fix.** `init --disks` writes each node's `mount_point`, and `setup` requires a filesystem there that holds the data directory. The guess remains for the files that 77829a80 wrote.

**Cost.** A `cluster.yaml` with that key needs this release's binary. Existing files are unchanged, so they keep the gap until the key is added.

**Test.** `TestUnmountedMountPointIsRefused`.

## A symbolic link passed the check

An independent test of the fix set `mount_point` to a link whose target was an unmounted directory on another filesystem. `setup` compared the target with the link's parent, and accepted it.
It now resolves the link first, at no cost. `TestSymbolicLinkToUnmountedDirectoryIsRefused` failed without that.
