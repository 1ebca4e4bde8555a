# Clients hung, or gave up early

**Found by** independent tests of the clients, the commands and the guards. The last column is one run of the script that showed each case.

| How it showed | Cause | Fix | Test | Now |
|---|---|---|---|---|
| A snapshot's reader hung after a failover by partition | Nothing watched the volume, and the old owner held the read | The proxy and `SnapshotReader` end a connection on which a former owner is silent for 5 s | `TestSnapshotProxyDisconnectsReaderOfSilentFormerOwner`, `TestSnapshotReadEndsAfterSilentOwnerIsReplaced` | QEMU read after 6.6 s |
| A snapshot's connection failed during a move, on a certificate or with `unknown export` | Node and URI came from two calls, and a refusal was final | `LocateSnapshot` repeats until both agree. After a failure the lookup is repeated, and the proxy replays the negotiated options at the new owner | `TestSnapshotLocationNamesTheNodeOfItsURI`, `TestRelayFollowsExportThatMovesDuringHandshake` | 385 of 385 connected |
| Two takeovers replaced each other without end | `aborted` restarted a takeover and its timeout | One deadline. A takeover that is known to have committed and was replaced returns `ErrFenced` | `TestTakeoverThatIsTakenOverIsNotRepeated` | Both ended within 36 s |
| A new attachment gave up after 35 s | Its fence had the retry timeout | It has the owner timeout | `TestNewAttachmentWaitsForItsFenceBeyondRetryTimeout` | URI after 55 s |
| Without a controller, a limited write never completed | A device that knew of no limit took the wait for silence, and reconnected | It leaves an owner whose TCP answers only if a listing of the last 10 s shows no limit | `TestReachableOwnerIsSilentOnlyIfRecentListingShowsNoLimit` | 51 and 52 s for 48 s of limit |
| Large requests of closed connections stopped a limited volume for minutes | The limiter was first in, first out | Fair queueing among connections. A large request pays in installments of 50 ms | `TestLargeRequestsDoNotStarveOtherConnections` | 4 KiB in 0.2 s |

The two takeovers still caused 12 events, against 121 before. A hedged copy's `aborted` can probably precede the reply that shows the commit.

## Alternatives

- Disconnecting a snapshot's readers at every change of owner would fail a backup that a former owner serves correctly, whenever the cluster balances its nodes.
- Cancelling a throttled request on `EPOLLRDHUP` would break `NBD_CMD_DISC`: a client may shut down its sending side and still expect its replies. A closed connection therefore keeps an equal share of the limit until its next reply.

**Cost.** A snapshot's proxy lists the volume every 2 s while it has a connection, and an idle reader is disconnected after a move. Equal large requests under a limit finish together instead of in turn.
