# A standby that matched a wrong owner counts as compared with the next

**Found by** one seed of `TestReferenceInTheOwnersFailureDomainIsCompared`, after an unrelated change had shifted its timing.

**Symptom.** An uncompared owner differed from the reference copy, and its standby had the same wrong blocks. The operator promoted the reference. The standby stayed wrong, and the volume was `protected`, so a failover would have served the wrong blocks without a report.

**Cause.** The controller keeps a successful comparison in memory until a plan changes nothing. It is valid for a follower's number and its region's revision, and a promotion within the region changes neither. The new epoch listed the standby as unverified, and the first plan cleared that with the result from the earlier owner.

**Fix.** A result counts only in the epoch in which the comparison began.

**Test.** `TestVerificationDoesNotOutlastItsEpoch`.

**Cost.** A comparison is repeated if the epoch changes before its result is stored.
