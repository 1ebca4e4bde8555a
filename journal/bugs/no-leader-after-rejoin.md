# The quorum elected no leader after a restart during a rejoin

**Found by** an independent test of the control plane.

**Symptom.** The leader restarted while a wiped controller waited for its snapshot, and no leader was elected in 60 s. Two `quorum replace` commands in a row left one voter, with the same result.

**Cause.** A new learner lists itself as a voter and never forgets its leader, so the restarted voter believed that a leader existed. A replacement needed a majority of the remaining voters (1 of 1), but a start needed a majority of the configured controllers.

**Fix.** A starting member ignores the leader of a peer that has not caught up. It counts a learner that has caught up, whose promotion may be committed but not yet applied; Raft still decides whose vote counts. It needs a majority of the voters in its database (at least two), so a configuration that grows from three to nine controllers can start. The removal of a voter needs healthy voters that are a majority of the configuration.

**Cost.** A second replacement waits until the first has finished.

**Test.** `TestDecideJoinWithoutALeader`, `TestSecondReplacementWaitsForTheFirst`, `TestVotersStartBeforeAddedControllersHaveJoined`. On real processes the first case has a leader 3 s after the restart.

**Regression.** An independent test of this fix wiped one of three voters whose configuration already listed nine controllers. It was not replaced, since that needed five healthy voters. The removal now counts no more controllers than the quorum has members, and at least three, like the start. `TestWipedVoterIsReplacedBeforeAddedControllersHaveJoined` shows it.
