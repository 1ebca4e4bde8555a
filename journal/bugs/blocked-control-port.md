# A node that no controller reached was never replaced

**Found by** an independent test of the core: one stall of 35 s in a random run, and one case by reading. Both were then repeated only in the simulation.

**Cause.** Other nodes still heard the node, so it had neither silence nor downtime.

| Role | How it showed | Fix |
|---|---|---|
| An owner whose control port was blocked just as its epoch began | It never learned of the epoch, and nothing served the volume | It counts as silent since the epoch began |
| A witness | The volume stayed `degraded`, and no recovery could seal the witness | It is replaced after `node_timeout` without an answer |

**After an election.** The first fix compared the owner's last reported revision with that of the epoch. A new controller knows neither, and waited for that owner. The followers now supply the evidence: they report the epochs in which an owner that does not answer has started no stream (`coordinator/unstarted_epochs.go`). That replaces the comparison. A follower of a044907 reports nothing, so during an upgrade the controller waits as that release does.

**Tests.** `test/simulation/control_port_test.go`. Three failed before their fixes. `TestNewControllerKeepsServingOwnerWhileItsFollowersRestart` checks that an owner which serves is left alone.
