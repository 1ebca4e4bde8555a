# A rebuild of the quorum discards the copy of an absent node

**Found by** an independent test of the operator's tools.

**Symptom.** A standby was suspended because its node was down. The quorum was lost, and all other nodes restarted before `quorum rebuild`. The volume became `exposed`, and the standby deleted the only remote copy when it returned. The tester's lead was real too: the simulation showed the same for an absent mirror's copy, and for the lost writes that a former mirror keeps for a report.

**Cause.** The rebuild took an absent node's store ID from running peers, owners, counted followers and the holders of lost writes. A node with none of these had no ID, and a store that the quorum does not list counted as lost.

**Fix.** The rebuild takes the ID from every follower and from the mirrors of every report. Records can disagree, so an inferred ID is no proof that another store is gone. Until the node has registered, [the rule](../discarding-copies.md) keeps such a replica as it would an existing one.

**Tests.** `TestRebuildKeepsTheCopyOfAnAbsentFollower`, `TestRebuildKeepsTheLostWritesOfAnAbsentMirror` and `TestRebuildKeepsACopyWhoseStoreAnotherRecordContradicts`.

**Cost.** None.
