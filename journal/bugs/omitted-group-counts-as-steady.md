# A group that its owner's report omitted counted as steady

**Found by** simulation seed 410082090, the only failure among 100,000 fresh seeds.

**Symptom.** The simulation's check of skipped groups failed in a deposed controller. A real controller would have visited the group one report late.

**Cause.** Each report that omitted the group activated it. Each visit then found its earlier status steady, so the status expired while the group was inactive.

**Fix.** A group is steady only if its owner's latest report includes it.

**Test.** `TestGroupThatItsOwnersReportOmitsIsNotSteady`.
