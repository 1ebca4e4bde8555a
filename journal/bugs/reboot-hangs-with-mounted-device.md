# A reboot hung with a mounted device

**Found by** an independent test of the Kubernetes driver, in a guest with systemd.

**How it showed.** `epochvol-attach` stopped before the unmounts. The reboot hung, and the dirty pages were never written.

**Cause.** systemd takes a mount without `_netdev` for local, and stops it after every service that needs the network. The manual's first example makes such a mount.

**Fix.** At a shutdown the unit waits for the other stop jobs, unmounts and syncs. After its process has ended it disconnects the devices, so no later program can wait for one.
Ordering the unit before `blockdev@.target` was rejected, since that misses mappings, volume groups and other mount namespaces. An order before local mounts forms a cycle with the network.

**Cost.** A shutdown of a host with devices can take 100 s and 3 minutes longer, if services or the cluster stall. The unit's stop timeout is 5 minutes instead of 90 s. A unit that was stopped before the shutdown does nothing.

**Test.** `TestRebootWritesDirtyPagesOfPlainMounts`.
