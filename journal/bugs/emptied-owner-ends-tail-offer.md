# The return of the owner's node with an empty disk drops the offered tail

**Found by** an independent test of the core protocol at 77829a80.

**How it showed.** The standby was down, the owner crashed, and the witness buffered the mirror's tail. The owner's node returned empty. The region's loss 10 s later lost writes of 15 s.

**Cause.** The mirror and the follower tested the silence of the node's name. The new process's heartbeats ended the offer, and the buffer expired.

**Fix.** Both test the epoch's process: its node, store and incarnation (`hasReplaced`).

**Test.** `TestEmptiedOwnerDoesNotEndTheTailOffer`. The simulation checks a buffered write again each second.

**Cost.** None.
