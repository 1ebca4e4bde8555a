# Measuring a young or intermittent load

## 1 MiB writes at depth 1
At 80 ms, sequential writes of 512 KiB reached 241 MiB/s, and writes of 1 MiB 11 MiB/s. Two of them exceed the minimum budget, so each waited for the previous one's confirmation. By calculation, that rate should have earned a budget of 3 MB within seconds.

It did not, because the rate was measured too low. A sample's weight is the time since the previous sample. The follower confirms such a write in several replies within a few milliseconds. The first and smallest sample therefore had nearly all of the weight.

After a pause of half a round trip, the averages now rise to the bytes of the whole cluster of replies, divided by the time since the pause began. That never exceeds what was delivered. An average of the delivered bytes alone would be simpler, but it overshoots at the end of each stall. It was not built.

## The start from idle
The load is an average over 4 s, which remembers the idle time before a start. For that part of its weight, the budget now uses the lower of the 0.5 s average and the mean since the start. Neither exceeds the offered load.

| Version | Verdict |
|---|---|
| That lower value at all times | A steady load got 2% more after one large write. The drain time with resends became 5.07 s. |
| Also correcting the 0.5 s average for its age | Not built. One burst of 1.5 MiB would count as a load of 17 MB/s, as with the [peak budget](peak-budget.md). |
| **Kept:** only for the idle part of the weight | The model's worst drain time at 1/16 is 4.43 s, against 4.46 before. |

## Result
`fio --rw=write --bs=1m --iodepth=1` for 6 s across 80 ms, on four cores of a busy machine, with stores on tmpfs. Runs alternated.

| Version | MiB/s | Median write, ms |
|---|---|---|
| Before | 11, 11, 11 | 83 |
| The clusters alone | 158, 140, 157 | 1.7 to 2.2 |
| With the correction for the start | 245, 235, 213 | 1.4 to 1.7 |

The first half second still has 8 to 10 MiB/s, since the promise permits no second MiB before a rate is measured. The rate reaches 400 MiB/s after about 5 s.

[guaranteed-bandwidth.md](guaranteed-bandwidth.md#result) has the effect on the database mix: about a quarter fewer waits, all within the first 1.5 s. At that load they also ended within 1.5 s before.
