# A closed client's write appeared after its successor had read the block

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** During a partition of 4 s, a client closed with an unanswered write. The next client read the old block, and later the
new one, without any writer. It showed in 4 of 4 rounds, at a node and through an exclusive `attach`. The guarantees allow it,
but a rebooted guest would see its disk change.

**Cause.** The write had a sequence, and reads see a write only once it is acknowledged. Reads waited for that only after a takeover.

**Fix.** A read or block status waits for the unanswered writes that overlap it and preceded its connection.
The rule does not ask whether their client has closed, since the server may not have noticed that.
The owner applies it to the writes that have sequences (`findOverlappingWrite`).

**Cost.** Such a read waits as long as the write does, even if the writer is still connected.

**Tests.** `TestOnlyOverlappingReadWaitsForClosedClientsWrite` and `TestOnlyOverlappingReadWaitsForEarlierClientsWrite` fail without the fix.
On real processes the block changed in 0 of 4 rounds, in both modes.

## Queued writes

A write could still be in the closed client's socket, wait for a sequence, or be in another shared attachment's queue. Two rules of the NBD server cover those.

1. **A client's first read counts like its first write** in [the write order](closed-client-overwrites-successor.md). A proxy flags it, which is version 3 of the forwarding option.
   A prototype let readers ignore the reservation of a write's last probe. By reasoning, new readers could then use up all probes, and disconnect a healthy writer.
2. **A read waits for the overlapping writes that the export held at its client's first request.** The first rule misses a write that is submitted and has no sequence,
   and the owner's rule misses a reader behind a proxy's old connection. The server finds those writes in the lists of its slow-request log, so a write costs nothing more.
   This replaced a list in the proxy, which made two allocations for each write.

Each new reader would cost each earlier TCP writer a probe of about 50 ms. For a client in the server's network namespace, `sock_diag` now replaces the probe.

**Tests.** `TestClosedClientsQueuedWriteDoesNotFollowSuccessorsRead`, `TestClosedRemoteClientsUnreadWriteDoesNotFollowSuccessorsRead`,
`TestSuccessorsReadWaitsForAWriteThatTheExportHolds` and `TestNewReaderWaitsForTheReservationOfAProxy`.
