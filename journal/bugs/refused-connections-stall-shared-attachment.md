# A shared attachment gave up a connection that it could not replace

**Found by** an independent test of the attachments.

**How it showed.** All clients of a shared attachment stalled: after its certificate had expired, at the next new writer; at its tenant's connection limit, once a writer closed with unanswered writes.

**Cause.** A confirmation needed a new connection, and its failure ended the working one. Canceling writes ended the connection before the next was accepted.

**Fix.** If the separate connection fails, the proxy also confirms on its own. Confirmations are numbered, so a repeated one cannot answer a later probe.
Before it reconnects to cancel writes, the proxy opens a trial connection, which costs a handshake. Until that succeeds, the owner executes the writes that no later writer precedes.

**Test.** `TestSharedAttachmentConfirmsWritesWhileOwnerRefusesConnections` and `TestClosedWriterDoesNotEndConnectionThatCannotBeReplaced` time out without the fix. Both original reproductions pass.

## Confirmations without a second connection

Two stalls remained. Only a reconnection discarded a closed client's write, and the owner read no confirmation from a connection that was full of requests.
In version 3 of the option, a confirmation names the writes to discard. These options were compared, by reasoning, for getting it read:

| Option | Problem |
|---|---|
| The proxy stays below the connection's limits | The tenant's share of the memory can be lower at any time, and a volume's limit also stops the reading |
| The owner reads ahead | That needs the memory which is lacking |
| The owner refuses the write, and the proxy resends it | Each new client restarts the write's transfer, which [starved slow writes](new-writers-starve-shared-attachment.md) before |
| The owner keeps the write, and skips the requests between it and the confirmation | Chosen. It needs no memory, and each confirmation executes at least one write. The skipped requests are sent twice |

The proxy no longer opens a connection to confirm, nor [a trial connection](no-cancellation-at-connection-limit.md). Nodes accept the former from proxies of 91abe14.

Three fio jobs wrote through a shared attachment at a limit of 20 MiB/s, beside about four new clients a second. In one run each, both versions and both mixed pairs
reached 18 MiB/s, and a new client waited at most 0.08 s.

**Tests.** `TestSharedAttachmentDiscardsWriteWhileOwnerRefusesConnections`, `TestFullConnectionConfirmsWritesWhileOwnerRefusesConnections` and `TestConfirmationIsReadBehindRequestsWithoutMemory`.
