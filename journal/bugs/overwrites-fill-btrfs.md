# Overwrites filled Btrfs

**Found by** trying other systems' bug reports.

**How it showed.** A store of 800 MiB was alone on a filesystem with 1,063 MiB free. Under random overwrites, 789 MiB of files took 1,073 MiB, and owner and standby reopened their stores every second.

**Cause.** The store assumes that overwriting an allocated file takes no space. Btrfs writes a new extent, and frees the old one only when all of it is replaced.

**Fix.** The store sets `FS_NOCOW_FL` on its directory before it creates a file. After 60 s of the same load, 789 MiB of files took 798 MiB. A new store is refused on Btrfs, ZFS or bcachefs
if the flag is then absent. ZFS and bcachefs were not run.

Btrfs ignores the flag on a file that has data, so an existing store needs more:

| Option | Result |
|---|---|
| Rewrite the files at the start | A restart would take time in proportion to the stored data |
| Delete each such segment once it is free | Cold segments are overwritten in place, and may never become free |
| A recipe with `cp` and `mv` | After a crash, a new inode for the superblock makes the store look like a restored copy |
| `node convert` | Chosen. It takes the directory's lock, and checks the run marker before it replaces the superblock |

A store that 91abe14 had filled first needed a larger filesystem. Its 396 files were then converted in 2.8 s on a loop device, and took 795 MiB. A store of 4 files took 0.04 s. The volume became `protected` again.

**Tests.** `TestStoreOnBtrfsOverwritesInPlace` and `TestOnlyExistingStoreOpensWithCopyOnWrite` fail without the fix.
