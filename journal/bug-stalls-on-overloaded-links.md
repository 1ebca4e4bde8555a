# Stalls on overloaded links (open)

**Found by** the [independent checks](independent-check.md): 8 s during a link cut, and 123 s at 9 Mbit/s.

Similar conditions ran once each, with `epochvol bench` on 30 volumes for 60 s, on a local cluster. The two runs shared three cores.

| Nodes in a region | Links | Offered, carried blocks/s | Longest stall | Highest lag | Errors |
|---|---|---|---|---|---|
| 3 | 3 MB/s, one cut for 25 s | 3,000, 2,353 | 10.5 s | 2.0 s | 0 |
| 1 | 9 Mbit/s | 10,000, 1,075 | 22.3 s | 1.6 s | 0 |

No stall lasted for the whole cut. The last three slow requests in each run's logs waited in the stage `loss_window`, writes of 1 MiB for at least 8 and 10 s.
That fits the throttling of an overloaded link, but the longest stalls were not traced. Nothing was changed.
The [request of 30 s](commit-tail.md) has no known trigger, and was not attempted.
