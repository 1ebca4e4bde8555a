# A complete report's lost writes had one copy, and lossless reports evicted it

**Found by** a review of this journal.

**How it showed.** After the old owner's disk was wiped, `failover show` failed for a `complete` report. Sixteen promotions of a mirror evicted a report with lost writes.

**Cause.** Only a drain copied the list. Eviction took the oldest report that was not waiting for its old owner.

**Fix.** From cluster format 3, a second node of the group copies the list as in a drain, and only then is the report `complete`. A lost or draining holder is replaced. A read uses the other copy if one is unreachable or corrupt. Earlier reports get their second copy after the upgrade. Eviction takes lossless reports first, then those that list no write, and a new lossless report evicts no other kind.

**What remained.** If the old owner's disk is lost before it returns, the report only bounds the loss. When the whole region is destroyed, no fix exists: the survivors hold the same state whether or not a last write was acknowledged. When the mirror survives, its copy could list most of the writes. That was [built later](mirror-discards-lost-writes.md), and `TestLostWritesAreListedWithoutOldOwnersDisk` shows it.

**Cost.** Lost writes take twice the space and cross the WAN once. A returning region waits for the first attempt of that copy.

**Tests.** `TestCompleteReportSurvivesLossOfEachDiskInTurn`, `TestReportIsOpenUntilItsListIsCopied`, `TestCorruptLostWriteDoesNotHideTheOthers` and `TestEvictionKeepsReportsWithLostWrites` failed without the fix.
