# A stalled informer made a live node look silent

**Found by** reading the code, for an independent test's lead that a stale informer of pods could cause a fence.

**How it showed.** A later test confirmed the lead: after an outage of its API server, the controller fenced a running pod that its cache lacked. The second case showed only in a unit test. When the watch of the Leases stalls, the Lease that was renewed first reaches 20 s up to 10 s before the last. In between, one node is silent while another counts as steadily renewed, which permits a fence.

**Cause.** The cache's age was taken for the Lease's.

**Fix.** A pass that plans a fence because of silence lists the Leases from the API server, and plans again. If that fails, it omits those fences. Stale pods no longer matter on a live node, which is not fenced from a working volume.

**Cost.** One listing of the Leases each second while such a fence is planned.

**Test.** `TestStalledInformerCausesNoFence`.
