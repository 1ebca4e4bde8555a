# A group's report from d70e919 had no count for each volume

**Found by** an independent test of the operator's tools.

**Symptom.** After the controllers' upgrade, the old command line showed "Lost: no write" and exported nothing. The new one called the count of a complete report unknown.

**Cause.** d70e919 stores only the group's total. The controller sent the state `complete` without a count, which the old client reads as 0.

**Fix.** The controller reads the list from its holder, counts each volume's writes and stores the counts. Until then the report is `open`.
If no node can read the list, a note gives the group's total.

**Cost.** Each such list is read once.

**Tests.** `TestReportWithGroupTotalGetsCountOfEachVolume` and `TestReportWithGroupTotalAndNoListGetsNote` fail without the fix.
