# Dropped input blocked a healthy client's replies

**Found by** a measurement of memory under a cap of 1 GiB.

**Symptom.** With 24 fio connections that mixed reads and writes of up to 4 MiB, a node reset one or two as "stalled for 2s".

**Cause.** A deadlock, which `ss` showed: the client's receive queue was empty, and the server's TCP still probed a closed window.
A pause had shrunk the receive buffer, so the kernel dropped segments. It had taken the client's window from the last of them, which was 0 at that moment.
TCP ignores a window update with a lower sequence number than that (SND.WL1), so no reply could leave before the dropped input was accepted.
The pause in turn waited for the memory of those replies.

**Fix.** If a paused connection has dropped input and a closed window, its receive buffer grows in steps until that input fits. The stall timers of both directions
wait for the retransmission. The steps have their own eighth of the socket memory, which tenants share like the rest.

The same mistake, by reading: a loop that did not run for 2 s made its clients count as stalled. A client is now stalled only if the kernel has no unread input, or still holds output.

**Cost.** That eighth comes from the input of paused connections, so buffers shrink a sixth earlier. A client that really stops reading while its input is dropped
keeps its memory for longer than 2 s, up to the 30 s of a reply batch.

**Tests.** `TestReplyIsSentAfterDroppedInputClosedTheClientsWindow` failed 4 of 5 runs without the fix. `TestClientIsNotStalledWhileTheLoopIgnoresItsSocket` covers the loop.
On real processes, fio failed in 4 of 6 runs before, and in 0 of 6 after.

## A slow retransmission still counted as a stall

**Found by** stress runs of `TestReplyIsSentAfterDroppedInputClosedTheClientsWindow`, which failed about 5 times in 150 on busy cores.

**Cause.** `ss` at the reset showed a client that was still retransmitting 1.3 MB, which BBR paced at 3.5 Mbit/s after the loss. The window stays closed until the last of those segments.
The stall timers waited only while the buffer refused input, and for a multiple of the silence. Here the buffer had room, and the silence was 8 ms.

**Fix.** A closed window is no stall while input has arrived in the added space within the stall timeout.

**Cost.** A client in that state that really stops reading keeps its memory until 2 s after its last input. The transfer timeout still applies.

**Tests.** The first test then passed 250 of 250 runs, with 14 processes on 3 cores. `TestReplyIsSentAfterSlowRetransmissionOfDroppedInput` limits the client's rate.
It failed 4 of 6 runs without the fix, and 0 of 30 with it.

## Two tests that failed under load

`TestClientThatIsPacedAfterRetransmissionIsNotStalled` had another cause. It timed its pause from before it encoded 16 MiB, which takes over a second on a loaded machine
under the race detector. The silence was then shorter than the one whose pacing it emulates. The pause is now timed from the first dropped segment, and the client uses Reno,
so that real pacing does not add to the emulated one. With 28 processes on 4 cores, 56 of 56 runs passed.
Reno later proved unnecessary: with BBR and a deadline of 30 s, 48 of 48 runs passed, so both are back.

`TestCommitAndWatch` treated a request's timeout as a failure, although such a transaction may still commit. It now repeats the transaction, reads its key to learn the outcome,
and keeps all its assertions. With 24 processes on 4 cores, 12 of 12 runs failed before, and 0 of 12 after.
