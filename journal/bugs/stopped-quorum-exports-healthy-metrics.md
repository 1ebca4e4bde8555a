# A quorum that had stopped all failovers exported healthy metrics

**Found by** an independent test of the runbook. 77829a80 has it too.

**How it showed.** Two controllers were restored from a backup while the third was down. Every command asked for a rebuild, and a crashed owner was not replaced. The metrics showed an active controller and `protected` volumes, so no alert fired.

**Cause.** `epochvol_controller_active` tested only the leadership, and the cluster's metrics omitted the check of the records that each command makes.

**Fix.** One collector exports both. A controller whose records are unusable, or whose loop does not answer the scrape, exports 0 and no metric of the cluster. `EpochvolNoActiveController` then fires. A cache that is only behind does not count, since that ends by itself.

**Cost.** A scrape that times out on a busy loop shows 0. The alert needs a minute of those.

**Test.** `TestQuorumIsRebuiltUnderLoadWithoutLoweringAnEpoch` reads the metric before the rebuild.
