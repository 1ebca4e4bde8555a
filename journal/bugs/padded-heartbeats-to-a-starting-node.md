# A starting node received padded heartbeats continuously

**Found by** an independent review of the limit in `TestRebootCopiesOnlyChangedBlocks`.

**How it shows.** While a started node had no controller, a remote peer sent 50 KB/s, against 4.9 KB/s when steady, in 2 of 2 runs. At a044907 it sent 3.2 KB/s.

**Cause.** The engine refuses sessions until the node has registered, but the transport accepted them and read their first messages. The peer reopens its lease session at every tick, and each session begins with a padded request.

**Fix.** The node refuses the transport's handshake until its engine is ready, so a peer sends no message. The handshake already had that status, and the senders are unchanged.
Omitting the padding after a refusal was rejected: a node behind a path that drops full-size packets would have obtained a lease.

With six remote peers and no controller, a started node received 281 KB/s of messages before, and none after, in one run each. That counter excludes the handshakes, which continue.

**Cost.** A retry is one round trip shorter, and the decision comes one round trip earlier. By calculation, a peer's first lease after the start comes half a round trip later on average, and no later in the worst case.

**Test.** `TestNodeReceivesNoPeerMessageBeforeItsFirstAssignment`.
