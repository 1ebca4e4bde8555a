# A relay beside a backfill transferred blocks twice

**Found by** repeated runs of `TestResynchronizationTransfersOnlyWhatChanged` on overloaded cores.

**Symptom.** The test failed in 2 of 15 runs. The returned region received 1.247 and 1.681 times the 10 MiB that had changed. The limit is 1.2, and 1.03 is normal.
With busy loops started on its three cores during the backfill, it failed in 3 of 3 runs, at 1.82 to 1.89.

**Cause.** Temporary logging showed the same steps in those three runs.

1. After 0.5 s, the backfill has a measured rate (1.4 to 7.7 MB/s). The witness has none, so `isSuppliedByOwner` assumes that it reaches `backfill_rate`.
2. The next offer starts a relay of the same hole, which receives 0.5 to 1.0 MB that the backfill also receives.
3. The witness now has a measured rate, and a later offer ends the relay by incrementing `changeCount`.
4. That also invalidates the backfill's reply in flight and the reply that it is inserting. It requests those 6.6 MB again.

A backfill that ends before an offer finds it measured starts no relay, so the test normally passes.

**First attempt.** A short relay beside a backfill stopped before its next request, without `changeCount`. The three overloaded runs then passed, at 1.14 to 1.18.
But the backfill no longer resumed at the relay's cursor, and one of four simulated seeds rose from 1.57 to 1.83.

**Fix, for short catch-ups.**

- No relay starts beside a backfill in its first 10 s, unless the owner's rate is below 16 KB/s. The relay itself permits a backlog of 10 s.
- Beside a running backfill, a relay stops before its next request, and `changeCount` stays.
- A hole's cursor never moves backwards, and a running backfill skips to it. That removes the first attempt's cost.

| Transfer factor | Before | After |
|---|---|---|
| Simulation, a hole of 4 s | 1.57, one seed | 1.00, 30 seeds |
| Simulation, a hole of 21 s | 2.35, one seed | 1.50 to 1.63, 30 seeds |
| The owner's part of that | 1.16 | 1.00 |
| End to end, 24 busy loops on three cores | 1.59, one run | 1.04 to 1.06, three runs |
| End to end, 60 busy loops | 2.03, one run | 1.23 to 1.66, five runs |

Four of those five runs logged their scans, and none had a relay. One also counted its messages: 10.53 MB of scan replies, and 6.02 MB of log batches.
The returned region is the witness of the test's other load, and gets that log while a starved standby is late (`hedge.go`). The loss window requires that, so the unchanged test still fails at such a load.

**Cost.** Behind an owner's link that is slow but not stalled, a faster witness helps up to 10 s later.

**Not built.** The size of the remaining hole would be a better criterion than its age, but the estimate counts whole subtrees of a large index, so scattered changes inflate it.

**Fix, for long catch-ups.** The relay and the backfill take turns (`transfer/relay.go`). The next supplier waits up to 2 s for the replies in flight. The pause had been rejected because a stalled witness would stop a working backfill, so it ends after 2 s without a byte. The factor for the hole of 21 s fell from 1.50 to 1.63 to 1.00, in four seeds. The relay now always stops before its next request, so `isRelayEnding` and `StopRelayBesideBackfill` are gone.

Wrong guess: that the 0.5 s of `isStalled` would do. The simulated network delivers whole messages, so a reply of 1.2 s counted as a stall, and the factor stayed at 1.44. The same trace showed that a fetch tripled its request after such a slow reply, if no tick had sampled it yet. It no longer does.

**What remains.** A reply that outlasts those 2 s is requested from the other node too, which is the price of not waiting for it. If the witness's pin lies inside the hole, the relay splits the hole, and the backfill scans the rest from its beginning.
The delayed relay can thus discard up to 10 s more progress than before. That needs a witness whose link is already measured, since the pin otherwise follows its horizon.

**Tests.** `TestBackfillBelowItsRateLimitTransfersDataOnce`, `TestLongBackfillTransfersDataOnce` and `TestBackfillSkipsWhatAFasterRelayHasTransferred` cover the three changes in that order. The second one also requires a total of at most 1.05.

**Independent test.** In 50 catch-ups with trims, snapshots, restarts and link faults, every promoted copy matched the model. `TestBackfillSkipsWhatAFasterRelayHasTransferred` also passes with all three changes reverted, so it only guards against the cost of the first attempt.
