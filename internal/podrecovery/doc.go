package podrecovery

// # Pods follow their volumes
//
// The Deployment `epochvol-recovery` gives each new pod with a claim a `nodeSelector` for the
// region that serves its first volume. It omits the selector if that region has no working node
// that the pod's own selectors, tolerations and other volumes allow.
//
// State: the controller
//   - A failover has started a new generation, which fails the mount: Deletes the pod with a grace
//     period of 5 s.
//   - The pod's node has not held the volume for 10 s, as after `volume release`: The same. For a
//     pod that can complete, such as a Job's, it takes 30 s and a current Lease, since the kubelet
//     may not have reported the completion yet.
//   - An I/O error, such as a full volume's `ENOSPC`, has shut the filesystem down: The same, since
//     the node releases the volume within 5 s. A new pod on that node mounts it once the old pods
//     are gone.
//   - In either case, the node's Lease is 20 s old, or the pod remains after 30 s: Fences the node
//     from all of the pod's volumes, and then force-deletes the pod.
//   - Kubernetes has marked the pod's node unreachable: The same, unless the pod tolerates that
//     without a time limit.
//   - The volume has moved without loss: Evicts the pod, within its PodDisruptionBudget and with
//     its own grace period. Until then it uses the volume across the regions.
//   - The scheduler has found no node in the volume's region for 20 s, as with a full region or an
//     anti-affinity: Replaces the pod by one that may run in any region. That lasts until the
//     volume moves, or you remove the PersistentVolume's annotation
//     `csi.epochvol.io/unschedulable-region`. With an ephemeral volume or an unbound claim, it
//     covers the workload's new pods for 7 minutes.
//   - A node holds the volume without a pod, and blocks another pod or the volume's deletion:
//     Fences the node after 30 s, or 10 s if its Lease is old.
//   - No epochvol controller answers: Changes nothing. New pods with its claims stay
//     `SchedulingGated`. After 20 s another replica leads.
//   - Fewer than half of the nodes have renewed their Leases steadily for 20 s. The largest region
//     without such a node is not counted: Treats no node as lost, since the fault may be the
//     control plane's. If the nodes are really lost, delete their Node objects.
//   - The controllers lack the record of one of the pod's volumes: Does not force-delete the pod,
//     since it cannot fence that volume.
//
// Each deletion, eviction and fence is an Event. A pod without a workload controller, such as a
// StatefulSet, gets only a warning: delete it and create it again.
//
// A pod that is created while the controller has no leader misses the placement. The next leader
// evicts it if it runs in another region than its volume.

// # Fences
//
// A fence discards what the node has cached and not yet written. So the controller fences a node
// from a volume only in these cases:
//
//   - The node's Lease is 20 s old, which the controller confirms with the API server.
//   - The volume no longer accepts the node's writes: it has a new generation since a pod mounted
//     it, or it was released, or the node was reinstalled.
//
// Otherwise the node unmounts and releases the volume itself, and the next pod waits for as long as
// that takes. That also applies to the healthy volumes of a pod whose other volume has failed over.
// After 30 s a `VolumeUnavailable` Event names the node. To end the wait, and lose the node's
// unwritten data, run `epochvol volume release NAME --host NODE`. The `NodeFenced` Event precedes
// its fence. Pods count as a volume's users through any PersistentVolume that has its handle.
//
// A fence stops only the pod's access to its epochvol volumes. A partitioned pod can keep running,
// answer clients from its cache and write to other storage. If that is unacceptable, set
// `forcePodDeletion: "false"`. The pod of a lost node is then replaced only when the node returns
// or you delete it.
