# Busy writers were reset as stalled

**Found by** an independent test of the server's limits.

**Symptom.** With 400 connections that wrote 1 MiB at depth 8, the node reset up to 126 as "stalled for 2s", and fio got I/O errors.

**Cause.** A pause beyond the tenant's share shrinks the receive buffer below the advertised window. The kernel drops segments, and the
client's TCP backs off for about as long as the pause has lasted. The stall timer started at the end of the pause, and expired before the retransmission.

**Fix.** At the end of a pause the server asks the kernel whether it has dropped input (`SO_MEMINFO`), and for how long none has arrived.
That time, plus a quarter, bounds the next retransmission. Neither the 2 s nor the 30 s start before it. The buffer also stays small until then.
Otherwise it would grow during the wait, and the next pause would drop input again.

**Not built.** Clamping the window instead drops nothing, but cannot take back an advertised window, so socket memory would have no bound.

**Cost.** A write holds its memory until the retransmission. A client that really stops during such a pause keeps it for up to 150 s longer.

**Test.** `TestPausedClientInRetransmissionBackoffIsNotStalled` got the reset without the fix. The original script now closes 0 of 400
connections, and 11,464 writes are answered in its 40 s.

**Missed variant**, found by an independent test of this fix. Under TLS, 1 to 5 of 300 `nbdcopy` processes were still reset in each of 3 runs. After its
retransmission, the client's TCP waited again for 8.7 s with an open window. BBR's pacing is the suspected cause, which was not confirmed.
The delay now also covers twice the silence before the retransmission, so a client that really stops keeps its memory for up to 270 s longer.
3 of 3 runs then had no reset. `TestResumeDelayCoversTheWaitAfterARetransmission` checks the estimate against the recorded times.
