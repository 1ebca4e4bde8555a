# A controller with a new API address waits if the same edit renames the leader

**Open.** **Found by** an independent test of the quorum.

**Symptom.** One edit renames only the leader and changes another voter's `api_address`. That voter restarts first, and waits with "the other controllers have a leader that does not answer this one".

**Cause.** `selectPeers` calls omitted voters only if the configured ones are no majority, so the voter cannot ask the leader for admission.
The leader polls the old address, and never learns that it should transfer the leadership.

**Fix.** None was attempted, for lack of time to test it. A candidate is to call an omitted voter while a peer names it as the leader.

**Test.** `TestVoterWithNewAddressStartsWhileOnlyLeaderIsRenamed` is an expected failure.
