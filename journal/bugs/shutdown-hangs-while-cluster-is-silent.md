# A shutdown hung while the cluster was silent, or the host was stopped

**Found by** an independent test of the fixes of hosts.

**How it showed.** With the manual's `crypttab` and `fstab` lines and a paused cluster, the unmount timed out after 270 s, and the machine still ran after 540 s.
An unmount also waited without end if `epochvol-attach` had been stopped earlier.

**Cause.** Only the stop of `epochvol-attach` failed the devices' I/O. `systemd-cryptsetup@` precedes that stop and has no timeout, and a stopped unit has no stop.

**Fix.** `epochvol-shutdown-watchdog.service` has no order with those units, so its stop begins with the shutdown. It starts a stopped host again, and queues its stop.
After 3 minutes it makes the host end each device that has had no reply for that long. A [later fix](watchdog-disconnects-healthy-devices.md) covers the devices without a host.

| Rejected option | Reason |
|---|---|
| One timer for the whole shutdown | A guest may take longer to stop, on a healthy device |
| Detect the stall in the kernel's counters | They need not include a flush, or a request that waits for a socket |
| Disconnect from outside | The host takes that for a permanent failure, and releases the volume, so the next boot would lack the device |
| Kill the host first | That stalls the healthy devices too |

**Cost.** One more unit. The stop of the machine's nodes begins up to 0.5 s later.

**Test.** `TestShutdownOutlastsStoppedHostAndStalledDevice`, with a timeout of 5 s. Without the unit, its first reboot does not end.
With the real `crypttab` entry and the default timeout, the shutdown took 189 s.
