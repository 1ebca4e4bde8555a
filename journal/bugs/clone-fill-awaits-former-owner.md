# No node filled a clone whose owner failed during its spreading

**Found by** an independent test of clones.

**Symptom.** The owner of 40 new clones was killed. They were served, but stayed unfilled for `rebuild_delay`, and kept their source's blocks.

**Cause.** No node fills a clone before its spreading has ended, and each step waited for any `preferred_owner`. A takeover sets that to the dead node. Such returns also counted toward a node's limit of concurrent handovers.

**Fix.** A step waits only for a handover for load to a healthy node, for a role that leaves a node which is up, and for a move to another region. Returns do not count toward the limit.

Ending the spreading at a takeover would be shorter, but leaves all clones on the source's mirror.

**Test.** `TestClonesAreFilledAfterNodeFailureDuringTheirSpreading`.

**Cost.** A clone that the spreading hands over after a takeover does not return to its first owner.
