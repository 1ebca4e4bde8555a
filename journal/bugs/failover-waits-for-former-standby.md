# A failover waits for an absent standby with the only full remote copy

**Found by** an independent test of the fixes.

**Symptom.** The standby's node was down, and its replacement had no full copy yet. The home region then failed, and the volume did not fail over until that node returned. It was `degraded` beforehand, and its `estimated_recovery_seconds` was 10, since that estimate assumes reachable followers.

**Why the failover must wait.** The witness and the replacement have only the writes since the standby's failure. The older blocks are on no running node, so any new owner would lose confirmed data. Only a second full remote copy would avoid that, and the witness is designed to store none.

**Fixed part.** The blocked reason named no node and advised `promote --force`, which would have served an empty volume. After a standby was emptied, it named only that standby, which was running. It now lists each absent node whose store still exists. `TestBlockedReasonNamesAbsentOwnerAfterStandbyIsEmptied` fails without that.

**The advice.** The reason still ended with `promote --force`, since a recovery that lacks a follower stops before its seals and knows no fork. It now asks the reachable replicas for a preview, states the sequence at which a forced promotion would end, and gives no such advice if that is 0. Deriving that from the roles would be cheaper, but a role does not show whether a first copy has finished. `TestForcedPromotionIsNotAdvisedIfItWouldEmptyTheVolume` fails without the rule.

**The estimate.** It is now `null` for a `degraded` volume with an unreachable remote follower. It is also `null` while an uncounted follower, such as a replaced witness or standby, may hold what the standby lacks: only the counted witness measures its backlog and its rate to the standby. Testing reachability alone would have left 10 s for a reachable former standby, whose whole copy must be fetched. `TestRetiredWitnessProtectsTheWritesThatTheStandbyLacks` and `TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable` fail without the two rules.

**The remainder is an inherent limit.** `TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable` reads the store of every running node during the wait, and none has the first write, which was confirmed. No choice of an owner could serve that block. The test also checks what the product says: `degraded`, two full copies and no estimate beforehand; then `unknown`, no full copy, the absent nodes, the warning of an empty volume, and a waiting volume in the incident. It then starts one holder of a full copy:

| Returns | Before | Now |
|---|---|---|
| The standby | Serves within 5 s | The same |
| The owner | Serves after `node_timeout`, without loss | The same. It waits for its mirror, which alone could reveal a restored disk |
| The mirror | A remote follower fetched the whole group from it across the WAN, and the volume waited for that | The mirror serves after `node_timeout` |

**The mirror's promotion.** Only remote replicas were candidates after a region's loss. The first version promoted the returned mirror at once. When a region boots, about half of the mirrors are up before their owners, so that turned a lossless restart into a failover with a new export name. It now waits `node_timeout` for the owner. A small volume, whose fetch would have ended sooner, therefore waits longer than before, and loses nothing if the owner follows.

It is the only promotion of a mirror that may lose writes. The fixed seeds never reach it, so `TestRandomFaultsAfterPromotionOfReturnedMirror` scripts the three faults and continues with random ones. Of 600 seeds, 151 promoted a mirror, and all passed.

**Not built.** A witness whose log happens to overwrite every older block could serve alone. Nothing records that, and it would not help a volume with any cold block.
