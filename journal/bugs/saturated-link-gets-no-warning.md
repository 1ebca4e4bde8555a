# A saturated link below the guarantee could get no warning

**Found by** `TestStatusWarnsOfALinkBelowTheGuarantee`, after an unrelated change had shifted its random numbers. The previous release fails 3 of 24 seeds.

**How it showed.** The link delivered half of `guaranteed_bandwidth`, and the warning came after 26 s or never.

**Cause.** A sample counted as saturated if 90% of its ticks had a delayed batch. The window of a congested link kept its queue so short that only about 80% had one.

**Fix.** Two consecutive samples with 75% count too. One such sample gave false warnings at the start of a burst in 4 of 24 seeds, and counting each tick of a congested link in 2 of 18.

**Cost.** None.

**Test.** That test.
