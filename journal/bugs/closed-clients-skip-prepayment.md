# Killed clients' buffered writes take a host's scarce memory

**Found by** an independent test of the fix for [killed clients' prepayments](closed-clients-prepayment-blocks-volume.md), which had caused it.

**How it showed.** The clients of 128 volumes at 16 KiB/s closed, each with a write of 3 MiB in the kernel's buffers. A write to a volume with 7 MiB/s then took 190 s, and 0.6 s before that fix.
After a fio with four jobs was killed at 256 KiB/s, another client's write took 1 to 25 s in eight runs.

**Cause.** A closed client skips the prepayment, so that the proxy can read to the end of its input. Each complete write in it then holds memory while it waits for the limit.

**Failed attempt** (582f195, undone). No request skipped the prepayment. The proxy asked the kernel how much input a closed client had left. If that was too short for the request and a `DISC`,
it ended the connection, which canceled the prepayment. The write beside the 128 volumes took 0.7 s in two runs. The fio had a [second cause](probed-requests-skip-prepayment.md).
An independent test of the attempt found two regressions that were worse than the delay: [writes before a `DISC` were dropped](prepayment-drops-writes-before-disc.md),
and [a killed pipelining client blocked a shared attachment](killed-pipelining-client-blocks-attachment.md) for 62 s.

Without that attempt, the write beside the 128 volumes took 190 s again. The length of the input does not show whether it ends with a `DISC`.

**Fix.** The server now [parses a closed client's input](failed-reply-discards-unread-writes.md). Without a `DISC` the connection ends, which cancels its prepayment.
With one, each write is prepaid like an open client's. The prepayment no longer polls its client. The run with 128 volumes was not repeated.

**Tests.** `TestLimitedWriteOfClosedClientHoldsNoMemory` and `TestLimitedWriteOfKilledClientHoldsNoMemory`.
