# A shared attachment gave up a connection that it could not replace

**Found by** an independent test of the attachments.

**How it showed.** All clients of a shared attachment stalled: after its certificate had expired, at the next new writer; at its tenant's connection limit, once a writer closed with unanswered writes.

**Cause.** A confirmation needed a new connection, and its failure ended the working one. Canceling writes ended the connection before the next was accepted.

**Fix.** If the separate connection fails, the proxy also confirms on its own. Confirmations are numbered, so a repeated one cannot answer a later probe.
Before it reconnects to cancel writes, the proxy opens a trial connection, which costs a handshake. Until that succeeds, the owner executes the writes that no later writer precedes.

**Test.** `TestSharedAttachmentConfirmsWritesWhileOwnerRefusesConnections` and `TestClosedWriterDoesNotEndConnectionThatCannotBeReplaced` time out without the fix. Both of the tester's scripts pass.

**Open.** Only a reconnection discards a closed client's write that follows a later writer. `TestSharedAttachmentDiscardsWriteWhileOwnerRefusesConnections` is marked as expected to fail.
A command that discards writes was not attempted. The owner also reads no confirmation from a connection that is full of requests.
