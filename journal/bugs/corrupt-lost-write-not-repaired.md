# A corrupt copy of a lost write was never repaired

**Found by** an independent test of the operator's tools.

**How it showed.** One block of the old owner's lost writes was corrupt. A drain of the second holder copied that block and released the intact one, so `failover export` lacked the data for good. Two corruptions that were several scrubs apart had the same result.

**Cause.** A copy read one holder, and stored its placeholders. The scrub asked only replicas for a good block, and no replica has a lost write.

**Fix.** `replication/archive_repair.go` fetches a corrupt block from the report's other holders. The scrub uses it, and so does each copy before it counts. A copy fails while a block is corrupt and a holder does not answer.

**What went wrong.** The drain's scenario still failed at first: the store reports no corruption for a placeholder that it still has in memory. The records are now searched for placeholders, and a repair also drops an archive's cached data.

**Cost.** A copy is read once more. A drain that meets a corrupt block waits for an absent holder, [until `rebuild_delay`](corrupt-block-keeps-dead-holder.md).

**Tests.** `TestDrainKeepsTheIntactCopyOfALostWrite` and `TestScrubRepairsEachCopyOfALostWrite` failed before the fix.
