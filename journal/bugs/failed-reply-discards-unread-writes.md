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
That test's mock owner now blocks the reconnection until the proxy has read the `DISC`. The race has not been seen on a local cluster.

**Not fixed.** The server would have to execute a closed client's input after a failed reply, before it knows whether a `DISC` follows. Every killed client's buffered requests would then use the volume's limits,
which [blocked an attachment for 62 s](killed-pipelining-client-blocks-attachment.md) in a related attempt. It also affects the order of a closed client's writes and its successor's, and was not attempted.

**Test.** `TestFailedReplyKeepsUnreadWrites` and `TestReconnectionKeepsUnreadWrites` are marked as expected to fail. The latter forces the second trigger: a read's prepayment keeps a write unread until the reconnection.
It kept its writes in one run of a build whose `ConfirmOpen` does not end the connection. That change's other effects are untested.
Both tests and `TestDisconnectKeepsLimitedWrites` kept their results in 300 runs under the race detector on overloaded cores.
