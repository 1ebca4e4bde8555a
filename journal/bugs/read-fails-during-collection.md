# A read of intact data failed after 64 attempts

**Found by** a review of the index ([buffered-tree-review.md](../buffered-tree-review.md)).

**Symptom.** "attemptCount=64: segment was released during the read". Only the new test has shown it.

**Cause.** A read holds no lock while it waits for the disk, and starts again if a checkpoint has freed one of its locations. Nothing guaranteed progress.

**Fix.** After 8 such attempts, the read keeps the index's read lock, under which no checkpoint ends.

**Cost.** Updates of the index, and the reads behind them, wait for that one read.

**Test.** `TestReadSucceedsAlthoughEveryAttemptSpansACheckpoint` gets the error without the fix.
