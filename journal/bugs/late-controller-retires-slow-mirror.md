# A late controller retired a slow mirror before its replacement

**Found by** an independent test, which listed every timeout of the coordinator that still used the clock.

**Symptom.** With a loop that was up to 0.9 s late, a slow mirror was retired at once although another node could replace it. The group had no counted mirror until a later plan, so it could not be taken over meanwhile.

**Cause.** The planner took a mirror whose last reply was 0.75 s old for one that cannot be sealed. That age included the loop's own lateness.

**Fix.** It is measured in [observed time](../recovery-first.md#observed-time).

**Tests.** `TestLateControllerKeepsASlowMirrorUntilItsReplacement` fails without the fix.

**Not fixed:** a late tick still counts 150 ms as observed, and one poll takes up to seven ticks of such a loop. A healthy node's silence then reaches 1.05 s, and the reconciler drops the learner. In one of the scenario's seeds, that repeated nine times in two minutes, and the slow mirror stayed counted. So the test's lateness ends after 20 s, and `TestHealthyNodeStaysEligibleAsAMirrorWhileTheControllerIsLate` is an expected failure. A shorter interval after a late tick might fix it, and was not tried.

**Left on the clock:** the absence of a mirror's copy, which the record stores for later controllers. If its node returns while the loop is late, and `rebuild_delay` ends in that same period, the copy can be rebuilt needlessly.
