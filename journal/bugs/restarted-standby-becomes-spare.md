# A standby that restarted during an outage came back as a spare

**Found by** seed 5 of `TestSurvivorsRestartAtTheDocumentedSize`.

**How it showed.** The node was down for 12 s and returned with its whole copy. The group began a new copy on the other node, which had no room, and stayed `degraded`.

**Cause.** The group had two retired standbys. `findSuspendedStandby` took the later one, which was the former owner in the failed region, and waited for that.

**Fix.** It prefers a standby outside a failed region.

**Cost.** None.

**Test.** `TestRestartedStandbyReturnsBesideACopyInAFailedRegion` fails without the fix.
