# A late controller retired a slow mirror before its replacement

**Found by** an independent test, which listed every timeout of the coordinator that still used the clock.

**Symptom.** With a loop that was up to 0.9 s late, a slow mirror was retired at once although another node could replace it. The group had no counted mirror until a later plan, so it could not be taken over meanwhile.

**Cause.** The planner took a mirror whose last reply was 0.75 s old for one that cannot be sealed. That age included the loop's own lateness.

**Fix.** It is measured in [observed time](../recovery-first.md#observed-time).

**Tests.** `TestLateControllerKeepsASlowMirrorUntilItsReplacement` fails without the fix.

**Left on the clock:** the absence of a mirror's copy, which the record stores for later controllers. If its node returns while the loop is late, and `rebuild_delay` ends in that same period, the copy can be rebuilt needlessly.
