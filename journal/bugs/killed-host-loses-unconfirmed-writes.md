# A killed host lost its list of unconfirmed writes

**Found by** a review of the limits that were listed as inherent.

**How it showed.** A host got SIGKILL between a region's loss and the failover. The report had none of its lost writes.

**Cause.** The list was only in memory until the host stopped.

**Fix and cost.** [A mapped ring](../host-state-after-a-crash.md#the-unconfirmed-writes-after-a-kill) has each record before its reply.

**Test.** `TestHostListsWritesThatWereUnconfirmedAtItsKill`, and `TestJournalFileFollowsWritesAndConfirmations`.

## A stop with a full state directory deleted the list

**Found by** an independent test of the clients. The directory had room for `attachments.json` only, and the report then listed 0 of 164 lost writes.

**Cause.** The stop removed its directory in `/dev/shm` after it had saved the positions, whether or not it had saved the lists.

**Fix and cost.** It removes that directory only after both are saved. There is no cost. The same case then listed 169 of 169.

**Test.** `TestStopKeepsJournalFilesThatItCannotSave`.
