# A host dropped the pipelined writes before a DISC

**Found by** an independent test of the attempt to [prepay closed clients' writes](closed-clients-skip-prepayment.md), which had caused it.

**How it showed.** A host's memory was scarce. A client of a volume at 16 KiB/s sent six writes of 16 KiB and a `DISC`, and closed at once. Two took effect over TCP, and one over a Unix socket. The client had read no reply.

**Cause.** The `DISC` stayed unread while each write was prepaid. The reply to an earlier write failed, which ended the connection with the rest of its input.

**Fix.** The attempt was undone. All six writes take effect in two runs, over both kinds of socket, shared or exclusive.
A failed reply [can still discard writes](failed-reply-discards-unread-writes.md) in other cases.

**Test.** `TestDisconnectKeepsLimitedWrites` fails without the fix, on shared and exclusive attachments. The attempt's own test had sent only one write, so no reply preceded its `DISC`.
