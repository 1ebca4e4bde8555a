# Four gaps in the delivery of a crashed owner's tail

**Found by** reading [the design](../loss-window-worst-cases.md). Each was then reproduced by the test in its row, which fails without the fix. In the first three, an acknowledged write was in no other region after 5 s. For the fourth, the test shows only the cause.

| Cause | Fix | Test |
|---|---|---|
| The owner answered a write that it had reported as held, and crashed before its next report reached the mirror. The write then waited 4 s with the held ones | The owner reserves the write's budget, and answers once the mirror has echoed the new report | `TestLossWindowHoldsIfTheOwnerCrashesBeforeItsReportArrives` |
| The mirror did not know that a large write was confirmed, so its offer stopped before it. The only follower with that write failed with the owner | The report carries the owner's horizon, and the writes after a large one await its echo too | `TestWitnessGetsTheWritesAfterALargeWriteOfAFailedStandby` |
| Two followers in one region both fetched the tail, and shared the link | The second gets the offer only if the first is unreachable, or does not report its fetch within 0.3 s. The worst lag fell from over 5 s to 2.9 s | `TestLossWindowHoldsIfBothFollowersShareALink` |
| With TLS, a paused owner's bytes counted only once a record was complete, so its log looked idle below 64 KB/s | The follower asks TCP when it last received data | `TestIncompleteTLSRecordCountsAsReceived` |

**Rejected.** An echo without a reservation would let every waiting group report the same free budget as answered. A lease request as the echo needs no new field, but would change the failure detector's input under load.

**Cost.** An early reply that has waited for the budget, or follows a write above 2 MiB, waits for one more round trip to the mirror. With a mirror of 77829a80 it waits for the next lease, up to 200 ms. A first follower that has only just failed delays the second's fetch by up to 0.3 s, or by 0.8 s if it had begun. An owner that restarts without a controller still offers its tail to both followers. Reads of a stripe no longer read the clock.
