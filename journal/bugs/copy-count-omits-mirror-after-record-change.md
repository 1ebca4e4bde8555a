# `full_copy_count` omitted a complete mirror after a change of the record

**Found by** seed 700155 of `TestRandomFaultsWithStatusChecks`, at commit 0649f54e.

**Symptom.** A volume reported 2 full copies while three stores had held one for 5 s.

**Cause.** The mirror's last report dated from a pause of its owner, and ended below the floor. The owner's status called the mirror complete, but had the previous version of the record, so that did not count. `hasFullCopy` still took the same status as proof that the mirror was incomplete.

**Fix.** A status of another version says nothing about a mirror, either way. The count is unknown until one of the two nodes reports again.

**Cost.** None.

**Test.** `TestFullCopyCountIsUnknownWhileTheMirrorsReportsAreOutdated` fails without the fix.
