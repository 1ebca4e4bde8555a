# The loss window was exceeded at a sixteenth of the load

**Found by** a review of the changed tests: the model's warm-up had been tripled, and the guarantee reworded.

**Symptom.** With the warm-up of 4 s restored, and links that are 76% and 85% loaded added, 143 of 2,700 falls exceeded the test's 4.6 s. The worst needed 5.68 s.

**Cause.** A link that catches up delivers more than the load for about a second. The budget followed that rate.

**Fix.** A region's budget is at most 260 ms of its mean rate over about 4 s, less the reserve for resends. Idle time does not count in that mean.
A link whose log has queued for 1 s may use 70% of the former budget, so that a new load can grow. The worst of the 2,700 falls is now 4.46 s.
These figures are from the model, which has no resends.

| Attempt | Worst fall, s | Light writes that wait, at 80 ms and 0.1% packet loss |
|---|---|---|
| A budget of 230 ms | 5.02 | Over 1% |
| A budget of 200 ms, with a queue of 90 ms | 4.70 | Up to 22% |
| The mean, without the reserve | 4.92 | Up to 84% |
| The mean, with the reserve | Under 4.6 | Up to 98% |
| The same, and a lasting queue raises the mean | 5.06 | Under 1% |
| **The same, and a lasting queue exempts 70% while it lasts** | **4.46** | **Up to 2.7%** |

The first version also bounded the pace of confirmed writes, and stalled them for up to 381 ms while a standby caught up. `TestReturningStandbyStallsWritesOnlyBriefly` caught that.

**Cost,** in the model, whose limits were raised to match:

| Measure | Former limit | Now |
|---|---|---|
| Writes of the steady database mix that wait | 0.2% | Up to 0.52% |
| Small writes among them | 0.03% | Up to 0.42% |
| Writes of a 3x burst from 34 MB/s that wait | 4% | 5.1% |
| Light writes that wait in a load's first 34 s, at 80 ms and 0.1% packet loss | 1% | Up to 2.7% |
| Utilization of 1 GB/s in that time | At least 90% | 84% |

**Test.** `TestMixLeavesWithinTheLossWindowAtASixteenthOfTheLoad` fails without the fix. It replaces the easier test of the busiest second.
