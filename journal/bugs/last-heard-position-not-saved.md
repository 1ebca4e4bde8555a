# A node never saved the last position that it had heard

**Found by** reading the code behind the limit of restored disks.

**Symptom.** A node had heard a peer's later state, and restarted a second after that peer's failure. It then reported an older position, so a restore to a state between the two went unnoticed.

**Cause.** A position was saved only on a lease request or a log batch, and skipped within 150 ms of the last save or while the disk stalled. The next message made up for that, but a failed peer sends none.

**Fix.** Each tick saves a position that is heard and not saved.

**What went wrong.** The first version took the position from any message. A reply on a session that this node has opened names no incarnation, so its position was saved under incarnation 0, and proved nothing. `TestRestoreIsReportedWhenItsEvidenceReturnsLate` then failed in 4 of 24 seeds.

**Cost.** The least time between two saves is unchanged. The additional commits were not measured.

**Test.** `TestLastHeardPositionSurvivesTheObserversRestart`.

## A former follower

`TestUnsavedPeerPositionShowsRestoreOfOwner` lost a write silently in 4 of 40 seeds. The witness with the evidence had left the record because of its stalled disk, and a new controller registered the restored owner before it had polled that node. A registration now waits for the controller's first poll of every node, for at most 3 s after an election. The test then passed 120 of 120 seeds.
