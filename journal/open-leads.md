# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Transfers | From the code only: a recovery that fetches a large record may wait behind background transfers from the same source | `hasTurn` has no priorities |
| Memory | Under a cap of 1 GiB, with the cluster and fio on three cores, one run of 8 s with 24 connections and large requests took 102 s | The backoff of a stock client's TCP after a pause has dropped input |

Reviews found these tests less strict than at a044907:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.

They also found these gaps:

