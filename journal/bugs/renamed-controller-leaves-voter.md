# A renamed controller left a hidden voter

**Found by** an independent test of the operator's tools.

**Symptom.** After a controller was replaced under a new name, the loss of another region stopped the quorum.

**Cause.** Nothing removed or showed a member that the configuration lacked, so a majority was three of four.

**Fix.** The leader removes a member that no answering controller has in its configuration, under the same condition as a replacement. Its own configuration is not enough, since a leader with the old file would remove the new member. `quorum status` shows the member as `unconfigured` until then. The first version failed a change from nine controllers to three whose leader was one of the six: nobody removed them. A leader that the configuration of a peer lacks now transfers leadership.

**Cost.** A controller that is deleted from every configuration stops voting even if it still runs.

**Test.** `TestRenamedControllerLeavesNoVoterBehind`, `TestRunningLeaderIsRemovedFromTheConfiguration`, `TestQuorumStatusListsUnconfiguredMembers`.

**Regression.** An independent test of this fix grew three controllers to nine while only one of the three had the new file. When that one stopped, the next leader removed six healthy voters, since it polls only the controllers of its own file. The leader now removes nothing until every member in its configuration answers, so an unreachable member delays the removal. `TestRemovalWaitsForTheConfigurationOfEveryMember` shows it.

Renaming by an edit [was later removed](renamed-leader-keeps-voter-waiting.md), with the tests that depended on it.
