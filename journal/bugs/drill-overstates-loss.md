# A drill counted the witness's writes as lost

**Found by** an independent test of the clients.

**Symptom.** With the link to the standby cut, 24 of 24 drills of a synchronous volume reported 44 to 307 lost FUA writes. A failover would have lost none.

**Cause.** The count was the owner's acknowledged sequence less the standby's, and ignored the witness.

**Fix.** While the owner uses the witness, the controller asks the witness and then the standby for their ranges, and computes the fork as a recovery does.
It limits the fork to what the owner had confirmed when the drill opened. If either does not answer, only the drill's copy counts.
Such a drill costs two more calls.

**Rejected.** The owner's confirmed sequence alone would understate the loss once the witness is dead or wiped.

**Tests.** `TestDrillCountsOnlyWritesThatNoRemoteFollowerHolds` fails without the fix. `TestDrillCountsTheWritesOfAWipedWitness` guards against an understatement.
