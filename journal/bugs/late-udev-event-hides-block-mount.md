# A late udev event hid the mount of an encrypted raw block claim

**Found by** an independent test of the Kubernetes driver.

**How it showed.** Expansion, statistics and a repeated NodePublishVolume failed with "/dev/nbd3/deleted is not a working device".

**Cause.** udev unlinked the mapping's file after the driver had bound it. The mount table then appends `//deleted` to the root.

**Fix.** The driver removes that suffix. Binding `/dev/dm-N` instead would not cover the existing mounts, which the plugin would then try to release as unused.

**Cost.** None.

**Test.** `TestBindMountOfUnlinkedFileHasItsDevice`.
