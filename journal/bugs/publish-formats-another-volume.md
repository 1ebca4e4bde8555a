# NodePublishVolume formatted or mounted another volume

**Found by** an independent test of the clients.

**How it showed.** A device failed between two steps of its call, and the kernel gave its number to the node's next volume. `mkfs` destroyed that volume's data, or the pod got its files. The path of a failed raw block volume also led to the next volume.

**Cause.** The steps passed `/dev/nbdN` on, and nothing had the device open. A bind mount of the device's file does not count.

**Fix.** The call opens the device, checks its identity in sysfs, and keeps it open until the mount exists. For a raw block volume it stays open until the unmount. After a restart of the plugin, the kubelet's loop device has that role.

**Cost.** One descriptor for each published raw block volume. A raw volume is unprotected if the plugin dies between its reply and the kubelet's next step.

**Test.** `TestCSIKeepsPathOfFailedDeviceFromOtherVolumes`.
