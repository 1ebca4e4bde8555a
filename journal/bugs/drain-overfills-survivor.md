# The drain of a dead node overfilled a survivor

**Found by** an independent test of the control plane.

**Symptom.** A standby's node was down and was drained. The region's other node was 60% full and got a copy of 45%. It reached 92%, and a write to its own volume failed with `ENOSPC`.

**Cause.** The check for room ran only if the group had a retired copy, and the search for one skipped a draining node. Placement then fell back to a node without room.

**Fix.** The search returns every retired copy. The two callers that reuse a copy exclude a draining node themselves.

**Test.** `TestDrainOfDeadStandbyWaitsForRoom`.

Each regression test failed without its fix.
