# A disconnection or a kill during a resize hung the devices of Linux 6.12

**Found by** an independent test of the clients. The kill was a known issue.

**How it showed.** After `volume resize` and `attachment disconnect` of a busy device, every NBD device of the machine hung until a reboot.

**Cause.** The driver waits for the pending requests with the generic netlink lock held. Once their connection has closed, they need a new socket, and that needs the lock.

**Fix.** `disconnect` leaves a device connected, and a device grows only on an open connection. The long wait has moved out of the lock:
the server withholds one reply, and a child process rewrites `queue/add_random`, which freezes the queue without the driver's locks. Once only the withheld request remains, the size is changed, and the reply is sent as soon as that thread waits.
The unit has `KillMode=process`, so that a waiting child does not delay the next process.

| Rejected option | Reason |
|---|---|
| Drain, and then change the size | The blocked requests enter first |
| Freeze through `queue/io_timeout` | Debian's 6.12.124 does not freeze for that attribute |
| Withhold a read of a child process, so that an idle device has one too | That child would wait uninterruptibly on every kernel |
| A short `dead_conn_timeout` during the change | A kill would fail the device |
| Give the socket to the next process | It would also need the list of requests that the killed one had read |
| `NBD_SET_SIZE` | The driver refuses it for a device of netlink |

**What remains.** A kill between the start of the change and the withheld reply still hangs the devices. In six resizes of an emulated guest with 16 requests pending at 8 IOPS, that gap was 23 to 66 ms, where the requests took 2 s or more. The devices also hang after a kill while the change waits for a request that entered an idle device just before it, or for the queued flushes of a device that gets no other request.
Nothing outside the process can send a reply on a Unix socket, so closing that gap needs a change of the driver.

**Cost.** A busy device pauses for about 0.1 s longer when it grows. A reply passes one more atomic load.

**Tests.** `TestKernelDeviceSurvivesKillDuringResize`, `TestChangeOfSizeWaitsOnlyForWithheldReply`, `TestKernelDeviceKeepsItsSizeAfterItsConnectionHasClosed` and `TestDisconnectionLeavesKernelDeviceConnected`.

**In Kubernetes.** An independent test killed the server during the drain, under containerd 1.6.20. The child stayed in the container's cgroup, so the runtime started no successor, and every volume of the node stopped.
Each child now moves to the cgroup that `EPOCHVOL_CHILD_CGROUP` names, before its system call. The manifest names the node's root, which only cgroup v2 has at that path.
With that, the script that showed the bug passed on a real kubelet in one run: another pod committed again 19 s after the kill. It failed without the variable. `TestChildLeavesItsControlGroupFirst` covers the child and the manifest.
