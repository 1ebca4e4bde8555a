# A killed host lost its list of unconfirmed writes

**Found by** a review of the limits that were listed as inherent.

**How it showed.** A host got SIGKILL between a region's loss and the failover. The report had none of its lost writes.

**Cause.** The list was only in memory until the host stopped.

**Fix and cost.** [A mapped ring](../host-state-after-a-crash.md#the-unconfirmed-writes-after-a-kill) has each record before its reply.

**Test.** `TestHostListsWritesThatWereUnconfirmedAtItsKill`, and `TestJournalFileFollowsWritesAndConfirmations`.
