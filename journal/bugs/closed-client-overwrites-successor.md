# A closed client's write overwrote its successor's flushed write

**Found by** two independent tests, one of the core and one of the clients.

**Symptom.** `qemu-io` was killed while the server did not read its connection, because of a volume's limit or 28 MiB in flight.
A new client wrote and flushed block 0. Seconds later the block had the dead client's data, without any report.
It showed on a node and through `attach`.

**Cause.** A paused connection resumed, and submitted what its socket held. Only a failed reply ended it.

## Options
Only the last one was built.

| Option | Why not |
|---|---|
| Check `POLLRDHUP` after a pause | With a closed window, the FIN is behind unsent data in the dead client's kernel |
| A TCP keepalive probe | A closed socket that still has output acknowledges it |
| A byte of urgent data | A second one can put the first into the stream |
| Close the earlier connection at a conflict | It fails live multi-conn clients |
| The new connection waits until each earlier one has drained or ended | One throttled or stalled connection would block every new writer, and the waits would form chains |
| **The earlier connection proves that its peer is open** | |

**Fix** (`internal/nbd/server_write_order.go`). A closed TCP socket answers new data with a reset, and never acknowledges it.
Once a later connection has modified a volume, an earlier one submits no modification until its peer has acknowledged output
that was written after the later one was accepted. A busy connection's replies are that output. A connection without another
request sends the first byte of the write's own reply early, which no client can distinguish from a split segment.
On a Unix socket, `POLLHUP` is exact.

**Cost.** Each earlier writer waits once for each new writing connection. On loopback that write took 49 to 53 ms instead of about 1 ms,
because of the client's delayed acknowledgement. fio at depth 32 had 11,400 IOPS alone, 10,900 with a new writer every second, and 9,300
with one every 0.1 s (one run of 5 s each, on 3 busy cores). Under `EPVS`, a probed write's error has the `EPVR` layout, which the
released client already decodes.

**Limits.** A TCP proxy between client and server acknowledges in the client's place. Two connections that have both
written while both clients ran are concurrent, and only a takeover of an attachment orders them.

**Tests.** `TestClosedClientsWriteDoesNotFollowLaterConnectionsWrite` fails without the fix with a FIN that has arrived, with one behind
unsent data, and on a Unix socket. The other tests of its file cover live and half-closed clients. All five variants of the original scripts pass.

## Two finds of an independent test of this fix

**An unreachable client blocked new writers for 29 s.** A probe could not be repeated, so connections that were accepted during it waited for its end.
They now proceed, and the probe is repeated with the next byte of the reply's magic number. Only the fourth probe delays them, which needs a peer that
has just acknowledged three. The write took 0.03 s. A probed write can now take four round trips. Test: `TestProbeOfUnreachableClientDelaysNoLaterConnection`.

**A killed client of a shared attachment overwrote another attachment's flushed write.** The proxy had forwarded the writes, and its own connection stayed open.
It now cancels them and replaces that connection, so the owner discards what it has not read. The cost is one reconnection for the proxy's other clients.
The block kept the successor's data in 3 of 3 rounds, instead of 0 of 6. Test: `TestSharedAttachmentCancelsClosedClientsWrites`.
That left the overwrite possible until the proxy had seen the close and reached the owner.

## The order through shared attachments

**Symptom.** With the proxy stopped by SIGSTOP while its client closed, the successor's block was overwritten in 6 of 6 rounds. An independent test of the
clients found the reverse case: a killed direct client overwrote a successor behind a running proxy.

**Cause.** The owner orders connections, and a proxy's connection neither began nor ended with its clients.

**Fix** (`internal/nbd/forwarding.go`, `client/device_forwarding.go`). A client's first write goes on a new connection of the proxy. The owner ends a proxy's
connection where it would probe another peer. After each handshake the proxy checks its clients, before it resends anything. A reconnection without a
new client does not count as a later writer, or two proxies would end each other forever. New writers wait for a proxy's first write, for up to 1 s.

For a local client, `sock_diag` says whether a process still has the socket open. A remote client is probed as at a node, and the replies to its reads
wait for the rest of the probed reply. Only seven bytes of a reply are independent of its result, so an eighth check disconnects that client.
Probing local clients too would have exposed them to that limit.

**Result.** The block kept the successor's data in 6 of 6 rounds, and again with a build that probes every client. The original script passes.

**Cost.** fio wrote through a shared attachment at depth 32, beside a loop of new writers. Each figure is one run of 4 s on 3 cores of a busy machine.

| New writers connect | fio's IOPS before | After | Median of a new writer's connection and write, before | After |
|---|---|---|---|---|
| Never | 7,400 | 7,500 | | |
| To the same attachment | 9,400 | 6,000 | 51 ms | 151 ms |
| To another attachment | 10,500 | 5,500 | 51 ms | 145 ms |
| To the node | 600 | 1,500 | 2 ms | 5 ms |
| To the node, once a second | 12,000 | 5,900 | 3 ms | 11 ms |

A write of the proxy that needed over 1 s to reach the owner was sent again for each new writer, until a [later fix](new-writers-starve-shared-attachment.md). Exclusive attachments are unchanged.

**Tests.** `TestClosedClientOfSharedAttachmentDoesNotOverwriteSuccessor`, `TestSharedAttachmentCancelsWritesOfClientThatClosesUnderBackpressure` and
`TestClosedRemoteClientIsEndedUnderBackpressure` fail without the fix.

## The probe deadlocked a client that sends a batch

**Found by** an independent test of the core. A client sent a read of 8 MiB and 16 writes before it read any reply, after another connection had written.

**Cause.** The unread reply closed the client's window, so it acknowledged no new output. The server did not read the connection until it had, so the client never finished sending.

**Fix** (`internal/nbd/server_order_queue.go`). The server keeps reading within the connection's limits, and queues the requests behind the waiting write. Every TCP connection
now gets a probe, which replaces the separate wait for other replies. In the first version, a client with stalled writes used up its seven probes and was disconnected.
A write now starts no probe until the last probed one has a reply.

**Tests.** `TestClientSendsWholeBatchWhileItsProbeIsUnacknowledged` timed out without the fix. `TestUnansweredWritesDoNotExhaustTheProbes` failed with the first version.

## Confirmations replace the reconnections

The order through shared attachments caused new bugs in three independent tests. They had one cause: the end of a connection was the only signal, so the proxy
could not tell a later writer from a fault, and each signal restarted its transfers.

**Invariant.** If a client has closed, none of its writes takes effect after a write of a client that connected since. An answered write is never lost.

**Mechanism** (`internal/nbd/forwarding.go`, `client/device_forwarding.go`). The owner applies its rule for connections to each client of a proxy. A write's header
has the owner's accept count at which its client was last open. If a later client has written, the owner holds the received write and asks the proxy, which answers
on a second connection. The proxy reconnects only to drop a closed client's write that is next in its queue. The reservation of resent requests is gone.

**Not built.** Ordering only overlapping writes would narrow the promise, and would still need all of this for those that overlap.

**Cost.** After each new writer, a proxy's next write waits for a TCP and TLS handshake. Its request headers have 8 more bytes.

**Result.** Three proxies of a volume with 3,000 IOPS served six steady writers for 25 s, while other clients closed with up to 1,500 queued writes, and the proxies were paused at random.
0 of 277 successors were overwritten, and the slowest took 0.46 s. With TLS and three switchovers, 0 of 262 were, and the slowest took 0.64 s. No client got an error.

**Test.** `TestRandomClientsOfSharedAttachmentsKeepOrderAndProgress` checks the invariant and progress. It failed for each of five faults that were put into the mechanism.

## Owners of a044907

Such an owner executes what it has received without asking, so no proxy can protect a successor. 24 of 238 were overwritten in the run above.
A proxy now refuses an owner without the forwarding option.
