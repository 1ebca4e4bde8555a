# A large write was acknowledged while most of it was only in a follower's memory

**Found by** independent tests of the protocol and of the core under load.

**Symptom.** On links of 2 MB/s, a write of 32 MiB was acknowledged, and its stream restarted. The region's loss 8 s later took the write.

**Cause.** The budget charged only the unsent rest of a record. A restarted stream, the witness and a new owner all begin at its first byte.

**Fix.** The backlog is the larger of what the present session must deliver, and the whole size of the link's exposed records.

**Cost.** A write above the budget waits for its confirmation. So does [any write above 2 MiB](large-writes-exhaust-follower-memory.md).

**Test.** `TestBudgetChargesTheSentPartOfAnUnconfirmedRecord` fails without the fix. Both original scripts lose no write.
