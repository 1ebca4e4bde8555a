package nbd

// # Writes of a closed client
//
// Once the server notices a close, it reads the rest of that client's input without applying any
// limit. If the input ends with a `DISC`, the server executes its writes at the volume's limits,
// and new connections to the volume wait for that. Otherwise it discards the input.
//
// A new exclusive attachment waits for those of a direct client, if the server can already see its
// close or its `DISC`.
//
// Once a new connection has read or written, an earlier connection's next write needs evidence that
// its client is still open. For a client in the server's network namespace, the kernel gives that
// at once. Any other client's TCP must acknowledge new output, which takes a round trip and about
// 50 ms. The server therefore sends the first byte of the write's reply early, and the replies to
// reads and flushes wait for the rest of it.
//
// A read waits for each overlapping write of another connection that was unanswered at its own
// connection's first request.
//
// A shared attachment hides no close: the owner treats each of its clients as a connection. Before
// a write that follows a later client's request, the owner asks the attachment whether the write's
// client is still open. The requests behind that write wait for the answer. A new owner does not
// know the earlier clients, so it executes no write of a client that has already closed.
//
// The attachment asks the kernel whether a client is open. A client in another network namespace or
// on another machine must instead acknowledge one more byte of a reply, and the other clients wait
// up to 30 s for that. Such a client is disconnected at the eighth check during which none of its
// writes is answered. Each change of owner takes a check. Reconnections to the same owner take one
// together, unless new clients appear between them. While such a client would need further checks,
// the attachment does not reconnect merely to discard a closed client's writes.

// # Limits
//
//   - Connections. Server: 20,000, or 7/8 of the limit on open files. At the limit: The oldest
//     handshake is closed, or else the new connection.
//   - Handshakes in progress. Connection: 10 s. Server: A quarter of the connections. At the limit:
//     The handshake, or the oldest one, is closed.
//   - Unsent replies to `LIST`. Server: One for each certificate name; without TLS, one. At the
//     limit: The next `LIST` waits.
//   - Unanswered requests. Connection: 1,024. At the limit: The connection is not read.
//   - Bytes of unanswered requests. Connection: 28 MiB, or one larger request. Server: 512 MiB. At
//     the limit: The connection is not read.
//   - Socket buffers. Connection: 16 KiB in each direction. Server: 256 MiB more. At the limit: The
//     buffers stay small, or shrink.
//   - Receiving one request; sending one batch of replies. Connection: 30 s for each MiB. At the
//     limit: The connection is closed.
//   - No acknowledgement from the client's TCP, or a closed window. Connection: 60 s. At the limit:
//     The connection is closed.
//
// The 10 s and the 30 s count only the time in which the server runs. An idle client is probed
// every 5 s, so any connection survives a network outage of 50 s.
//
// The server's limits shrink under a memory cap, and tenants share them. A tenant that has its
// share of the connections gets `ERR_SHUTDOWN`.
//
// Handshakes get at most half of a node's event loop, which tenants share equally. The store keeps
// 1/16 of the limit on open files, up to 16,384, for its segments.
//
// A request costs its payload plus 1 KiB, from its header until its reply is sent. One that is not
// aligned to 4 KiB costs 16 KiB more, and a block status request costs 96 KiB for each context.
// Under TLS, a read also costs four times its length, up to 320 KiB. A closed connection counts
// until its requests have completed. A reachable client may be idle for any time. While a
// connection is not read, the close of a client on another machine is noticed only after its next
// reply.

// # Tenants' shares of the memory
//
// A node has fixed amounts of connections, request memory and socket buffers, and no tenant can
// take them all. The more a tenant holds, the more it must leave free. A request beyond its
// tenant's share waits.
//
// For example, a tenant that is alone can use about 60% of the memory and 8/9 of the connections.
// Busy tenants get equal parts, and some always stays free for a tenant that needs little.
//
// A client is stalled if it stops in the middle of a write, or does not read its replies. The node
// closes its connection after 30 s for each MiB of that write or of those replies. If the tenant
// has used up its share, the node starts to close such connections after 2 s, and logs `NBD
// connection closed`. For the next 30 s, all tenants with such clients together get no more than
// one would.
//
// A node may drop input of a connection that it does not read. These timeouts then start only once
// the client's TCP has had time to retransmit it, except for the 30 s of unread replies.
//
// Before Linux 5.14, the node cannot bound receive buffers, and only `net.ipv4.tcp_mem` does.

// # The session option
//
// A private option lets a client replace its own earlier connection, and learn the epoch and
// sequence of each write. Other NBD servers refuse it with `ERR_UNSUP`. Integers are big-endian.
//
// Option `0x45505653` (`EPVS`) is sent after `STARTTLS` and before `GO`, and answered with `ACK`:
//
//   - Bytes: 4. Field: version. Meaning: 1. Another value gets `ERR_UNSUP`.
//   - Bytes: 8. Field: session ID. Meaning: A random value that the client keeps across its
//     connections. 0: no session.
//   - Bytes: 8. Field: connection number. Meaning: Higher for each new connection.
//
// Opening the export ends every connection with the same session ID and a lower number, so a
// delayed request cannot execute after its resent copy. If the tenant has its share of the
// connections, the new one waits for the end of the old one instead of being refused.
//
// A successful `WRITE`, `TRIM` or `WRITE_ZEROES` is then answered as follows. A failed one has the
// same layout if its first byte was sent early. Other replies are unchanged.
//
// Bytes: field
//   - 4: magic `0x45505652` (`EPVR`).
//   - 4: error. Unless it is 0, ignore the epoch and the sequence.
//   - 8: cookie.
//   - 8: epoch.
//   - 8: sequence.

// # The resend option
//
// A second private option makes a resent write take effect once. It needs a session ID that the
// client uses for one volume only. Option `0x4550564e` (`EPVN`) is sent before `GO`, and answered
// with `ACK`:
//
//   - Bytes: 4. Field: version. Meaning: 1. Another value gets `ERR_UNSUP`.
//   - Bytes: 8. Field: minimum resent sequence. Meaning: No earlier attempt of a write that this
//     connection resends has a lower sequence. 0: it resends no write.
//
// Every request header then has 16 more bytes, which are 0 except in a `WRITE`, `TRIM` or
// `WRITE_ZEROES`:
//
//   - Bytes: 8. Field: write number. Meaning: Counts the session's writes from 1. A resent write
//     keeps its number.
//   - Bytes: 8. Field: oldest unanswered. Meaning: The client will resend no lower number. A value
//     above the write number, or 2,048 or more below it, gets `EINVAL`.
//
// If the node may have discarded a receipt at or above the minimum resent sequence, it refuses `GO`
// with the private error `0xc550564e`.

// # The attachment option
//
// A third private option names the client's attachment. Option `0x45505641` (`EPVA`) is sent before
// `GO`. It has a version of 4 bytes, which is 1, and the attachment's ID of 8 bytes.
//
// `GO` gets `ERR_POLICY`, with the holder in its message, if the volume lacks that attachment, or
// if the option is absent and the volume is attached exclusively. `INFO` is answered in both cases.
//
// A client without an attachment can send option `0x45505658` (`EPVX`) instead, in the same layout.
// Its 8 bytes are the volume's `attachment_version` when the client opened it, plus 1. `GO` then
// gets `ERR_POLICY` if the volume has been attached exclusively since, even if it is free again.

// # The forwarding option
//
// A shared attachment sends option `0x45505646` (`EPVF`) after `EPVS` and `EPVN`. It has only a
// version of 4 bytes, which is 3. All other fields in this section have 8 bytes. The accept count
// is the number of connections, and of proxies' clients, that the node has seen.
//
//   - Information `0x4546` in the reply to `GO`. Sender: Node. Content: 0, an order ID and the
//     accept count.
//   - End of every request header. Sender: Proxy. Content: An accept count of that order ID, after
//     whose receipt the request's client was open, or 0.
//   - Request flag `0x8000`. Sender: Proxy. Content: This is the client's first read, block status
//     or write.
//   - `EPVR` reply with cookie 1. Sender: Node. Content: The accept count, as its sequence, after
//     each new client, to the volume's 32 newest proxies. Its epoch is 0, or the number of a write
//     that waits for a confirmation.
//   - Command `0x4544`, without a reply. Sender: Proxy. Content: A write number, as its offset,
//     that the next confirmation discards. The node answers that write with `ECANCELED`.
//   - Command `0x4543`, the confirmation. Sender: Proxy. Content: A write number, as its offset.
//     The clients of the other writes from the waiting one up to that number are open.
//   - `EPVR` reply to the confirmation. Sender: Node. Content: The count of skipped requests, as
//     its sequence.
//
// A confirmation can be behind a request that waits for memory or a limit. After 20 ms, the node
// therefore skips that request and all others up to the confirmation. The proxy sends nothing until
// the confirmation's reply, and then resends the skipped requests in order. The limits charge them
// once.
//
// The order ID changes with the epoch, and after 10 minutes without a connection. If another new
// client invalidates a confirmation, new clients wait for the next one, for at most 2 s at first.
// If a closed client's write is the oldest request and needs no confirmation, the proxy cancels it
// by opening its session's next connection.

// # The prepayment command
//
// Command `0x4550` needs `EPVS`, and has no payload. The node answers it once the volume's limits
// have admitted one request of its length, which may be 0. The connection's next request of that
// cost then passes without a charge. A connection keeps its last eight unused prepayments, each for
// 10 s. A request that arrives later is charged again. A host cancels the prepayment of a client
// that has closed without a `DISC` by opening its session's next connection.

// # The notice option
//
// Option `0x45505649` (`EPVI`) needs `EPVS`, and has only a version of 4 bytes, which is 1. The
// node then reports the group's newest acknowledged sequence every 100 ms if it has changed, and
// every 512th one at once, as an `EPVR` reply with cookie 0. An idle client needs these for its
// minimum resent sequence.

// # The flush option
//
// Option `0x4550564c` (`EPVL`) needs `EPVS`, and has only a version of 4 bytes, which is 1. With it
// the node can permit the holder of an exclusive attachment to answer flushes itself. It still
// advertises flush and FUA. A node of 0.5.0 refuses the option, and the client continues without it.
//
// An `EPVR` reply with cookie 2 carries the permission: its epoch is 1 for a grant and 0 for a
// revocation, and its sequence is a number that rises. The first follows the handshake. The client
// acknowledges each revocation with command `0x4552`, which has the number as its offset and no
// reply. It answers no flush from then until the next grant.
//
// The permission ends with its connection. The node takes an acknowledgement, or a session without
// the option, for the whole attachment. So a holder must use one session, and stop answering flushes
// before it opens that session's next connection.
//
// This package's client answers a flush only within 500 ms after it sent a write that was
// acknowledged, and at most 64 of them until the next such write.
