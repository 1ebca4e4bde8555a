# A shared attachment discards the unanswered writes before a DISC

**Found by** an independent test of the clients. The [order through shared attachments](closed-client-overwrites-successor.md) caused it.

**How it shows.** A raw client sends its first `WRITE` and `DISC`, and closes without reading the reply. 0 of 10 such writes took effect, and 10 of 10 with a044907. None was acknowledged.

**Cause.** A first write needs a new connection. After that handshake, the proxy discards the writes of closed clients, because it cannot tell whether a successor has written.

**Failed attempt.** An idle proxy sent the first write on its existing connection. 10 of 10 writes took effect, but a killed direct client overwrote its successor's flushed block again. It was undone.

**Not built.** The proxy could reconnect before it answers each client's handshake. Every reader would then interrupt the other clients, and a handshake would have to wait for the owner.

**Fix.** [Confirmations](closed-client-overwrites-successor.md#confirmations-replace-the-reconnections) let the owner decide. A closed client's write is discarded only if a later client has written,
and a failed reply after `DISC` cancels nothing. On real processes, all eight writes of 12 of 12 such clients took effect. Test: `TestSharedAttachmentFinishesWriteBeforeDisconnection`.

**Inherent.** The next owner does not know whether a successor wrote at the previous one, so the writes are discarded there, as those of a direct client are. Replicating the writers would not suffice, because a successor's read at the lost owner leaves no trace.
`TestSharedAttachmentFinishesWriteBeforeDisconnectionAtNextOwner` is marked as expected to fail.

## A planned move

After an owner's crash no fix exists: the history in which a successor has read the old data there, and the one without a successor, leave the same state on every surviving process. The write must take effect in the second, and must not in the first.
In a planned move the old owner survives, so that proof does not apply.

| Option | Outcome |
|---|---|
| The proxy resends such writes as older than every connection of the next owner | Tried. The expected failure passed, but in 4 seeds of `TestRandomClientsOfSharedAttachmentsKeepOrderAndProgress` a closed client's write followed that of its successor at the old owner. Undone |
| The move waits for them | The volume's limits set that wait: 2,000 writes at 20 IOPS take 100 s, and a stopping node has 60 s. The owner also does not know which of a proxy's clients have sent `DISC`. Not built |
| The sealed owner sends each proxy its last successor's number, and the next owner accepts that for the following epoch | It seems sound, and was not built. It needs a new forwarding version, a notice that only a seal may send, and a record at the next owner that it has seen every client of its epoch |

The last option remains open. It would save only writes that were never acknowledged, and a mistake in it would overwrite acknowledged ones.

## A stop of the proxy

SIGTERM closed every connection at once, so 5 of 25 writes took effect at `--max-iops 5`. A proxy now waits for each client that has closed or sent `DISC`.
The wait ends after 60 s: without an owner, systemd would kill the process before it has saved its unconfirmed writes. A removal does not wait, since it is
refused while such a connection exists, unless it is forced. `TestStoppingHostFinishesWritesBeforeDisconnection` fails without the wait.

## A stopping proxy waited for a read

With every node paused, a closed client's `READ` made SIGTERM take 64.6 s instead of 5.0 s, in one run. The proxy now waits only for a connection with unread input or an unanswered modification.
Test: `TestDrainDoesNotWaitForAClosedClientsRead`.

## An exclusive attachment fenced a direct client

The fence closed the client's handle, with the writes that a limit had delayed. The owner now keeps the handle of a client that has closed or sent `DISC`, and accepts no connection to the volume until
its writes are readable. That input is finite, but the volume's limits set the length of the wait. Test: `TestExclusiveAttachmentWaitsForWritesBeforeDisconnection`.
