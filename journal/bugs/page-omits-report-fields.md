# The status page omitted parts of a report

**Found by** an independent test of the operator's tools.

**Symptom.** `failover show` warned that the loss window may be exceeded, and the page's report did not.
A comparison of all fields then found that the page omitted a lost write's epoch, and that an open dialog missed the old owner's saved writes until the report was `complete`.

**Cause.** The page never read those fields, and refreshed a report only for a fixed list of fields.

**Fix.** The page shows both, and refreshes a report on any change.

**Test.** `TestPageInBrowser`. The original case passes in Chromium.
