# A pod that did not fit in its volume's region never ran

**Found by** an independent test of the clients.

**How it showed.** With `WaitForFirstConsumer` the pod stayed `Pending`. With an ephemeral volume it was replaced every 35 s, always with the selector. A second pod of a claim stayed `Pending` after a switchover.

**Cause.** The refused region was recorded only on a PersistentVolume, which did not exist yet or ended with the pod. Any other user of the claim was taken for the scheduler's reason, which holds only for `ReadWriteOncePod`.

**Fix.** Without a lasting PersistentVolume, the leader remembers the workload and the region for 7 minutes, and gives its new pods no selector. They still record the region, so they are evicted only after a move. An annotation of the workload would need write access to every kind of workload.

**Cost.** Other new pods of that workload also get no selector meanwhile. A new leader needs one more replacement.

**Test.** `TestPodWithoutLastingVolumeLeavesFullRegion`, and the cases of `TestPlanActions` with `running-user`.
