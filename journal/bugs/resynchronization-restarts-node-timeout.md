# The end of a resynchronization restarted `node_timeout`

**Found by** an independent test of the runbook.

**How it showed.** A failed region's mirror returned with the only full copy. Its volume was served after 62 s instead of 32 s.

**Cause.** A node's downtime counted from its region's last change of state, which gives it time to start after the region's return. The change from `resyncing` to `active` counted too.

**Fix.** That change no longer resets the downtime. The script now measures 32 s.

That made an existing test fail. A node that returned long after its region got a `node_loss` incident while it was starting, which the reset had hidden for 30 s. Its downtime now belongs to the region's incident until it has had time to connect.

**Cost.** None.

**Tests.** `TestEndOfResynchronizationKeepsTheDowntimeOfANode` and `TestLateNodeBelongsToIncidentOfItsRegion`.
