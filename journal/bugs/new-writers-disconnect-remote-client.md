# New writers disconnected a shared attachment's remote client

**Found by** an independent test of the clients. The [order through shared attachments](closed-client-overwrites-successor.md) had caused it.

**How it showed.** A client in another network namespace got `EIO` while its write waited behind a limit and other clients started or were killed.

**Cause.** Each reconnection of the proxy uses one of the seven bytes that can check a remote client during one write. Every new or killed writer caused one.
A proxy that met another's reservation reconnected every 25 ms. A check also invalidated the probe of a queued write, which then needed another byte.

**Fix.** A connection [completes the requests that were pending when it began](new-writers-starve-shared-attachment.md), so other clients cause at most two checks of a write.
The proxy keeps a connection whose check found a closed client. The owner holds a proxy's write during another's reservation. A check waits for the probes
of a queued write, which stop at four bytes.

**Test.** The four remote cases of `TestSlowWritesOfSharedAttachmentCompleteBesideNewWriters` are disconnected without the fix. The script passes.
With killed clients and random pauses, 0 of 2,448 successors failed or were overwritten. Before the fix, 14 of 1,758 had failed.

**Eight broken connections** in one write still disconnected the client. [Confirmations](closed-client-overwrites-successor.md#confirmations-replace-the-reconnections) have replaced this fix, and stay valid
across the connections to one owner. `TestRemoteClientSurvivesEightReconnectionsOfItsProxy` shows it.

**Closed local writers** disconnected it again, as an independent test of the confirmations found on a slow link. Each close replaced the connection, and each new writer
made the resent write need a check. A proxy now keeps a connection that can still answer a write of a client that has declined an optional check. The order does not depend on
the reconnection, because the owner holds every unconfirmed write. The cost: closed clients' writes use the volume's limits until that reply, and requests behind a held write wait for it.
`TestRemoteClientSurvivesClosedWritersOfItsProxy` failed 3 of 3 runs without the fix. The original reproduction passes.

**Open.** Each change of owner needs a new check, since the writers of a volume are not replicated. So does a new writer between two connections. The eighth byte of a reply depends on its result, and NBD has no
other output that a server may send unasked. Resending without the check would let a closed client overwrite its successor.
`TestRemoteClientSurvivesEightChangesOfOwner` is marked as expected to fail.
