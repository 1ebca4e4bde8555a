# The reboot of a Kubernetes node hung

**Found by** an independent test of the Kubernetes driver, as [a host's reboot](reboot-hangs-with-mounted-device.md), and then with the server in a scope, as in a pod.

**How it showed.** systemd stopped the container of `attachment serve` before the unmounts. The shutdown had not ended after five minutes.

**Cause.** A container's scope has no order with the mounts or the network.

**Fix.** The container's postStart hook starts a transient unit on the node, after that scope and the network. It runs the shutdown commands of `epochvol-attach.service`.
Rejected: the kubelet's graceful shutdown, which is off by default; a preStop hook, which systemd does not run; and a server that delays its exit, which cannot keep the network up.

An independent test of this fix rebooted a node whose storage was unreachable, and it still hung after 850 s. systemd waited for the blocked `sync` before it disconnected the devices.
With `KillMode=process` as a drop-in, that reboot took 307 s. The unit now has it. The test below checks only the property, since the case takes five minutes.

**Cost.** A copy of `epochvol` in `/var/lib/epochvol-csi`. A node without systemd, or one that cannot run that copy, still needs a drain.

**Test.** `TestCSIGrowsBesideReaderAndUnmountsAtReboot`, in a guest with systemd and without a kubelet. The guests with kubelets have no systemd, and show only that the hook does no harm there.

That test failed once in a full run. The unit disconnects the devices while the server still runs, and a server that notices this releases the volume and saves the attachment as `failed`.
The test had mounted the device by its link, which presumed a resumed attachment. It now publishes the volume again, as a kubelet does, and reads the same file. It passed three runs, and two in which a delay forced the release.

## The unit failed the devices of the package's service

An independent test of the clients rebooted a node that also runs `epochvol-attach.service`, while a database on a `_netdev` mount needed 130 s to stop.
After 100 s the driver's unit disconnected every device of the machine. The service saved its attachment as `failed`, and the next boot mounted nothing.

The two units had no order. The driver's unit now stops after the service, so a node's shutdown can keep its container running that much longer. The test above checks the order.
