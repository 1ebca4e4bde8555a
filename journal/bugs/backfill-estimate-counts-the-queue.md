# A backfill's estimate took its wait in the queue for slow progress

- **Found by:** [a run on 12 machines](../fleet-burst.md).
- **How it showed:** while a region resynchronized, the estimate of `status` rose from 2.5 to 11 hours. The region was `active` seconds later.
- **Cause:** each group extrapolated from its bytes and the time since its hole opened, and `status` took the maximum. Since repair has an order, a queued group has only its first chunk, so its estimate grows with its wait. Copies that were paused for space counted too.
- **Fix:** a running backfill extrapolates from its running time. Each node divides the remaining bytes of all its backfills by their common rate, and that is the estimate of a queued one. A backfill that waits for space makes the time unknown.
- **Rejected:** an estimate for each position in the queue. An idle group sends no confirmation, so its value would be stale. A sum by destination in the controller would make the listing of one volume visit every group.
- **Result:** in the simulation, ten queued copies were predicted within about 2 s from 78 s before their end. A queued volume's own estimate is an upper bound.
- **Test:** `TestBackfillEstimateCoversQueuedCopies`.
