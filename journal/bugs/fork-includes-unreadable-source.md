# A fork included a replica that the candidate could not read

**Found by** an independent test of partial network faults.

**Symptom.** One firewall rule blocked the peer port between a region and the others, and left the control port open. The region was `failed` after 10 s, and none of its written volumes failed over. `promote --force` showed no loss, and failed too.

**Cause.** The controller sealed the owner and its mirror, and computed the fork from every sealed replica. The standby then had to fetch the last writes through the blocked port. Each attempt chose the same fork.

**Fix.** A failed fetch names the source whose session ended. For the next 30 s, a recovery with that candidate also computes its fork without that source's ranges. It uses that fork if nothing is lost, if the region has failed, if the operator promotes a volume whose owner is cut off, or under `--force`. The source stays sealed, so what it has confirmed still counts against the fork. A preview uses the same evidence, and a promotion that finds a worse outcome than its preview is refused. Without `--force`, the candidate must also not hear the source, since a session also ends when its peer restarts. One failure ends all fetches that wait for the same source, or a region's groups would time out in turn.

Deciding from silence alone, before any fetch, was considered. Nodes that share no group exchange no heartbeats, so their silence proves nothing.

**Tests.** `TestRegionFailsOverWithoutReplicasThatOnlyControllersReach`, `TestCutOffNodeLosesWritesOnlyOnPromotion` and `TestPromotionBehindCutLinkNeedsForceAndTruePreview` failed without the fix.
