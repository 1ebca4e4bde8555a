# Renaming two of three controllers in one edit leaves them waiting

**Found by** an independent test of the control plane.

**Symptom.** Every controller with the new file stayed `waiting`, with a reason that only counted usable logs.

**Cause.** A new name is a new, empty member, so the file lists one of the three voters. Only a majority of the old voters can admit a member, or show that a restarting one was not restored from an old disk. The new file has no address for them.

**Failed attempt.** The remaining voter was allowed to start without their answers. It became the leader, but could not call the old voters for a comparison, so it neither became active nor admitted a member.

**Fix.** The file `observations` stores the controllers' addresses. If the configuration lists no majority of the voters, a member also calls the omitted ones, until the membership drops them (`quorum/omitted_voters.go`). An omitted voter counts as healthy only for the removal of a stopped member: otherwise the leader would shrink the quorum to itself and a voter that the operator is about to stop.

**What no fix covers.** If both old controllers are stopped before a new one votes, the majority is gone. A controller that has never run this release with the old file has no stored address. Its reason for waiting names the omitted voters in both cases.

**Tests.** `TestConfigurationThatRenamesTwoVoters` failed before the fix, and `TestAddressesOfOmittedVotersSurviveSecondRestart` covers a restart. `TestOldConfigurationRecoversFromStoppingBothOmittedVoters` checks the reason for waiting, and the recovery with the old file. The same edit also passed on a local cluster.

Renaming by an edit [was later removed](renamed-leader-keeps-voter-waiting.md), with the tests that depended on it.
