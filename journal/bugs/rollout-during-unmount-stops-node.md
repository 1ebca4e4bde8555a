# A rollout during an unmount stopped every volume of the node

**Found by** an independent test of the Kubernetes driver.

**How it showed.** The DaemonSet's pod stayed `Terminating`, and an unrelated pod committed nothing for 7 minutes, until a forced deletion.

**Cause.** The plugin and `attachment serve` shared a pod. The server exited, the plugin's `umount` waited uninterruptibly for it, and the next server waited for the end of the pod.

**Fix.** The server has its own DaemonSet, in the host's PID namespace. A native sidecar was rejected, because its order ends with the grace period. So was an anti-affinity to the earlier pods during the upgrade, because one of those can hang in this way.
An init container waits for the directory's lock instead. Without it the new server would exit while the earlier one runs, and the kubelet's backoff would pause I/O for up to five minutes.

**Cost.** One more pod on each node.

**Test.** `TestDeviceServerHasItsOwnPod` and `TestWaitEndsOnceDirectoryIsUnserved`. Under real kubelets: `test_unmount_during_rollout` of `scripts/test-kubernetes`.
