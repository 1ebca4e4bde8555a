package device

// # What a mounted filesystem sees
//
// Event: result
//   - A mirror takes over, a node restarts, or the volume moves or fails back: I/O pauses.
//   - `attachment serve` is stopped, killed or upgraded: I/O pauses until the process runs again
//     and has reached a controller and the owner, and then for up to 2 s more.
//   - `volume resize`: The device grows within about 2 s, plus a few times the delay of its queued
//     requests. Then run `resize2fs` or `xfs_growfs`, after `cryptsetup resize` if it has LUKS.
//   - A failover that may have lost writes, which starts a new generation: The device fails.
//   - Another host takes the volume over, or the volume is released or deleted: The device fails.
//   - The device's snapshot is deleted: The device fails.
//
// A request has no timeout. While one waits, the kernel logs `Possible stuck request` for it every
// 2 s. If no process serves the device for a year, the kernel fails it.

// # Removal
//
// `attachment remove` refuses a device that stays mounted, under another device, or open in any
// process for 5 s. `--force` fails the device's I/O instead, and loses what the filesystem has not
// synced. It needs no controller for that, so it also ends a wait for a cluster that will not
// return. The attachment then stays listed until its release.

// # Boot and shutdown
//
// The kernel chooses the number in `/dev/nbdN`. It can differ after a reboot, and can go to another
// volume once a device has been removed or has failed, and is closed. The package's udev rules add
// the stable links `/dev/disk/by-id/epochvol-NAME` and `/dev/disk/by-id/epochvol-NAME-partN`. So
// one machine refuses a device for `db-part1` beside one for `db`, even a failed one. In a script,
// run `udevadm settle` between `attachment add` and the first use of a link.
//
// With `_netdev`, systemd mounts the filesystem after the network and `epochvol-attach` have
// started, and unmounts it before they stop. An entry in `/etc/crypttab` needs that option too. Do
// not make a mount require the unit, or each restart of the unit unmounts it.
//
// At a shutdown the unit handles every other mount of a device, such as a manual one:
//
//  1. It waits up to 100 s for the services that are stopping.
//  2. It unmounts the filesystems, and syncs those that are busy. That may take 3 minutes.
//  3. Its process stops, and all epochvol devices of the machine fail their I/O, so that nothing
//     waits for them.
//
// The machine's own nodes and controllers stop after that. One whose data directory is on a mount
// with `_netdev` stops after step 2.
//
// The unit also starts `epochvol-shutdown-watchdog.service`, which acts only at a shutdown:
//
//   - If `epochvol-attach` was stopped and a device has no host, the watchdog starts the unit again
//     for these steps.
//   - From 3 minutes into the shutdown, a device that has had no reply for 3 minutes fails its I/O,
//     and loses its dirty pages. The next boot creates it again. This applies to the hosts of every
//     directory. The watchdog tests a device whose host does not answer by reading it.

// # Requirements
//
// Requirement: purpose
//   - Linux 5.14 or later, with the `nbd` module loaded: The driver. The tests run Debian's 6.1 and
//     6.12.
//   - `CAP_SYS_ADMIN`: The driver's netlink commands.
//   - `CAP_DAC_OVERRIDE`: Opening the device for a removal, and writing its `queue/io_timeout`.
//   - `CAP_SYS_RESOURCE`, `CAP_IPC_LOCK`: The protection against memory pressure.
//   - In a container: the host's network namespace, the host's `/dev`, a writable `/sys`, and a
//     `--dir` that outlives the container: Finding the devices and resuming the attachments after a
//     restart.
//   - In a container: the host's PID namespace, and `EPOCHVOL_CHILD_CGROUP` set to a writable
//     cgroup v2 directory outside the container's: A child process can wait for a device, and must
//     not keep a killed container from ending.
//
// `epochvol-attach.service` loads the module and has these capabilities, and so has root. `add`
// names a missing module or capability before it attaches or fences anything. A host that serves
// only sockets can drop the capabilities with `systemctl edit epochvol-attach`:
//
//	[Service]
//	AmbientCapabilities=
//	CapabilityBoundingSet=
//	PrivateDevices=true

// # Memory pressure
//
// The kernel frees memory by writing dirty pages, and for a device those writes pass through
// `attachment serve`. The process therefore runs with `PR_SET_IO_FLUSHER`, so that its allocations
// never wait for I/O. From its first device on, it also locks its memory and its whole program, and
// sets its OOM score to -1000. Put no swap on a device, and none of the process's own files.

// # Resizing on Linux 6.12
//
// In Linux 6.12, unlike 6.1, the driver waits for a device's pending requests when its size
// changes, and blocks all generic netlink commands of the machine meanwhile. The process therefore
// first pauses the device's new requests until the pending ones have ended, which blocks nothing
// else. That adds about 0.1 s to the pause. The change itself then waits for one reply, which a
// child process sends even if the service is killed. Killing both at that instant hangs the
// machine's NBD devices.

// # Other Linux clients
//
// `nbd-client` and `nbdfuse` can use an attachment's NBD address, but they do not reconnect. A
// restart of the proxy or `attachment disconnect` gives their filesystem `EIO`, and they see a new
// size only after an unmount. With `nbd-client`:
//
//   - Use one connection. With `-C 2` or more, the driver drops one connection for each 30 s of a
//     pause, and fails the device after the last.
//   - Set no `-timeout`, which a failover can exceed.
//   - Pass `-nonetlink`. Without it, pending I/O hangs after a lossy failover until `nbd-client -d
//     /dev/nbd0`.
