# An almost dead link to the standby keeps a crashed owner's tail from the witness

**Open.** **Found by** an independent test of 2a5d0c6c, which caused it.

**Symptom.** A volume wrote 16 MB/s. The standby's link fell to 20 KB/s and the witness's to 1.5 MB/s, and the owner was killed. The region's loss 5.2 s later lost writes of up to 5.4 s in 4 of 7 runs. 77829a80 lost none in 7, and a cut link none in 4. The simulation measures up to 6.4 s.

**Cause.** A tail goes to one follower first, and to the other region only after 4 s while that follower reports a fetch, however slow.

**Why 2a5d0c6c stays.** Without it both followers fetch every tail, which broke the loss window on links within the documented bounds. This link is outside them.

**Left to try.** No fix has been built. The follower could stop reporting its fetch once its rate cannot meet the offer's deadline. Its first second has no usable rate, and a wrong verdict brings back the duplicates, so the threshold needs the sweep of `-all-interruptions`.

**Test.** `TestLossWindowHoldsThroughACrashBesideAnAlmostDeadStandbyLink` is an expected failure.
