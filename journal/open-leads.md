# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Moves | Failures during two concurrent copies lost no data. The volume was `exposed` once after the destination failed, and one run timed out after the owner failed | Unknown |
| Interim standby | From the code only: writes that only a slow interim standby holds can still delay a failover | The hedge has no second source for them |
| Full nodes | `TestFreedSpaceReachesAFullStandby` with two nodes failed once under heavy load, and passed 24 repetitions. A node's own volume got `ENOSPC` just after the standbys had matched | Two standby copies were on that node, perhaps a retired one that was not yet freed |
| Transfers | From the code only: a recovery that fetches a large record may wait behind background transfers from the same source | `hasTurn` has no priorities |
| Memory | Under a cap of 1 GiB, with the cluster and fio on three cores, one run of 8 s with 24 connections and large requests took 102 s | The backoff of a stock client's TCP after a pause has dropped input |

Reviews found these tests less strict than they once were:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.
- `TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup` does not check writes after the failover, which is a known issue.
