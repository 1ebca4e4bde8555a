# `volume verify` failed when a handover interrupted it

**Found by** an independent test of moves, which looked for the cause of one failure of `TestReplicasLeaveAFillingNode`.

**How it showed.** Without a fault, about 1 in 1,000 calls on a rebalancing cluster failed with "the replica changed its epoch or role" or a similar message. The failed test's output was lost, so its cause is only probable.

**Cause.** Every error of the owner became `failed_precondition`, which clients do not retry.

**Fix.** The error is `unavailable` if the group's record or its mirror's copy changed during the call, or within 3 s after it.

**Cost.** Any other error is returned 3 s later.

**Test.** `TestVerificationThatAHandoverInterruptsIsRetriable` fails without the fix.
