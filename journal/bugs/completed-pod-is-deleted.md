# The recovery controller deleted pods that had completed

**Found by** an independent test of the clients.

**How it showed.** A kubelet lost the API server for 25 s, while a Job's container exited with status 0. The controller deleted the pod, so Kubernetes ran the Job again. After an outage of the controller's API server, it also deleted a completed pod with its log, and [fenced a running one](stalled-informer-makes-live-node-silent.md).

**Cause.** A `Running` pod without an attachment counted as a failed mount after 10 s. The node had released the volume itself, and either the kubelet's report or the informer was late.

**Fix.** Every deletion and eviction requires the pod's `resourceVersion`, so an old cache deletes nothing. For a pod that can complete, a missing attachment counts only after 30 s with a current Lease: 20 s prove a renewal after the release, and the kubelet repeats its report every 10 s. Recording who removed an attachment would need a record for each released one.

**Cost.** After `volume release`, such a pod is replaced after 30 s instead of 10 s, or once Kubernetes has marked its node unreachable. A partition that long still runs the Job again, as the loss of a node does.

**Test.** `TestDeletionRequiresPlannedVersionOfPod`, and the cases of `TestPlanActions` with `job`.
