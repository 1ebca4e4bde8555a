# The simulation's exemptions covered whole seeds

**Found by** a review of the simulation's checks.

**Cause.** Each exemption was one flag or counter for the whole cluster.

| Fault | Exempted before | Exempts now |
|---|---|---|
| An invalid clock | Fencing, the loss window, deletions and report times, for every group and the rest of the seed | The epochs that name the node, until 5 s after the fault. A controller's clock exempts neither the owner's lease nor the window. A report always needs its upper bound |
| A forced promotion | Every report without a list | That group's reports, up to the forced epoch |
| Two lost disks or voided epochs | Every blocked group was forced | A group that had both |

The rules are in `test/simulation/exemptions_test.go`. 4,000 fresh seeds passed with them, so they exposed no defect.

**Second pass.**

- A node that had lost one disk stayed exempt for the rest of the seed. Now only the lost store is, and only a group's own lost disk relaxes `observeFloor`. A bound by the confirmed sequence failed 2 of 900 seeds: the coordinator raises the floor to the fork on purpose when it drops the last follower.
- A report may omit its flush claim only if a follower's seal really said that its end was unproven. A node may end its incarnation only if the quorum requires that. Complete replicas are read through `ReadBlocks`.
- Counting lost disks for each group failed 8 of 24,000 seeds, and later seed 8711249. Each group had been given a store that was already lost, and then lost a second one, which needs `--force`. The count now includes such a store.
- Seed 92035985 failed because the check was wrong: a promoted mirror's floor came from its horizon, which an earlier epoch had confirmed. `getMaxNextFloor` now includes that.

**Not changed.** `TestScrubFinishesAcrossRestarts` fails with small leaves. By reading, each of its processes lives 8 s and so saves one step, and small leaves need more than its 20 steps. Two scenarios still pass without the rule that they name, which unit tests cover. The single failures of `TestWitnessCoversAndThenReplacesAFullStandby` and `TestSmallFetchIsPromotedBeforeLargeOnesEnd` on earlier code are unexplained.
