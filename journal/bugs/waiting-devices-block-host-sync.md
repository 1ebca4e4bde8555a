# A host's sync waited for its own devices

**Found by** an independent test of the clients.

**How it showed.** A guest with Linux 6.1 and one processor had 280 devices. Its host was stopped, each device got an fsync, and the host was started. No fsync returned, and `remove --force` hung.

**Cause.** The flush of a device without a socket sleeps in a kblockd worker. A processor has 256, and the root disk's flush needs one. The host synced its state file before it gave any device a socket.

| Sync | What it protects | Now |
|---|---|---|
| The position bound, at a resumption. New since 77829a80 | A later run without `/dev/shm` must not trust the position of the last stop | It follows within 1 s, in the background. A stop removes the link `positions`, so a run that finds the link follows a kill, and replaces a device's saved position by a bound |
| The attachment's ID, at a resumption | Only the upgrade from a version without devices | In the background for a device |
| A failure, before the disconnection | A later run must not create another device | A file in `/dev/shm` precedes the disconnection, and the sync follows it |
| The positions and lists, at a stop. The review of the others found this one | A reboot or a new container | After 250 ms each device gets a socket that is read and never answered. The driver resends those requests to the next run, as after a kill |
| A removal, a release, or an entry without a device | | Unchanged. The device is already disconnected or does not exist, and no other device waits for that goroutine |

A device does not survive a reboot, so a record that survives a kill is enough for it.

**Other options, not built.** A background save alone lets a kill in a container hide a restored disk. Holding the writes until the save ends blocks the workers again once a socket is full.
A discarding socket from the start of each run would delay requests by the driver's 2 s timer.

**What remains.** A start reads its program and configuration, and creates the control socket and the link, without a sync. A filesystem whose journal is full would block those too.
While a device has no owner at a start, it has no socket, so the machine's disks can wait until the cluster answers.
The first run after 77829a80 has no saved epoch, and trusts the position of the last stop for up to 1 s.

**Cost.** A container that is killed before it has resumed a device now fails that device if its owner has changed since the stop, as after any other kill of a container.
If such a kill falls between a disconnection and its sync, and the failed device is then closed, the next run creates a new device, as after a reboot.
A request that arrives during a slow stop waits up to 2 s more.

**Tests.** `internal/attach/host_waiting_devices_test.go`. In the guest, under emulation and with one run each, the first fsync returned 62 s after the start.
A stop beside 280 waiting devices without a cluster hung before the fix, and ended after it.
