# A witness dropped the last remote copy on an outdated owner's command

**Found by** the simulation's check of discards, in one of 500 seeds of `TestRandomFaultsOnFullNodes`. It was not shown on real processes.

**Symptom.** The owner was paused and then cut off, while the standby's disk was replaced and its new store registered. When the partition ended, the witness dropped ranges that no other remote store had. The owner still had them.

**Cause.** The owner releases a witness's ranges that the standby has confirmed, and had not yet received the new list of nodes. The witness had that list, but consulted it only for a release by the standby itself.

**Fix.** `canDiscard` refuses the owner's release too while the counted standby's store is lost. The owner repeats a release, so the witness is freed once a new standby has the ranges.
A release can still follow a loss of which neither node knows. That equals a loss just after the release.

**Cost.** None while the standby's store exists.

**Test.** `TestWitnessRefusesReleaseOnceTheStandbyStoreIsLost`.
