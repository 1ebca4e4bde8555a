# A node that returned late hid its region's incident

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** One node started 35 s after the rest of its region. The status page and `incident show` then showed an empty node loss, instead of the region's incident and its lost writes.

**Cause.** A node belonged to its region's incident only while the region was `failed`. After that it timed out, and its own incident ended last.

**Fix.** The region's record lists every node that has not returned with it, and none of those gets an incident.
That alone left a volume whose failover is blocked in no incident, so the region's last incident keeps counting the volumes of those nodes as waiting.

**Tests.** `TestLateNodeBelongsToIncidentOfItsRegion` fails without the first part, and `TestIncidentCountsVolumeThatWaitsForLateNode` without the second. The original case passes in Chromium.
