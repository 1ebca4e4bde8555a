# A shutdown did not unmount an encrypted filesystem

**Found by** an independent test of the fixes of hosts.

**How it showed.** The filesystem of a `--key-file` mapping was synced and then disconnected, and needed a recovery at the next boot. No data was lost.

**Cause.** `DevicePolicy=closed` also applies to a command with `+`, and `lsblk` then omits the devices of the device mapper.

**Fix.** The unit may read those devices. That costs nothing, since its capabilities already amount to root.

**Test.** `TestRebootWritesDirtyPagesOfPlainMounts`.
