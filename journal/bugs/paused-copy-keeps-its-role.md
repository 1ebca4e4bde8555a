# A first copy that waited for space kept its role beside a better copy

**Found by** a review of trims on full nodes, as a known issue. A sweep of the documented size with two slow disks showed the second case in 3 of 102 runs.

**How it showed.**

1. A standby filled its node during a move, and was retired. The new node then had no room to finish its copy. A trim would have let the former standby fit, but never reached it.
2. During a region's outage, a standby moved to a node where its copy waited for space. The witness on the other node had the whole volume.

**Cause.** The reconciler judged both nodes by their room for a new copy. A replica that has a copy needs room only for what it has missed, which a catch-up in place can make negative.

**Fix.** `reconciler/paused_copy.go`. A complete witness in the region of a paused first copy exchanges roles with it. A retired copy there becomes a learner at any fill, and may unpin its ranges if the other remote replicas hold its holes.

**Wrong guess.** The learner first stayed only while the standby's copy was paused. That pause ends for a moment whenever its node frees a block, so the learner was added and retired 40 times in 30 s. It now stays until either copy is complete.

**Cost.** A learner whose catch-up does not fit stays in the record meanwhile.

**Tests.** `TestTrimFreesTheFormerStandbyOfAnUnfinishedMove` and `TestStandbyNodeTransitions` fail without the fix.
