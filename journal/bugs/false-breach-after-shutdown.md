# A slow takeover reported false breaches of the loss window

**Found by** an independent test of the fixes for transfers. a044907 does not have it.

**How it showed.** SIGTERM with an unanswered write of 16 MiB on a slow link gave a lag of 20 s and one breach.

**Cause.** The next process takes each write that no reply mark covers as answered. The exact last mark went only to the mirror, and the marks did not know that a large write is never answered early.

**Fix.** A node that shuts down answers only confirmed writes, and stores the mark. Marks also cover a held large write.

**Test.** `TestShutdownCountsNoBreachForAnUnansweredWrite` failed before. `TestCrashCountsNoBreachForAnInheritedLargeWrite` covers a crash.
A crash can precede the first mark, so the new owner now recognizes a large write of its own node by its size (`TestInheritedLargeRecordHasNoLagWithoutAReplyMark`).
