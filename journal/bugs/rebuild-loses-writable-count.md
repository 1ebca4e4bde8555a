# A rebuild during an outage left its incident at 0 writable volumes

**Found by** an independent test of the operator's tools. It was a regression of [the fix of an incident's times](wrong-incidents-and-events.md).

**Symptom.** The incident said "1 moved, 0 of them writable" for a writable volume, also after the region's return.

**Cause.** The count was that of the known times. A report gets its time only at the incident's end, and an epoch after a rebuild supplies none.

**Fix.** A served epoch after a rebuild counts the volume as writable, with a lost time. The incident's three times are then `null`.

**Rejected.** Saving each time at once would add a commit for each group to a region's failover.

**Test.** `TestRebuildDuringOutageKeepsWritableCount` failed without the fix.
