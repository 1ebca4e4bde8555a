# An idle device ended after 1,024 other clients have written

**Found by** an independent test of the clients.

**How it showed.** While a volume was idle, 1,100 short sessions wrote to its group. Its owner then failed during its next write, and the attachment ended with `ErrOutcomeUnknown`. No data was lost.

**Cause.** The device's lower bound for a write's sequence is the last sequence that it has seen. The owner has evicted receipts above that bound, so it cannot exclude that the write was among them.

**Fix.** The owner sends every 512th acknowledged sequence of the group to each connected device (`internal/nbd/sequence_notice.go`). A receipt is evicted only after 1,024 later writes, so the bound of a new write is above the evicted ones. A device that does not read its connection meanwhile can still end.

**Cost.** 32 bytes for each device and 512 writes of its group.

**Not built.** A listing after the write was sent gives no valid bound. Listing idle devices only narrows the interval, and adds load. Keeping the receipts of connected sessions needs a record of connections in the log, since every replica must evict alike.

**Test.** `TestIdleDeviceResendsNewWriteAfterItsReceiptsWereEvicted` got `ErrOutcomeUnknown` without the fix.

## A node whose receipts are full

The node's bound of 64 MiB can evict a receipt after far fewer than 512 later writes.

**Wrong guess.** The first plan was a notice at each eviction. But each node evicts by its own total, and the table that decides is the next owner's. The present owner does not learn of those evictions.

**Fix.** Each tick of an active owner reports the newest acknowledged sequence. That is at most ten more notices a second for each device, and none in an idle group.

**What remains.** A device still ends if the new owner has evicted a receipt from the last 100 ms and one trip before its unanswered write, or a later one. A bounded table cannot exclude that.

**Test.** `TestIdleConnectionGetsNoticeOfNewestSequence` checks the notices. No test fills the 64 MiB of a running node.
