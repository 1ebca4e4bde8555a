# A controller with a new API address waits if the same edit renames the leader

**Found by** an independent test of the quorum.

**Symptom.** One edit renames only the leader and changes another voter's `api_address`. That voter restarts first, and waits with "the other controllers have a leader that does not answer this one".

**Cause.** `selectPeers` calls omitted voters only if the configured ones are no majority, so the voter cannot ask the leader for admission.
The leader polls the old address, and never learns that it should transfer the leadership.

**Fix.** None at first. A draft made a voter with a new address call the omitted voters. It was dropped untested, because it covers only one order: if the unchanged controller restarts first, it can call neither of the others, and waits with "1 of 3 controllers have a usable log" (2 of 2 runs). Always calling omitted voters would address both orders, but changes the leadership transfers and removals of every ordinary rename.

**Test.** `TestVoterWithNewAddressStartsWhileOnlyLeaderIsRenamed` was an expected failure.

**Resolution.** Renaming by an edit was removed. A controller refuses a configuration that omits a voter and has a new name or API address, and `quorum remove` first removes the stopped voter. Two edits, a removal and then an addition, were rejected: the configuration would have to accept a region without a controller. The stored addresses remain for the change from nine controllers to three.
