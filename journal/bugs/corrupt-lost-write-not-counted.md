# Corrupt lost writes were not counted

**Found by** an independent test of [their repair](corrupt-lost-write-not-repaired.md), which caused it.

**How it showed.** A lost write was corrupt on both holders. The counters of corrupt and unrepaired blocks stayed 0, so no alert could fire.

**Cause.** The repair incremented a copy of the transfer manager's counters, which `GetMetrics` overwrites.

**Fix.** It counts in the transfer manager, and logs each repaired block. As for a volume's block, one that stays corrupt because a holder does not answer counts as unrepaired.

**Test.** `TestScrubCountsACorruptLostWrite` fails without the fix.
