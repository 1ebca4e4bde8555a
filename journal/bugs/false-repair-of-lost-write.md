# A corrupt lost write was reported as repaired

**Found by** an independent test of the operator's tools.

**How it showed.** A saved lost write was corrupt, and the next epoch had written the same block with the same sequence. Each scrub logged a repair, and the write stayed corrupt.

**Cause.** The repair accepted any version with that block and sequence. The store then ignored it, because its checksum differed.

**Fix.** A `CorruptionError` carries the expected checksum, and only a copy with that checksum counts as a repair.

**Test.** `TestRepairRefusesAnotherWriteWithTheSameSequence` fails without the fix. On real processes, no repair was reported.
