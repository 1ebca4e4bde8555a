# A shutdown hangs while the cluster is silent (open)

**Found by** an independent test of the fixes of hosts.

**How it showed.** With the manual's `crypttab` and `fstab` lines and a paused cluster, the unmount timed out after 270 s, and the machine still ran after 540 s.

**Cause.** `systemd-cryptsetup@` has no stop timeout, and stops before `epochvol-attach`, whose last command would fail the device's I/O.

**No fix was tried.** It needs a timer that starts with the shutdown and has no order with the mounts, such as a second unit that disconnects the devices once a sync has taken 3 minutes.

**No test**, since the hang differs from a slow shutdown only after 5 minutes.
