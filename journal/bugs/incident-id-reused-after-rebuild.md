# A failover just after a rebuild reused an incident's ID

**Found by** `TestRebuildKeepsTheTimesOfAnIncident`, once a change of the store had shifted its random faults.

**How it showed.** Two region failures became one incident, with a negative time until the first volume was writable.

**Cause.** A rebuilt quorum derives its incidents from the reports, in a periodic step. A failover that committed before that step took an ID that a report already had.

**Fix.** A failover copies the changed reports before it chooses an ID.

**Test.** `TestFailoverAfterRebuildGetsItsOwnIncident`.
