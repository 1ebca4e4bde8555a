# A block device of the kernel

With `nbd-client`, a mounted filesystem got `EIO` from each restart of `attachment serve`, and from the documented steps of a resize.
`attachment add --device` had to turn both into pauses, and still never show a cached filesystem a volume that has lost writes.

Statements about the driver are from `drivers/block/nbd.c` of Debian's 6.1 and 6.12. Times are from an emulated guest with one processor and 512 MiB, on a busy machine.

## The interface

| Option | Outcome |
|---|---|
| ioctl, as `nbd-client -nonetlink` | The device ends with the process that waits in `NBD_DO_IT` |
| Generic netlink | Chosen. The device belongs to the kernel, and `RECONFIGURE` replaces its socket |
| ublk | Debian 12's 6.1 lacks it, and it would be a second data path |

The kernel gets one end of a socket pair. A listening socket would let another program write under the mounted filesystem, and its path has a limit of 108 bytes.
The requests take the proxy's usual path, so the rates equal those of `nbd-client` within the noise; docs/how-to/attach.md has them.

## One socket, no timeout

A request waits indefinitely only with one socket and a timeout of 0. One write to each of four devices, while the proxy was stopped for 70 s:

| Client | Result |
|---|---|
| `--device`; `nbd-client` with one connection | The write succeeded |
| `nbd-client -C 2` | The driver dropped one connection after 30 s and the other after 60 s: `EIO` |
| `nbd-client -timeout 20` | `EIO` |

The server could make the driver refuse `-C 2` by not advertising multi-conn, but `nbdcopy` depends on that flag. So the manual says to use one connection.

The driver resends a replaced socket's requests only when their timer expires, by default after 30 s. `queue/io_timeout` sets it to 2 s.
The netlink timeout cannot, since any value but 0 also closes the socket.

`RECONFIGURE` discards a socket, and reports success, if the old one is not yet marked dead. The process closes its own copy of the kernel's end and polls the other.
A hangup means that the kernel holds no reference.

## Never another generation

The backend identifier has the name, a random ID from the host's record, and the generation. So the generation lives exactly as long as the kernel's cache.
A restarted process compares it with the volume's. After a reboot there is neither a cache nor an identifier, and the device starts at the present generation.
A generation in the state file would have needed the boot ID too, and a write at each boot.

The record is saved before the device is created, and a failure before the device is disconnected. A restart completes either step.

A failed device that is still mounted does not block a new `add`. It accepts no I/O, and the kernel does not reuse its number. udev gives the link to the newer device.

## Growth

The server used to fix a connection's size at the handshake. It now asks the export again when a request is out of range, and the kernel's export has the present size.
Growing through a reconnection would cost each resize a pause of 2 s.

In 6.12, a new size freezes the queue with the generic netlink lock held. If the pending requests then get no reply, nothing can replace the socket or disconnect the device. Four rules narrow that:

- A device is created with size 0. It gets its timer and its size while it cannot have a request.
- It grows only after the owner has answered a read and a flush, and after the kernel has kept the socket.
- A stop ends the server only after the change of the size has returned.
- An ended volume answers `EIO`, where other clients get a closed connection.

A `SIGKILL` during the freeze remained, until the [drain](bugs/kill-during-resize-hangs-devices.md). With 16 reads at 2 IOPS, the killed process still existed after 20 s. A helper process for the resize does not help, since the next process needs the same lock.
A temporary netlink timeout would free the lock, but would fail the device in an ordinary stall.

Eight resizes under fio with verification, four of them followed by a kill, reached the device 0.9 to 1.8 s after `volume resize` returned.

## Removal

`O_EXCL` detects a mount and a stacked device, but not a process that has the raw device open. A scan of `/proc` misses other PID namespaces.
So a removal sets `DISCONNECT_ON_CLOSE`, opens and closes the device, and clears the flag if the device is still there after 5 s. The kernel's own count decides, and udev's short opens only delay it.

A child process does that open, because the first one reads the partition table and waits uninterruptibly for a silent owner. A thread in that wait kept a killed
process's sockets and its directory's lock, so no successor could start. A thread with its own descriptor table would lack the Go runtime's descriptors.

## Sector size

The prototype used 4,096 bytes. A filesystem or a partition table that QEMU or a loop device created with 512 would not be usable on that, so the device has 512, and no option.
A smaller write makes the node read the block. In the guest that cost was not visible: 117 to 146 writes/s of 512 bytes, and 126 to 129 of 4 KiB, at depth 1.

## Memory pressure

`PR_SET_IO_FLUSHER` belongs to a thread. `syscall.AllThreadsSyscall` refuses a binary that is linked with cgo, which a plain `go build` produces.
So `attachment serve` sets the flag and executes itself again, and every thread inherits it.

`mlockall` with `MCL_ONFAULT` leaves the code of a failover on disk until memory is full of dirty pages, so the program's mappings are also loaded whole.
The resident size rises from 27 to 42 MiB at the first device, and is 48 MiB with 41 devices. Go still returns free memory: 53 MiB after a load, and 42 MiB 12 s later.

The test writes 96 MiB to XFS on LUKS with 48 MiB free, while one process after another allocates until it is killed. These runs alternated on one core, all with the unit's OOM score:

| Process | Time | Major page faults since its start |
|---|---|---|
| Without the flag and the lock | 171 s and 216 s | 4,681 and 4,335 |
| With both | 81 s | 194 |

The filesystem survived all three, so the workload does not reproduce a deadlock, and the test also asserts the flag of each thread and the lock. The two were not measured apart.
Under such pressure XFS once shut down on `nbd-client`, because the stalled proxy closed the connection. A device reconnects after that.

## The guest

The guest runs systemd and udev from unpacked Debian packages, so the tests cover the shipped unit, the rules and the order of a shutdown.
Its root is a disk, because the pages of a program in an initramfs cannot be evicted.
QEMU's user network has the subnet 127.0.0.0/24, so the guest reaches a local cluster's addresses without a relay.

After a reset within one QEMU process, the second boot took 45 s instead of 15. Missing entropy was a wrong guess: a random number device changed nothing. A reboot now starts a new process.

## A loss within one generation

A running host compares its writes with each new epoch's fork, which shows a restored disk that the cluster has missed. The next run had no writes to compare.
So a stop saves each volume's newest write in the state file, and the next run inherits it. A device ignores it after a reboot, since nothing is cached.

A killed host saved nothing at first. A shared mapping of a file in its directory was rejected: its page faults would put the host's
filesystem into the path of each reply, and a full filesystem would raise `SIGBUS`. A periodic save only narrows the gap.
The mapped files are therefore preallocated in `/dev/shm`, behind the link `positions`. Each has the generation, epoch and sequence in 24 bytes, and takes one page.
They last until a reboot, like a local client's cache. A client on another machine can outlive a crash of the host's machine, and is then not covered.
Test: `TestKilledHostNoticesLossWithinGeneration`.

## Another process of the machine

An ended process's attachment counted as abandoned, although a mounted device waited for its restart. An attachment now has a `service_id`, which a host derives
from its directory's inode. Within one boot, only that service or a resumption replaces it. A plain flag was rejected: a host that is killed between attaching and saving
its state would lock itself out. A search for kernel devices would miss a waiting QEMU. Tests: `TestKernelDeviceIsProtectedWhileMounted`, `TestSuspendedAttachmentIsKeptForItsService`.
