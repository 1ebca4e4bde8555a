# A node that no controller reached was never replaced

**Found by** an independent test of the core: one stall of 35 s in a random run, and one case by reading. Both were then repeated only in the simulation.

**Cause.** Other nodes still heard the node, so it had neither silence nor downtime.

| Role | How it showed | Fix |
|---|---|---|
| An owner whose control port was blocked just as its epoch began | It never learned of the epoch, and nothing served the volume | It counts as silent since the epoch began |
| A witness | The volume stayed `degraded`, and no recovery could seal the witness | It is replaced after `node_timeout` without an answer |

**What remains.** A controller that takes over during the first fault does not know which records the owner has, and waits for it.

**Tests.** `test/simulation/control_port_test.go`. Both failed before.
