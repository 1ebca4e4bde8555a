# A full standby's ranges grew without a bound

**Found by** independent tests of the store and of replicas.

**Symptom.** 21 ranges after 120 s of mixed trims and writes. Metadata above 1 MiB panics, which was estimated to take 6 days.

**Cause.** A trim restarts the stream of a full standby at a new range. That range took trims until the next write stopped it, and so stayed.

**Fix.** From 16 holes on, a standby whose backfill waits for space keeps its last range empty, so the next restart replaces that range.
Its backfill still applies the trims of the hole. A replica can also gain holes from a flapping link, so the metadata saves only the first 1,024,
and matching holes with ranges is linear. Dropping ranges was rejected on paper, since one can hold the only remote copy of a write.

**Cost.** A restart scans the holes beyond the first 1,024 again.

**Tests.** `TestFullStandbyHasBoundedRanges` reaches 31 ranges without the fix. `TestMetadataWithManyHolesFitsTheStore` covers the panic.
