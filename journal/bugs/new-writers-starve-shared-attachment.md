# New writers starved a shared attachment's slow write

**Found by** an independent test of the clients. The [order through shared attachments](closed-client-overwrites-successor.md) had caused it.

**How it showed.** A write of 8 MiB needed 4 s, behind a slow link or `--max-bandwidth`. Beside a new writer every 2 s, it was unanswered after 46 s.

**Cause.** The proxy replaced its connection 1 s after a new writer, and at once for a killed one. The owner kept direct writers back for only 1 s.
Each new connection started the transfer, or the throttle's wait, again.

**Fix.** A connection completes the requests that were pending when it began. The proxy's timeout is gone, and a cancellation waits for those requests.
The owner delays new writers until the last of those writes, which a request flag marks (`internal/nbd/forwarding_reservation.go`).
The reservation ends earlier only if the proxy is idle for 1 to 2 s while it waits for nothing, so a paused proxy blocks nobody for long.

**Not built.** Timeouts that double would also end the starvation, but each restart uses one of a [remote client's seven checks](new-writers-disconnect-remote-client.md).

**Cost.** A new writer waits for the requests that its proxy has sent, or that another proxy is resending, however slow they are. Later requests at its proxy wait with it.

**Test.** All eight cases of `TestSlowWritesOfSharedAttachmentCompleteBesideNewWriters` fail without the fix. `TestReservationOfIdleProxyExpires` covers the paused proxy.
In one run of each of the script's four variants, the write completed within 6 s.

**What an independent test of the fix found.** Four writes of 32 MiB through a proxy and ten direct ones deadlocked. The direct writers held the volume's memory while they waited for the reservation, and the proxy waited for that memory. A wait for memory no longer extends a reservation. `TestReservationOfProxyThatWaitsForMemoryExpires` failed before.

**The cost was too high.** Beside `nbdcopy` on a limited volume or a slow link, that test saw a second host's reads wait 12 to 91 s.
[Confirmations](closed-client-overwrites-successor.md#confirmations-replace-the-reconnections) have since replaced this fix: a new writer restarts no transfer, so no queue is reserved.
`TestNewWriterDoesNotWaitForTheWholeQueueOfASharedAttachment` failed before.
