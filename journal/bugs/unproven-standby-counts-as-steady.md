# A group with an unproven standby counted as steady

**Found by** simulation seed 420049818, the only failure among 100,000 fresh seeds.

**Symptom.** The simulation's check of skipped groups found a record whose `is_standby_unproven` was due to be cleared, although the planner no longer visited it.

**Cause.** The status that clears the mark is steady, so it did not activate the group.

**Fix.** A group with that mark stays active.

**Test.** `TestGroupWithUnprovenStandbyIsNotSteady`.
