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

**Attempt, not kept.** A short relay beside a backfill stopped before its next request, without `changeCount`. The three overloaded runs then passed, at 1.14 to 1.18.
But the backfill no longer resumed at the relay's cursor, and one of four simulated seeds rose from 1.57 to 1.83. The end-to-end test is unchanged, and can fail on overloaded cores.

**Tests.** `TestBackfillBelowItsRateLimitTransfersDataOnce` is expected to fail. `TestBackfillAtItsRateLimitTransfersDataOnce` omits the trigger, and passes.
