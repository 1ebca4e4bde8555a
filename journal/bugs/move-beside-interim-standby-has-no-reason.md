# A move that waited for a dead standby gave no reason

**Found by** an independent test of the operator's tools.

**How it showed.** After `node_timeout`, `region evacuate` failed with only "no progress", and neither `volume show` nor `status` named a cause.

**Cause.** `isReadyToMove` omitted the reason for any group with a standby learner, since a copy is progress. An interim standby is a learner that copies nothing.

**Fix.** Only a learner that copies suppresses the reason.

**Test.** `TestMoveBesideInterimStandbyHasBlockedReason` failed without the fix.
