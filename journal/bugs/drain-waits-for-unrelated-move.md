# `node drain` failed although the node was empty

**Found by** an independent test of the operator's tools.

**How it showed.** A volume had a blocked move to another region. The drain handed it over within its region, and then exited 1 after 60 s with the move's blocked reason.

**Cause.** `WaitUntilDrained` ended with `WaitUntilMoved`, which requires an empty `target_region`. The [fix of the handover](pending-move-blocks-handover.md) had missed the client.

**Fix.** It waits only until the node's former volumes are served.

**Test.** `TestDrainEndsWhileAMoveToAnotherRegionIsPending` failed without the fix.
