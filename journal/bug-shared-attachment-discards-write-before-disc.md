# A shared attachment discards the unanswered writes before a DISC

**Found by** an independent test of the clients. The [order through shared attachments](bug-closed-client-overwrites-successor.md) caused it.

**How it shows.** A raw client sends its first `WRITE` and `DISC`, and closes without reading the reply. 0 of 10 such writes took effect, and 10 of 10 with a044907. None was acknowledged.

**Cause.** A first write needs a new connection. After that handshake, the proxy discards the writes of closed clients, because it cannot tell whether a successor has written.

**Failed attempt.** An idle proxy sent the first write on its existing connection. 10 of 10 writes took effect, but a killed direct client overwrote its successor's flushed block again. It was undone.

**Not built.** The proxy could reconnect before it answers each client's handshake. Every reader would then interrupt the other clients, and a handshake would have to wait for the owner.

**Open.** `TestSharedAttachmentFinishesWriteBeforeDisconnection` is marked as expected to fail.
