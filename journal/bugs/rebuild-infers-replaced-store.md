# A rebuild could give an absent node the ID of a replaced store

**Found by** an independent test of the operator's tools, by reading. It was not shown on real processes.

**Symptom.** In a package test, a node without a role got the store ID of an old report. A later open report would then say that its store was lost.

**Cause.** The report of the first group decided.

**Fix.** A report that still awaits its old owner decides, and otherwise the newest report of any group.

**Test.** `TestRebuildInfersTheLatestStoreThatReportsName` failed without the fix.
