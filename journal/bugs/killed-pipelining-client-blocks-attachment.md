# A killed client with two buffered writes blocked a shared attachment

**Found by** an independent test of the attempt to [prepay closed clients' writes](closed-clients-skip-prepayment.md), which had caused it.

**How it showed.** A host's memory was scarce. A fio with four jobs, each with two writes of 1 MiB, was killed at 64 KiB/s. A live client's write of 64 KiB then took 61.9 s and 61.7 s.

**Cause.** The proxy took any input behind a write for a possible `DISC`. It canceled no prepayment, and each closed connection held the volume's `prepaymentToken` in turn.

**Fix.** The attempt was undone. The write takes 0.75 s in two runs.

**Test.** `TestClosedPipeliningClientDoesNotBlockSharedAttachment` times out without the fix.
