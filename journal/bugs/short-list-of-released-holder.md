# A released holder could answer with an empty list of lost writes

**Found by** reading the code after [a related bug](empty-list-during-holder-replacement.md). It was not seen in a cluster.

**Symptom.** `ListLostWrites` would succeed with fewer writes than the report counts.

**Cause.** A node that has deleted its archive, but still has the horizon of its cut, answers with a range and no records. The controller required only a range.

**Fix.** A page that counts fewer writes than the report is an error, so the controller asks the next holder.

**Test.** `TestPageWithTooFewLostWritesIsRefused` failed without the fix.
