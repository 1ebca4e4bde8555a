# Concurrent large writes exhausted a standby's memory

**Found by** an independent test of the core under load.

**Symptom.** 48 volumes of four owners each got one write of 32 MiB. Their standby, capped at 1.5 GiB, exited with "out of memory".

**Cause.** A record's first fragment allocates the whole record, and the fair order interleaves all groups. Nothing limited the sum.

**Fix.** For records above 2 MiB:
- A session starts none while its partly sent ones have 32 MiB.
- A follower assembles about 256 MiB of them for other regions and as much for its mirrors, or less under a memory cap. Beyond that it stops the group's stream, and the owner retries after 1 s. The end of a session frees its records.
- None is acknowledged before its confirmation, so such a refusal never delays an exposed write.

Smaller records are bounded by [the limit of each link's unconfirmed log](unbounded-unconfirmed-log.md).
Holding a session's batches until memory is free was rejected: the exposed writes of other groups would wait behind them.

**Cost.** A write above 2 MiB takes at least a round trip between regions.

**Tests.** `TestSessionSendsFewLargeRecordsAtOnceAndAcknowledgesNoneEarly` and `TestFollowerBoundsTheLargeRecordsOfAllOwners` fail without the fix. In the original script, the standby survives and all 48 writes are answered.
