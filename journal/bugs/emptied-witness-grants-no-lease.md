# An emptied witness was never named again while the standby was down

**Found by** the reproduction of [a forced promotion without a lease](forced-promotion-advised-without-a-lease.md), on real processes.

**Symptom.** The standby's region was down, and the only node of the witness's region returned with an empty disk. The volume was not served, and had no blocked reason. In the simulation, that lasted for all 15 observed minutes.

**Cause.** The removal of the lost store ended only once the owner served, which needed a lease from that same node. The exception for this cycle required that the record count no other remote follower, and it counted the dead standby.

**Fix.** The exception also applies if the counted followers have timed out or their region has failed. As before, the owner must first have applied the removal. The floor must already cover the fork, since [raising it was a regression](raised-floor-confirms-unreplicated-write.md).

**Test.** The case "empty disk" of `TestForcedOwnerServesOnceItsWitnessReturns` fails without the fix.
