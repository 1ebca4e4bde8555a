# An almost dead link to the standby kept a crashed owner's tail from the witness

**Found by** an independent test of 2a5d0c6c, which caused it.

**Symptom.** A volume wrote 16 MB/s. The standby's link fell to 20 KB/s and the witness's to 1.5 MB/s, and the owner was killed. The region's loss 5.2 s later lost writes of up to 5.4 s in 4 of 7 runs. 77829a80 lost none in 7, and a cut link none in 4.

**Cause.** A tail went to one follower first, and to the other region only after 4 s while that follower reported a fetch, however slow.

**Fix.** The follower reports its delivered and remaining bytes at each tick. The other region gets the tail once that rate misses the offer's deadline, and fetches it only while it has no tail of its own to fetch. [The design](../tail-duplicates.md) has the options and the sweeps.

**Tests.** `TestLossWindowHoldsThroughACrashBesideAnAlmostDeadStandbyLink` measures 6.4 s without the fix and 3.4 s with it. `TestLossWindowHoldsThroughEachInterruptionBesideASlowStandbyLink` sweeps the rate with `-all-interruptions`.
The independent test's script passed 3 of 3 runs. With the region's loss after 4.8 s and a link of 20 or 500 KB/s, the previous code lost writes of 4.8 s or more in both runs, and this code lost none.

**Cost.** One small message in each tick from a follower that fetches a tail. A late tail crosses both links. If they share a bottleneck, that makes it later still.
