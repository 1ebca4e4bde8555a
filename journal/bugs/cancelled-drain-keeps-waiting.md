# A waiting drain ignored its cancellation

**Found by** an independent test of the operator's tools. 77829a80 has it too.

**How it showed.** A second shell ran `node drain --cancel`. The first command waited for its timeout, and said that the cluster continues.

**Cause.** The wait counted the node's roles, and never read its state.

**Fix.** It ends with `aborted` once a node that it has seen `draining` is `up`. The state of a node that is down does not show its drain, so that wait still ends by its timeout.

**Cost.** None.

**Tests.** `TestWaitForADrainEndsWithItsCancellation`, and the expected failure `TestStateOfADownNodeShowsTheCancellationOfItsDrain`.
