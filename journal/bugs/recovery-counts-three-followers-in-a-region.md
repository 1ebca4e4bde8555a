# A recovery counts three remote followers in one region

**Found by** one of 3,000 fresh seeds of the simulation.

**Symptom.** The standby's region had failed, so the third region had the witness and a spare. The standby's node returned with an empty disk just before the mirror was promoted. The new epoch added a standby beside both. No data was at risk, but the next recovery would have needed three seals in that region.

**Cause.** `ComputeEpochTarget` fills vacant slots and keeps the spare. Only an ordinary plan removes the spare when it adds such a standby.

**Fix.** A new epoch leaves that slot vacant, and the first ordinary plan fills it. Removing the spare instead failed another check: a recovery within the region changes no remote follower.

**Test.** `TestEpochTargetCountsNoThirdFollowerInARegion`.

**Cost.** That standby starts one plan later.
