# A drain beside writes of 32 KiB ran to its timeout

**Found by** an independent test of the core, on real processes. With writes of exactly 32 KiB queued, a move sealed after 4.5 to 5.6 s instead of 0.3 s. The release 77829a80 has no drain, and so not this bug.

**Cause.** During a drain, admission compared a write's data with the limit of 32 KiB, while the drain counted its record, which has 64 bytes more. Each confirmation admitted the next such write.

**Fix.** Both count the record.

**Test.** `TestDrainEndsBesideQueuedWritesOf32KiB`, whose handover takes 5.2 s without the fix.

**Cost.** None. Such a write waits for the move, as a larger one always did.
