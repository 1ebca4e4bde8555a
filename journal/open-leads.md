# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Memory | Under a cap of 1 GiB, a node's resident memory peaked at 550 MiB, 38 MiB above the documented margin. No process ran out of memory | Go's limit is soft, and omits the binary's pages |
| Flow | During a link cut, some volumes wrote a third of what they did before the fix of starvation (one run each) | `findAdmittingStream` |
| Placement | With mirrors' heartbeats in the fleet model, one node's share of a rebuild is 0.22, against the test's limit of 0.20 | `TestLostNodeIsRebuiltByManyNodes` |

Reviews found these tests less strict than at a044907:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.

They also found these gaps:

