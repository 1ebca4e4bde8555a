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
retransmission, the client's TCP waited again for 8.7 s with an open window.
The delay now also covers twice the silence before the retransmission, so a client that really stops keeps its memory for up to 270 s longer.
3 of 3 runs then had no reset. `TestResumeDelayCoversTheWaitAfterARetransmission` checks the estimate against the recorded times.

**The cause of that wait is BBR's pacing.** After ten rounds with little to send, its estimate of the bandwidth has expired, and the retransmission becomes the
only sample: one segment in the whole silence. Its lowest pacing gain, 3/4, gives a wait of 4/3 of the silence, which the allowance covers.
Plain loopback sockets show it after 40 exchanges of one byte, with 30 sockets for each cell:

| Silence | Second wait with BBR | With Reno |
|---|---|---|
| 3.2 s | 3.4 s | None |
| 6.6 s | 8.5 s for 27, 6.6 s for 1, none for the others | None |
| 13.3 s | 16.7 to 17.0 s | None |

Without those exchanges no socket waited. Without the longer allowance, the `nbdcopy` script had resets in 3 of 4 runs with BBR, and in 0 of 3 with Reno.

**Two more faults** showed in a test that emulates the wait. A short second pause replaced the allowance with its own, so the client was still reset.
The later end now applies. And the receive buffer stayed at 16 KiB for the whole allowance, which held a resumed client at 0.1 MB/s. It now grows after 1 s of traffic.
`TestClientThatIsPacedAfterRetransmissionIsNotStalled` fails without either change, and without the longer allowance. The `nbdcopy` script then passed 3 of 3 runs,
and the original script closed 0 of 400 connections.
A later test ran the `nbdcopy` script 12 times without a reset. Before these two changes, 2 of 12 runs had one.

## A small buffer under a large window

That test still timed out in 7 of 36 runs. Earlier guesses were the machine's load and its own deadline. `ss` showed a fault of the server.
The second, short pause shrank the buffer to 16 KiB while the client had a window of 3 MB. The allowance of the first pause then kept the buffer small
for as long as the client was idle. The kernel dropped the client's next burst, although the connection was being read. BBR then stayed at
2.4 Mbit/s with a pacing gain of 1, which is its reaction to a policer.

A buffer now stays small only if the kernel has dropped a segment since it was shrunk. The test passed 72 of 72 runs, unchanged.
`TestPauseWithoutDroppedInputRestoresTheReceiveBuffer` checks the rule without depending on the congestion control.
