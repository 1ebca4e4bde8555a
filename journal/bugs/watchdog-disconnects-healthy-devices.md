# The shutdown watchdog disconnected healthy devices

**Found by** an independent test of the [watchdog](shutdown-hangs-while-cluster-is-silent.md), before its release.

**How it showed.** A drop-in gave `epochvol-attach` another directory, and a guest needed 210 s to stop. From 186 s on, every write failed.

**Cause.** The watchdog asked only the default directory, took each error for a silent host, and then disconnected all devices of the machine.

**Fix.** The watchdog finds every host by the descriptor of its directory's lock, which also works across mount namespaces. Each host ends its own stalled devices.
The watchdog reads each device that no answering host lists, and disconnects it only once that read has waited for 3 minutes. A host that it does not find therefore keeps its healthy devices.

| Rejected option | Reason |
|---|---|
| Take the directory from the unit | It misses a second host, and a wrong directory would still fail healthy devices |
| Read every device, and ask no host | Reads can succeed while flushes wait, and each reply restarts the host's measure of a stall |

**Cost.** If the stopped unit cannot start again, the shutdown waits 3 minutes for its devices instead of failing them at once.

**Test.** `TestShutdownFailsOnlyTheDevicesThatGetNoReply`, with three hosts.
