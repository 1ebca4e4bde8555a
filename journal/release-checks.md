# The last checks of the release after 77829a80

c65b302f has the last change of the product: two small fixes of the controller, which the seeds at e32d651e led to. The checks at earlier commits were not repeated.

| Check | Commit | Result |
|---|---|---|
| 50,000 fresh seeds | c1ab2b4f | Five failed: [a check that was too narrow](open-leads.md), and a region that stayed `resyncing`, which a82fbac0 fixed |
| 50,000 more | e32d651e | Two failed: [a hidden remote hole](bugs/fork-beyond-intact-owner-hides-remote-hole.md) and [a panic](bugs/controller-panics-on-unreported-witness.md) |
| 50,000 more, from 9800000 | c65b302f | All passed |
| The outage cycle at the documented size | c65b302f | 10 of 10 |
| An independent recorded check in ten configurations, with power losses on XFS and Btrfs | e32d651e | No violation. It omits resizes, deletions, attachments, tenants and most promised times |
| `scripts/check-upgrade` from 77829a80 | e32d651e | All three orders passed |
| `scripts/test-kubernetes` | 05189a8c | Passed |
| The testers' 41 scripts without a guest | e32d651e | 35 passed. NO_HOLE shows, and so does a script with its own copy of the old backup recipe. Four stop with an error, since a trigger or a field has changed |
| Their 11 scripts with a guest | 05189a8c | 10 passed. The trigger of the other is now refused |
| The 117 scripts of the earlier releases' bugs | e32d651e | 111 passed. Two lose writes on links below the documented bounds, one waits for a dead witness, two stop with an error, and one is [a lead about exchanged addresses](open-leads.md) |

Each batch of 50,000 seeds but the last found a bug, so more seeds would probably find more.

**Not run:** the whole suite on two cores, and a rolling upgrade of a host with mounted devices or of the Kubernetes driver after d07cf485. An independent test ran both upgrades there, and found that the driver's controllers kept their old image, which 32cc4d96 fixed.
