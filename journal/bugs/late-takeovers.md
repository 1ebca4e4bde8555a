# Late takeovers from a crash loop and from a slow disk

**Found by** a review of the journal's measurements, and by an independent test of the replicas.

## A crash loop

**How it showed.** The mirror took over after 20 s in two runs, against the promised 6 s.

**Cause.** Each restart began a new epoch on the same node, until its fourth start made it count as lost.

**Fix.** After a second crash within 5 s, the epoch that must begin anyway begins on the mirror. A region still counts as lost only from the fourth start, since that failover can lose writes.

**Failed attempt.** The promotion at first waited 3 s for the dead process's leases, and took 6.8 s in the simulation. It now seals the restarted owner, as a restart's recovery does.

**Cost.** Two quick restarts move a node's volumes for at least 30 s, and leave a lossless report.

**Test.** `TestCrashLoopEndsWithinPromotionTime` failed before.

## A slow disk among saturated machines

**How it showed.** In a replay of [recorded samples](../saturated-machines.md), 81 of 1,132 trials with a disk at a tenth of its speed took over 13 s. The test's limits had been set to those results.

**Cause.** The peers' commits are long too, so the slow disk exceeded four times theirs in only some samples, and each normal sample cancelled two of those.

| Factor | Weight of a normal sample | Trials over 13 s | Longest | Healthy nodes declared slow |
|---|---|---|---|---|
| 4 | 2 | 81 | 33 s | 0 |
| 4 | 1 | 47 | 21 s | 0 |
| 3 | 2 | 10 | 17 s | 0 |
| 3 | 1 | 0 | 13 s | 0 |
| 2.5 | 0.5 | 0 | 11 s | 0 |
| 2 | 1 | 0 | 9 s | 1 |

**Fix.** The factor is 3 and the weight 1, the least sensitive pair tried that meets the target. They were chosen on the same recording that tests them, and no other recording exists.

**Cost.** The margin against a false verdict is smaller. A false verdict causes lossless handovers from at most a fifth of a region's nodes.

**Test.** `TestFaultsOfSaturatedMachinesAreDetected` again allows no trial over 13 s.
