# The comparison with a standby of d70e919 was quadratic

**Found by** an independent test of [that comparison](region-waits-for-upgrade.md), on a local cluster.

**Symptom.** For 16 snapshots of 8 MiB, 1,099 MiB crossed the link in 64 s.

**Cause.** Each snapshot had its own scan, which also returned the versions of all earlier snapshots.

**Fix.** One scan through the last snapshot at or below the horizon gives the digests of all earlier ones. The same case now sends 130 MiB in 15 s. The owner still hashes each reply once for each snapshot. A scan of each interval between snapshots was rejected, since the owner would have to keep a hash of every block in memory.

**Test.** `TestOutdatedStandbyIsScannedOnceForAllSnapshots` failed before the fix.
