# `promote --force` was advised although no new owner could serve

**Found by** an independent test of the fixes.

**Symptom.** With the home region and the witness both down, `promote --force` committed, but the volume was served only once the witness returned. The blocked reason then advised the same command again.

**Cause.** An owner needs a lease from a node of another region, and the advice did not check that one runs.

| Still running in the witness's region | Result of `promote --force` |
|---|---|
| Another node, and the controller | That node becomes the witness once the old one has been down for `node_timeout`, and the volume is served |
| Only the controller | The promotion commits, and the volume waits for a node of a second region |
| Nothing | The command fails, because the quorum has no majority |

**Fix.** While nodes of only one region are available, the blocked reason names the nodes to start and advises no promotion, before and after a forced one. The preview says that the volume would not be served yet (`unavailable_reason`).

**Rejected.** Serving without a lease would remove the fence of that epoch and the loss window. Refusing the command would stop an operator who is about to start an emptied witness.

**Tests.** `TestPromotionIsNotAdvisedWithoutNodeInSecondRegion`, `TestOwnerWithoutLeaseHasBlockedReasonBeforeNodeTimeout` and `TestPromotionPreviewShowsUnavailableReason` fail without the fix. `TestForcedPromotionIsServedWithAnotherNodeInWitnessRegion` covers the first row.
