# A restart of the owner and its mirror during bursts can exceed the loss window

**Open.** **Found by** the simulation's sweep, after [the fix of a withheld tail](../tail-duplicates.md). It was not tried on real processes.

**Symptom.** One volume saturates the link, which falls to 1/16, and twelve more begin to write. Both nodes restart 20 ms later. One of 24 seeds measures 5.3 s, and the next worst 4.9 s. That seed measured 4.95 s before the fix, and does so again without the reports of progress. It has no duplicate, so those messages only change the simulation's random delays.

**Cause,** in part. The unregistered mirror offers its tails at once, although it should wait 0.3 s for the owner's report of held replies. The standby then starts to fetch held records. The owner's own offers also marked about 3.9 MB as answered, against a budget of 3.1 MB. The reason for that was not traced.

**Failed attempt.** With that wait for an unregistered mirror, the seed measured 5.09 s. It was not kept, since it fixes only a part and had too few tests.

**Test.** `TestLossWindowHoldsThroughARestartOfBothNodesDuringBursts` is an expected failure. Any new message changes which seeds fail, so it tries up to 200. At ec00842a, 5 of the first 72 failed, with 5.04 to 6.04 s.
