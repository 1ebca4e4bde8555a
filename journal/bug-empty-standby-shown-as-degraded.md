# An empty standby behind a cut link was shown as degraded

**Found by** an independent test of the protection states.

**How it showed.** The standby started with an empty disk while its link to the owner was cut. After 45 s the volume was `degraded` with an estimated recovery of 10 s, although no other region had its data. a044907 does the same.

**Cause.** The owner assumed that any standby that has not confirmed in this epoch has a copy.

**Fix.** A store that joins the group during the epoch counts as empty until it confirms (`stream.isNewStore`). The volume is then `exposed`, unless other followers hold its data.

**Cost.** None is known.

**Not done.** The owner of a later epoch cannot tell that the standby is empty, and reports `degraded` again. The record would have to say so, which was not tried. `TestEmptyStandbyBehindCutLinkStaysExposedAfterOwnerRestart` is expected to fail.

**Test.** `TestEmptyStandbyBehindCutLinkIsExposed` fails without the fix.
