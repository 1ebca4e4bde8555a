# A fence preceded a remote follower's seal

**Found by** the simulation, in seed 5308 of `TestRandomFaultsDuringRebalancing`. No release had it.

**How it showed.** The check that every remote follower is sealed before a fence failed. No client was affected, since nothing uses that fence's result.

**Cause.** A takeover fences an old owner whose lease has expired. An intact owner that is sealed counts as expired too, and its seal lets the recovery end with one remote follower's.

**Fix.** Such an owner gets no fence, since its seal has stopped it.

**Test.** That seed failed before the fix and passed after it. The case has no scenario of its own.

**Cost.** None.
