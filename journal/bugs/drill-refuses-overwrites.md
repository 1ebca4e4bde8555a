# A drill made the live volume's overwrites fail

**Found by** an independent test of full nodes.

**Symptom.** A volume overwrote its own blocks during a drill. Its standby's node started at 74% and had a second tenant, and the witness was empty. 55 of 120 overwrites got `ENOSPC`.

**Cause.** [An earlier fix](overwrites-fill-a-follower.md) counted an overwrite under a drill as the writer's growth. That protected the other tenants, but made the owner pay for
the drill, which must not affect it. Before that fix the drill filled the standby, and sent all its groups to their witnesses.

**Fix.** The retained blocks are optional data. At 89% the node closes drills, before it drops optional copies, and writes wait while it frees their blocks. The drill that
[retains most](wrong-drill-closes.md) is first. A drill of an idle group retains nothing, and stays. Nodes no longer report their drills' pins.

**Not chosen.** Letting the witness take the overwrites ends the errors, but the volume is then degraded, and [its failover can be blocked](drill-blocks-failover.md).

**Cost.** No drill of an active group lasts on a node above 89%. The node finally also closes one whose group has only added new blocks.

**Test.** `TestDrillClosesBeforeAnyWriteIsRefused` gets `ENOSPC` without the fix. It replaces the case "drill" of `TestOverwritesThatFillAFollowerAreRefusedFirst`, which required that
error. Its case "full witness" has the same fill levels and the same writes of the second tenant. `TestDrillStaysOpenUnlessItsSpaceIsNeeded` checks the other direction.
With real processes, 0 of 120 overwrites fail.
