# Formats, mappings and links on a host

Four bugs had one form: a step destroyed or redirected something on the strength of a name or a marker that had gone stale. This is every such step of a host, with its one check.

| Step | Check | Place |
|---|---|---|
| `mkfs`, and a LUKS header | Every allocated block is zero, or belongs to the interrupted format | `eraseFormat` |
| Zeroing the ends of a plaintext | The plaintext has no allocated block | `zeroEndsIfUnallocated` |
| Erasing a marker | The block still is the marker | `eraseMarker` |
| Opening, closing and restoring a mapping | The command holds `/dev/nbdN` open, and it has the attachment's name | `Device.RunWhileOpen` |
| A device's socket, size and flags | The kernel compares the backend identifier | `createAttributes` |
| Disconnecting a device | The identifier, read just before | `DisconnectNow` |
| A link in `/dev/disk/by-id` | No other device's link or partition link can have that name | `checkLinkName` |
| Dropping an attachment's record | A controller has answered its release | `deleteEntry` |
| Replacing a socket file | Nothing listens on it | `listenUnix` |
| The state file, the journal and the positions | The directory's lock | `lockDirectory` |

## Repeating a format

| Option | Outcome |
|---|---|
| Trust the marker | The bug. Another program can use the volume, and does not know the marker |
| Never repeat if `blkid` finds a signature | `mkfs.xfs` writes its superblock early, so an interrupted one would never be repeated. Raw data has no signature |
| Build every filesystem in a file, and copy it with the superblock last | Each first mount would need scratch space, and through LUKS the copy must know which ranges `mkfs` zeroes |
| Parse the layout that `mkfs -n` prints | It depends on the version |
| After an interruption only, run `mkfs` on a sparse file and compare sectors | Chosen. A sector may be nonzero on the device only if it is in the sample. A different layout causes a refusal, never a loss |

The comparison does not see foreign data that lies wholly in sectors which `mkfs` fills, such as a changed label.
Through LUKS it compares blocks: with sectors, an interrupted ext4 was not repeated in a guest, because `mkfs` writes 1 KiB of a backup superblock's block and the rest keeps its noise.

A LUKS header has about 2 MiB and needs no device, so it is built in memory. Its marker has a checksum of each block, and lies where the header's last write replaces it.
The first idea was a detached header with a temporary mapping, to zero the plaintext before the header becomes usable. That became needless once "blank" meant "no allocated block has data", since noise in a hole then counts for nothing.

The marker of a filesystem stays 1 MiB before the end. No fixed offset is free in both filesystems at every size. After a resize it is found by bisecting for the last allocated block,
which costs each mount one call of `has-data` for each doubling of the size above 1 MiB. Its volume ID no longer matters, so a clone repeats the format too.

## Closing a mapping

Checking for a mapping before the removal fixes the reported race, but not two removals and an addition. An open descriptor of `/dev/nbdN` keeps the number from another volume, whatever else runs.

An unforced removal must close the mapping before the host decides, because only the device's last close shows that nothing else has it open. The kernel publishes no open count.
So the command saves the table with `dmsetup`, and restores it after a refusal. The master key is in the command's memory meanwhile. If the command is killed in between, the attachment stays without its mapping.

## The order of a shutdown

A host's devices need its own node and controller until `epochvol-attach` has stopped.

| Option | Outcome |
|---|---|
| `Before=epochvol-attach.service` in their units | A cycle if a data directory has `_netdev`: that mount follows `remote-fs-pre.target`, which follows the attachments. systemd then omits some job of each boot |
| The same, without `Before=remote-fs-pre.target` | A service that stops for over 100 s would lose its `_netdev` mount |
| An `ExecStop` that waits for the attachments | Its timeout would have to cover every guest's shutdown, and would also apply to a hung node |
| A drop-in from `epochvol setup` | It misses units that were enabled without it, and goes stale when `fstab` changes |
| Each start creates a transient unit between the two, unless the process follows a remote mount | Chosen |

These options were only reasoned about, except the last.

## Links

| Option | Who loses |
|---|---|
| Another separator for partitions | Everyone with a partition in `fstab` |
| Another link for names that end in `-partN` | Everyone with such a name, even without the other volume. Their old line could then mount the partition |
| Omit the partition's link while the volume is present | The link would change its meaning with each addition |
| Refuse the second of such a pair on one machine | Only those who have the bug. Chosen |
