# A drill blocked a region's failover

**Found by** an independent test of full nodes.

**Symptom.** A volume that took 64% of its standby's node overwrote all its blocks during a drill, and its region was lost. With the drill open it had no owner after 130 s, also at a044907.
With the drill closed at the loss, an unrelated volume on the witness's node got `ENOSPC` for 11 s in one run, and for 56 s in another.

**Cause.** The retained blocks filled the standby, so the later overwrites went to the witness. The failover had to fetch them into a full node. It then tried the witness, which had no room for the whole volume.

**Fix.** The node [closes a drill at 89%](drill-refuses-overwrites.md), so the standby stays current and has nothing to fetch.

**Test.** `TestFailoverAfterOverwritesDuringDrill`. With real processes, the two variants serve after 12 s and 11 s, and no write is refused.
