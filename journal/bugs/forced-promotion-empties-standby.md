# A forced promotion emptied the standby that it promoted

**Found by** seed 7000670 of `TestRandomFaultsOnUnpinnedStandby`. A review of the design found the cause.

**How it showed.** The fork came from an owner's restored disk. The promoted standby could not serve, and a second recovery reported its store as lost.

**Cause.** The standby had unpinned ranges and a horizon above the fork. The controller removed those ranges from the fork, but still chose the standby. Its fetch took the first range for complete, and the cut to the fork emptied it.

**Fix.** The controller promotes a replica that can reach the fork: another remote one, or else the former owner or its mirror. The node refuses such a fetch too. Emptying the standby before a whole fetch was rejected, since a recovery with the witness could still use its ranges.

**Cost.** The volume can stay in the former owner's region.

**Test.** `TestForcedPromotionSkipsAStandbyThatHasOverwrittenTheFork` fails without the fix.
