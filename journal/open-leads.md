# Leads that nobody has confirmed

Independent tests of the fixes reported these. Each was seen once without a control, or only read.

| Area | Lead | Suspected place |
|---|---|---|
| Messages | A drain's `blocked_reason` says that no available node has room when the only other node is down | `planSuccessor` has one message for both causes |
| Messages | While a reference copy differs, a drain of the owner that it mirrors and a failback to it wait with an empty `blocked_reason` | `findMove` sets none for `UnverifiedNodes` |
| Messages | While a reference copy differs, `status` says after a node failure that the volume "returns by itself". It had not after 20 s | The warning in `returns.go` |
| Moves | Failures during two concurrent copies lost no data. The volume was `exposed` once after the destination failed, and one run timed out after the owner failed | Unknown |
| Transfers | From the code only: a recovery that fetches a large record may wait behind background transfers from the same source | `hasTurn` has no priorities |
| Memory | Under a cap of 1 GiB, with the cluster and fio on three cores, one run of 8 s with 24 connections and large requests took 102 s | The backoff of a stock client's TCP after a pause has dropped input |

Reviews found these tests less strict than at a044907:

- Some cases of `TestMixIsRarelyThrottledOnAHealthyLink` and `TestFewLightWritesAreThrottled` allow more throttling, which is the cost of the smaller budget.

They also found these gaps:

