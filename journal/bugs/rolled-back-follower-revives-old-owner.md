# A follower that was rolled back after a seal from memory revived the old owner

**Found by** an independent test of [seals from memory](takeover-waits-for-stalled-follower.md).

**Symptom.** A follower with a hung disk answered a seal, was killed, and started as 77829a80. The old owner took a lease from it, and returned an overwritten block.

**Cause.** The next process must tell owners that it may lack a seal, and 77829a80 does not.

**Fix.** A controller does not register such a process once the node's record has `volatile_seal_incarnation`, and logs why.

**Cost.** That node cannot be rolled back.

**Test.** `TestEarlierReleaseIsNotRegisteredAfterAVolatileSeal`.
