# A closed client's write appeared after its successor had read the block

**Found by** an independent test of the operator's tools. a044907 has it too.

**Symptom.** During a partition of 4 s, a client closed with an unanswered write. The next client read the old block, and later the
new one, without any writer. It showed in 4 of 4 rounds, at a node and through an exclusive `attach`. The guarantees allow it,
but a rebooted guest would see its disk change.

**Cause.** The write had a sequence, and reads see a write only once it is acknowledged. Reads waited for that only after a takeover.

**Fix.** A read or block status waits for the unanswered writes that overlap it and preceded its connection.
The rule does not ask whether their client has closed, since the server may not have noticed that.
The owner applies it to the writes that have sequences (`findOverlappingWrite`). A proxy's connection outlives its clients,
so the proxy applies it to the writes that it has received (`internal/attach/unanswered_writes.go`).

**Cost.** Such a read waits as long as the write does, even if the writer is still connected. A proxy makes two more allocations for each write.

**Tests.** `TestOnlyOverlappingReadWaitsForClosedClientsWrite` and `TestOnlyOverlappingReadWaitsForEarlierClientsWrite` fail without the fix.
On real processes the block changed in 0 of 4 rounds, in both modes.

## Queued writes (open)

A write can still be in the closed client's socket, wait for a sequence, or be in another shared attachment's queue.
It is [ordered before the successor's writes](closed-client-overwrites-successor.md), but not before its reads.
The server does not know the range of a write that it has not read. It would have to probe every writer after each new reader,
which delays a write by about 50 ms and uses up the probes of a shared attachment's remote clients. That was not built.
`TestClosedClientsQueuedWriteDoesNotFollowSuccessorsRead` is expected to fail.
