# A mirror dropped its copy as a third one while the standby was down

**Found by** a test of full nodes, as a known issue. A review of the design found the cause.

**How it showed.** The standby's node was down for less than `node_timeout`. The mirror reached 87%, and the volume kept one full copy.

**Cause.** The mirror read only the record, which says that the standby once was complete. It says nothing of a recent failure or of a catch-up.

**Fix.** The copy is a third one only while the mirror hears the standby's store, and the owner says that the standby has no hole.

**Cost.** One command to the mirror when that state changes. A retired mirror has no stream, so its copy now gives way at 89% instead of 87%.

**Test.** `TestMirrorKeepsItsCopyWhileTheStandbyIsDown` and `TestMirrorKeepsItsCopyWhileTheStandbyCatchesUp` fail without the fix.
