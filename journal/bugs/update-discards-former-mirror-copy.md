# An update to one local copy freed a mirror's former copy without proof

**Found by** seed 9310513 of `TestSeeds`, at commit 46bad6ee.

**Symptom.** `volume update --local-copies 1` told a mirror to free its blocks while the owner and the standby were down.

**Cause.** A mirror without `holds_copy`, such as one on a draining node, keeps its former copy while the group has two local copies. The update changed that number directly, and so bypassed [the rule](../discarding-copies.md#the-rule).

**Fix.** The update sets the mirror's `holds_copy`. The reconciler clears it once the owner has reported, as for any other mirror.

**Cost.** Such a mirror may backfill until the owner's next report.

**Test.** `TestUpdateToOneLocalCopyKeepsAFormerCopyUntilTheOwnerReports` fails without the fix.
