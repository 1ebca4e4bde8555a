# Killed clients' prepayments blocked a limited volume

**Found by** an independent test of the attachments. The [prepayment of limits](limited-volumes-share-memory.md) had caused it.

**How it showed.** With a host's memory scarce, three killed writes of 16 MiB at 1 MiB/s delayed a live client's read by 13 s, and its next write by 33 s.

**Cause.** A throttled connection is not read, so the proxy missed the close. Nothing could cancel a prepayment either.

**Fix.** The proxy asks the kernel about a waiting writer twice a second. After a close it cancels the prepayment and reads the rest of the input, so a complete write before a `DISC` is kept.
A closed client's read is still paid for, as it is without a prepayment. Reading the rest [causes another delay](closed-clients-skip-prepayment.md), which is open.

**Test.** `TestPrepaymentsOfClosedClientsAreCanceled` times out without the fix. In the reproduction on real processes, the read now takes 0.2 s and the write 1.0 s.

**Saved prepayments.** A prepayment also never expired, so a client could keep eight for a burst or a lower limit. Each now lasts 10 s from its admission
(`TestPrepaymentExpiresAfterItsAdmission`). A request that arrives later is charged again, [which is an open bug](prepayment-charged-twice.md).

**Open.** A remote client's FIN is behind its unread payload. Only output would reveal the close, and the first byte of the write's reply would hold back all other replies,
whose memory that write may need. `TestPrepaymentsOfClosedRemoteClientsAreCanceled` is marked as expected to fail.
