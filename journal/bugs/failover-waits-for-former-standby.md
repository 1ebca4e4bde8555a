# A failover waits for an absent standby with the only full remote copy

**Found by** an independent test of the fixes.

**Symptom.** The standby's node was down, and its replacement had no full copy yet. The home region then failed, and the volume did not fail over until that node returned. It was `degraded` beforehand, and its `estimated_recovery_seconds` was 10, since that estimate assumes reachable followers.

**Why the failover must wait.** The witness and the replacement have only the writes since the standby's failure. The older blocks are on no running node, so any new owner would lose confirmed data. Only a second full remote copy would avoid that, and the witness is designed to store none.

**Fixed part.** The blocked reason named no node and advised `promote --force`, which would have served an empty volume. After a standby was emptied, it named only that standby, which was running. It now lists each absent node whose store still exists. `TestBlockedReasonNamesAbsentOwnerAfterStandbyIsEmptied` fails without that.

**The advice.** The reason still ended with `promote --force`, since a recovery that lacks a follower stops before its seals and knows no fork. It now asks the reachable replicas for a preview, states the sequence at which a forced promotion would end, and gives no such advice if that is 0. Deriving that from the roles would be cheaper, but a role does not show whether a first copy has finished. `TestForcedPromotionIsNotAdvisedIfItWouldEmptyTheVolume` fails without the rule.

**The estimate.** It is now `null` for a `degraded` volume with an unreachable remote follower. It is also `null` while an uncounted follower, such as a replaced witness or standby, may hold what the standby lacks: only the counted witness measures its backlog and its rate to the standby. Testing reachability alone would have left 10 s for a reachable former standby, whose whole copy must be fetched. `TestRetiredWitnessProtectsTheWritesThatTheStandbyLacks` and the test below fail without the two rules.

**Open part.** `TestRegionFailsOverWhileAbsentStandbyIsReplaced` is an expected failure. It also asserts the protection state and the blocked reason.
