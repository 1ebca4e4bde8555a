# Queued backfills had no size under a rate limit

**Found by** a change of timing, after which `TestBackfillEstimateCoversQueuedCopies` failed. It failed in 17 of 60 seeds without that change too.

**Symptom.** With `backfill_rate`, `status` estimated 2 s for ten copies that needed 20 s more, and omitted nine of them.

**Cause.** A backfill learns its size from its first chunk. The rate limit had no queue, so the running backfill won every turn, and the others sent no request until it had ended.

**Fix.** A first chunk reserves its turn. The rate is unchanged.

**Cost.** A running backfill waits for the first chunks of the queued ones, as the scheduler intends.

**Test.** The same one, which then passed 40 of 40 seeds.
