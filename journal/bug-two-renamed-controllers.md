# Renaming two of three controllers in one edit leaves them waiting

**Found by** an independent test of the control plane.

**Symptom.** Every controller with the new file stayed `waiting`, with a reason that only counted usable logs.

**Cause.** A new name is a new, empty member, so the file lists one of the three voters. Only a majority of the old voters can admit a member, or show that a restarting one was not restored from an old disk. The new file has no address for them.

**Still open.** If both old controllers are stopped, no fix is possible: the majority is gone. If they still run, the remaining voter would have to start without their answers, and could then vote with an outdated log.

**Failed attempt.** The remaining voter was allowed to start in that case. In the test below it joined and became the leader, since only its name is in every file. Its records were still unverified after 20 s: it cannot call the old voters for a comparison. Such a leader neither becomes active nor admits the new controllers, whereas without the change the two old ones keep the leadership. The change was undone. A fix must store and call the addresses of the previous configuration, which was not built.

**Change.** The voter's reason now names the omitted voters and the remedy. With the old file it rejoins, and has its records.

**Test.** `TestConfigurationThatRenamesTwoVoters` checks both, and expects the wait as a known issue.
