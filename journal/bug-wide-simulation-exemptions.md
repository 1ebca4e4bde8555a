# The simulation's exemptions covered whole seeds

**Found by** a review of the simulation's checks.

**Cause.** Each exemption was one flag or counter for the whole cluster.

| Fault | Exempted before | Exempts now |
|---|---|---|
| An invalid clock | Fencing, the loss window, deletions and report times, for every group and the rest of the seed | The epochs that name the node, until 5 s after the fault. A controller's clock exempts neither the owner's lease nor the window. A report always needs its upper bound |
| A forced promotion | Every report without a list | That group's reports, up to the forced epoch |
| Two lost disks or voided epochs | Every blocked group was forced | A group that had both |

The rules are in `test/simulation/exemptions_test.go`. 4,000 fresh seeds passed with them, so they exposed no defect.

**Not narrowed.** A node that has lost a disk stays exempt from `checkShipped` and `checkResynchronized`, and any lost disk relaxes `observeFloor`.
