# No test asserted the takeover's 6 s on real processes

**Found by** a review of the checks.

**Cause.** Time limits fail a test only with `-targets`, which CI does not pass, because one stall of a busy machine can exceed any of them.

**Fix.** `TestMirrorTakesOverWithinPromisedTime` kills or pauses an owner up to three times, and always requires a median under 6 s at a client of `attach`.
On three cores that also ran a cluster under load and a compiler, the pauses after a kill were 3.9 s. With a lease of 6 s instead of 3 s they were 7.5 and 7.7 s, and the test failed.
