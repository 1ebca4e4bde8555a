# Stalled volumes exhausted an attachment host's memory

**Found by** an independent test of the clients.

**Symptom.** `attachment serve` had a cap of 2 GiB and 100 volumes of a killed region, whose clients queued 24 MiB each.
It exited with "out of memory", which also ended a healthy region's volume.

**Cause.** Each proxy had its own NBD server with 512 MiB for requests, and the process had no bound.

**Fix.** The proxies of volumes share one `nbd.SharedBudget`, sized from Go's memory limit as on a node. The owner node takes the tenant's place in
the rule for shares, because its volumes stall together. With an account for each volume, the first requests of some hundred stalled
volumes would together take what the healthy ones need.

**Cost.** The requests of a host's volumes on one node hold about 60% of 512 MiB at most. Beyond that, their clients wait.

**Test.** `TestStalledVolumesShareOneBudgetAndLeaveSomeToOthers` fails without the shared budget.
