# A disconnection or a kill during a resize hung the devices of Linux 6.12

**Found by** an independent test of the clients. The kill was a known issue.

**How it showed.** After `volume resize` and `attachment disconnect` of a busy device, every NBD device of the machine hung until a reboot.

**Cause.** The driver waits for the pending requests with the generic netlink lock held. Once their connection has closed, they need a new socket, and that needs the lock.

**Fix.** `disconnect` leaves a device connected, and a device grows only on an open connection. The long wait has moved out of the lock:
the server withholds one reply, and a child process rewrites `queue/add_random`, which freezes the queue without the driver's locks. Once only the withheld request remains, the size is changed, and another child sends that reply as soon as the changing thread waits.
So the server may be killed at any instant. The withheld reply is that of a small read, and a child reads one sector so that an idle device has one too. The server sends nothing else until the reply is out.
The unit has `KillMode=process`, so that a waiting child does not delay the next process. The children leave its control group, which `systemctl kill` signals as a whole.

| Rejected option | Reason |
|---|---|
| Drain, and then change the size | The blocked requests enter first |
| Freeze through `queue/io_timeout` | Debian's 6.12.124 does not freeze for that attribute |
| The server sends the withheld reply | The first fix. A kill before that reply still hung the devices. In an emulated guest the gap was 23 to 66 ms |
| The child sends it only after the server's death | It cannot know whether the server has sent it, and a repetition could land inside another reply's data |
| Withhold any request | The kernel queues flushes behind an unanswered one, and a large read's reply does not fit into one write |
| A short `dead_conn_timeout` during the change | A kill would fail the device |
| Give the socket to the next process | It would also need the list of requests that the killed one had read |
| `NBD_SET_SIZE` | The driver refuses it for a device of netlink |

The first fix assumed that nothing outside the server can send a reply. A child can, with a duplicate of the socket and the encoded bytes.

**What remains.** In `drivers/block/nbd.c` of 6.12.124, each command that could replace or close the socket needs the device's `config_lock`, which the waiting thread holds. A request ends only by its reply, or by a timeout that fails the device.
So some process must outlive that wait, and a kill of both the server and the child at that instant hangs the devices. If only the child is killed, the server sends the reply.
The child also takes a wait for the netlink lock for the freeze. It then sends too early, and the change depends on the server for the requests that enter meanwhile.

No proof says that a solution without a process is impossible. One idea was not tried: write the reply first, and hold the kernel's reader on the socket's lock through a `userfaultfd` fault, which a kill would end.

**Cost.** Each resize starts three processes, and pauses an idle device for about 0.1 s too. A reply passes one more atomic load. The children run outside the unit's resource limits and device policy.

**Tests.** `TestKernelDeviceSurvivesKillWhileChangeOfSizeWaits` stops the child, and kills the unit while its thread waits in the driver. The devices hang if the child sends nothing.
Also `TestKernelDeviceSurvivesKillDuringResize`, `TestChangeOfSizeWaitsOnlyForWithheldReply`, `TestServerSendsNothingBeforeTakenReply`, `TestKernelDeviceKeepsItsSizeAfterItsConnectionHasClosed` and `TestDisconnectionLeavesKernelDeviceConnected`.

**In Kubernetes.** An independent test killed the server during the drain, under containerd 1.6.20. The child stayed in the container's cgroup, so the runtime started no successor, and every volume of the node stopped.
Each child now moves to the cgroup that `EPOCHVOL_CHILD_CGROUP` names, before its system call. The manifest names the node's root, which only cgroup v2 has at that path.
With that, the script that showed the bug passed on a real kubelet in one run: another pod committed again 19 s after the kill. It failed without the variable. `TestChildLeavesItsControlGroupFirst` covers the child and the manifest.

The first version set a field of a request's wait outside the connection's mutex. The race detector found that in `TestLateRequestIsChargedOnce`, and `beginWait` now sets it.
