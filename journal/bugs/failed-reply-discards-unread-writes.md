# A failed reply discards the unread writes before a DISC

**Found by** varying the test of [dropped writes before a `DISC`](prepayment-drops-writes-before-disc.md) after its fix.

**How it shows.** Each client of a volume at 16 KiB/s sent eight writes of 10 KiB and a `DISC`, and closed 0.1 s later without reading a reply. The table counts the clients that lost writes, in one run on a local cluster.

| Connection | a044907 | 2729fd1 | Now |
|---|---|---|---|
| Directly to the node | 3 of 3 | 3 of 3 | 3 of 3 |
| TCP, to a host whose memory is scarce | 0 of 12 | 0 of 12 | 0 of 12 |
| A Unix socket of that host | 0 of 16 | 1 of 16 | 3 of 16 |
| The same, with two reads before the writes | 0 of 3 | 3 of 3 | 3 of 3 |

A host whose memory was not scarce lost none of these. An independent test of the clients lost writes without any limit: 40 to 45 of 64 writes of 64 KiB at a node,
and up to 288 of 2,000 writes of 512 bytes through `attach`. A half-close lost none.

**Cause.** The server does not read a throttled connection, and ends it when a reply fails. A host reads on once it notices the close during a write's prepayment, but a reply can fail first. It also prepays a closed client's reads.

A shared attachment has a second trigger. The reconnection that cancels a prepayment checks each writing client, and `ConfirmOpen` ends a closed one, even if its input is still being read.
Before it controlled this race, `TestDisconnectKeepsLimitedWrites` failed in two of four series of ten runs on overloaded cores. An instrumented build showed this trigger in 1 of 468 shared cases, and in 0 of 468 exclusive ones.
The race was not seen on a local cluster.

**Rejected.** Executing a closed client's input before knowing whether a `DISC` follows charges every killed client's requests to the limits.
That [blocked an attachment for 62 s](killed-pipelining-client-blocks-attachment.md).

**Fix.** A closed client's input is finite. The server stops replying, reads the rest at once, and keeps its modifications only if it finds a `DISC`.
That buffer is charged to the tenant's socket memory. A new connection waits for the predecessors that are known to be closed, or its first read would discard their writes.
It asks the kernel about the 16 newest only, so that opening many connections does not take quadratic time in system calls.

Three rounds each, on a local cluster. The client closes at once, and a successor then reads twice.

| Client's input | 91abe14 | With the fix |
|---|---|---|
| One throttled write | The data changed between the reads | Old data both times |
| The same with a `DISC` | The data changed between the reads | New data both times |
| 24 writes and a `DISC`, at 20 IOPS | 2 to 5 applied | 24 |
| 2,000 writes and a `DISC`, through `attach` | 1,604 to 1,812 | 2,000 |
| The same through `attach --shared` | 916 to 1,680 | 2,000 |
| 64 writes of 64 KiB and a `DISC`, over TCP | 13 to 24 | 16 to 26 |

In the last case, by inference, the first reply resets the closed socket, whose kernel drops the unsent `DISC`. No server can prevent that.

**Tests.** `TestFailedReplyKeepsUnreadWrites`, `TestReconnectionKeepsUnreadWrites` and `TestSuccessorReadsTheWritesBeforeAClosedClientsDisconnection`.
