# A synchronous volume's second copy filled its node during an upgrade

**Found by** an independent test of the operator's tools. No release had it.

**How it showed.** The controllers were upgraded, and the nodes were not. A synchronous volume grew until its witness's node was 94 to 97% full, and another tenant got `ENOSPC` there.

**Cause.** The new controller keeps that copy on a full node, because the new owner refuses the growth. An owner of 77829a80 relies on the eviction instead.

**Fix.** The controller evicts the copy as before while the owner serves without reporting its copies, which only 77829a80 does.

**Cost.** Until its owner is upgraded, such a volume can lose its second remote copy on a full node, as in 77829a80.

**Test.** `TestFullNodeEvictsSynchronousWitnessCopyOnlyOfAnOwnerOfThePreviousRelease`.
