# A shared attachment's reservation expired too early or too late

**Found by** an independent test of the clients.

**How it showed.** While other volumes filled a node's memory, a shared attachment's write of 32 MiB was unanswered after 90 s, beside one new writer a second.
A proxy that was paused while it resent reads and writes blocked every new writer for 33 s.

**Cause.** The [reservation](new-writers-starve-shared-attachment.md) guessed whether its proxy waited for the node. A wait for memory counted as idle, and an unsent reply as busy.

**Fix.** [Confirmations](closed-client-overwrites-successor.md#confirmations-replace-the-reconnections) replace that reservation. In one run each, the write took 8.3 s, and the new writer 0.1 s.

**Tests.** `TestNewWritersDoNotEndTheConnectionOfASharedAttachment` and `TestReservationOfIdleProxyExpires`.
