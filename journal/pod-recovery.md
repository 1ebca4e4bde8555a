# Pods follow their volumes

The storage failed over in 11 s, and the pod stayed on its dead node: Kubernetes marked the node unreachable after 49 s, marked the pod
`Terminating` after 348 s, and never replaced it. On a live node, a container restarted twice on the same failed mount.
docs/how-to/kubernetes.md has the measurements of the present design. The rejections below were reasoned, unless they have a number.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does the controller learn of a change? | One pass each second compares the informers with a later listing of the volumes | Following epochvol's events: a new leader needs the comparison anyway, and the pass is one pure function |
| Has this pod's mount failed? | The pod's annotation has the generation at its placement. A started pod whose node lacks the attachment has failed too | An annotation from the node plugin: every node would need write access to pods. The attachment alone: a second pod on the node attaches the volume again |
| How is a pod placed? | A scheduling gate, then a `nodeSelector` | A PersistentVolume's node affinity is immutable. A preferred affinity can lose to other scores, and to dead nodes that are still `Ready` |
| Which replica serves the webhook? | The leader writes itself into the EndpointSlice, and its own certificate into `caBundle` | A Service with a selector keeps the lost region's replica for about 50 s, just when the replacements are created. It also needs a shared key |
| What prevents an eviction loop? | A pod records the region that it was placed for, and is evicted only if the owner's differs from that | Evicting each misplaced pod never ends if the webhook is unreachable, or the pod's own selector forbids the region |
| When is a node lost? | Its Lease is 20 s old on the local clock, while [half of the nodes](bugs/kubernetes-leads.md) have renewed theirs without a gap for 20 s | Without the second condition, the first node to return after an outage of the API server makes all others look lost |
| Which holders may be fenced without a pod? | The cluster's nodes, and the last holder in the PersistentVolume's annotation | Only present nodes: an autoscaler deletes a dead node, and its attachment would stay. Any holder: a backup host would be fenced |
| How are races with the kubelet avoided? | An action has a delay, for which every pass must have planned it | A timer for each case |

The kubelet mounts only the claims that a container uses. Without that filter, the rule for a missing attachment would delete such a pod forever.

Wrong guesses: the test's partition dropped only the node's packets to the API server, so the kubelet still received the deletion and stopped the pod.
It now drops both directions. The driver's image had no `/run`, which `cryptsetup` needs for its locks; only a real kubelet showed that.

The `out-of-service` taint would be simpler than a forced deletion. It also detaches the volumes of other drivers, which nothing has fenced.

## When a node may be fenced

A timeout of 30 s for a holder without a pod [destroyed a finished Job's files](bugs/finished-jobs-files-lost-to-fence.md). These are all the fences and deletions of the driver:

| Operation | Its proof |
|---|---|
| The fence before a forced deletion, and that of a holder without a pod | `planFence`: a silent node, or a device that can no longer write |
| A node's takeover from a former machine of its name | The name is unique, and this machine has it |
| A node's release of a device | No mount and no call in progress. `attachment serve` refuses an open device unless that has failed |
| A restore's takeover, and the deletion of a partial volume | The cluster refuses both once the restore is complete |
| DeleteVolume | The volume's ID, no holder, and no snapshot with a handle of this volume |
| DeleteSnapshot | The snapshot's ID, and no other handle |

| Option, reasoned and not measured | Result |
|---|---|
| A longer timeout | An unmount has no bound, and pods must follow within two minutes |
| Counting an ended pod as a user | A deleted or forcibly deleted pod has no object, and its node still unmounts |
| `volumesInUse` of the Node | It lists only volumes that need ControllerPublishVolume |
| Fencing whenever the pod's recorded generation is old | The node may have attached the new generation since, for this pod or another. A holder without a pod has no such record |
| The plugin lists the cluster's attachments under its name | The work grows with nodes times volumes, and two Kubernetes clusters can share a node name |
| **The PersistentVolume records the device and its generation** | Chosen. A node that is cut off from the storage and keeps its Lease is still fenced after a failover. A failover within about a second of a pod's start precedes the record, and that node must release the volume itself |

## A host's region outside Kubernetes

The operator names the region. The nearest controller by round trip would be a guess, and wrong for a host in a fourth region.
A move asks only at a terminal, because an evacuation by a script must not stop at a question.
