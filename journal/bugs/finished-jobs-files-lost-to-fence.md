# A fence during the unmount destroyed the files of a finished Job

**Found by** an independent test of the Kubernetes driver.

**How it showed.** A Job wrote files without `fsync`, and succeeded. The next pod started on another node while the first node needed over 30 s to unmount. It found the files empty, short or missing. No fault was injected, and in one run no Event recorded the fence.

**Cause.** The kubelet reports a pod's end before it unmounts. The recovery controller took "no pod for 30 s" as proof that the node had finished. The forced deletion of a pod made the same mistake with the pod's healthy volumes, and the Event was recorded only after a successful call.

**Fix.** `planFence` is the only source of a fence, and permits one only for a silent node or for an attachment that can no longer write. A forced deletion needs a fence for every volume of the pod. The Event is created first, and the fence removes only the attachment IDs that the plan has judged. The node plugin releases what has no mount. [The design](../pod-recovery.md#when-a-node-may-be-fenced) has the options.

**Cost.** A pod waits for the whole unmount of its predecessor. A live node that can neither write nor release a volume of an unchanged generation keeps it until it recovers, or until `volume release`. Each attachment costs one more patch of its PersistentVolume, and each fence one more read of its volume.

**Test.** `TestPlanActions` (the cases with `successor` and `sibling`), `TestForcedDeletionFollowsFence` and `TestUnusedDeviceIsReleased`. Under real kubelets: `test_storage_loss_with_healthy_volume` of `scripts/test-kubernetes`.
