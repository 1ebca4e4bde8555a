# A drill opened an empty standby unless the owner had reported it

**Found by** an independent test of the [drills on a complete witness](drill-refused-beside-complete-witness.md).

**Symptom.** The link to the standby was cut before the first write. While the owner was silent, and in the first seconds after a flush, a drill opened at sequence 0 and read zeros.
A failover would have kept the data.

**Cause.** Only the owner's status showed that the standby was incomplete. It expires after 3 s, and counts an empty standby as complete until the owner trims its log.

**Fix.** The controller refuses a drill at sequence 0 once it knows of a confirmed write.
It knew of a first flush within 2 s. A [later fix](empty-drill-reports-no-loss.md) covers that interval.

**Test.** `TestDrillRefusesEmptyStandbyWhileOwnerIsSilent`.
