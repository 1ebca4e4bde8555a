# The Kubernetes driver acted without a proof in three places

**Found by** an independent test of the clients, which read the code. Each was then confirmed by a test that failed.

| How it showed | Cause | Fix |
|---|---|---|
| A pod was force-deleted without a fence, so it could still write to its volume. Its replacement could not attach that volume | The controller took a name that the listing omits as unavailable for a deleted volume | The pod gets a warning, and is deleted once the fence is possible |
| ControllerExpandVolume grew, and CreateSnapshot covered, a later volume of the same name | The driver compared the ID, and then sent only the name | Both requests have a `volume_id`, which the coordinator compares in the plan of its transaction |
| While one node renewed its Lease, the pods of all others were fenced, and lost their cached writes | One stable Lease counted as proof that the API server works. A control plane's own kubelet does not pass the load balancer | Half of the nodes must have a stable Lease, apart from the largest region that has none |

| Rejected for the Leases, by reasoning | Why |
|---|---|
| A rate limit | It fences the same live nodes later, and a region's 1,333 pods must follow within two minutes |
| A majority of all nodes | A lost region can have most of the nodes, beside a few spare ones |
| Believing a silent region only if its storage has failed too | The pods of a region that loses only its Kubernetes nodes would stay |
| Counting the silent Leases | At the end of an outage, the first half to return would get the others fenced at once. Counting the stable ones gives those 20 s |

One whole region that loses the API server still looks lost, and is fenced as the manual says.

**Cost.** If most nodes really fail, beyond one whole region, their pods wait until the nodes return or their Node objects are deleted. A controller of 77829a80 ignores `volume_id`.

**Tests.** `TestPlanActions`, `TestListingKeepsUnavailableNames` and `TestCSIChangesNoLaterVolumeOfSameName`, which replaces the volume between the driver's two calls to a real cluster. The two rules for pods were not run under a real kubelet.
