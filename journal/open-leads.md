# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Memory | Under a cap of 1 GiB, with the cluster and fio on three cores, a node closed 1 or 2 of 24 connections with large mixed requests as stalled (fio failed in 4 of 6 runs). One run of 8 s took 102 s | `closeStalledConnections`, and TCP's backoff after a pause. fio may really have stalled |

Reviews found these tests less strict than at a044907:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.

They also found these gaps:

