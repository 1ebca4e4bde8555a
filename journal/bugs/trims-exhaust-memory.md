# Trims exhausted a node's memory, also at each start

**Found by** an independent test of the store.

**Symptom.** Under a cap of 1 GiB, about 4 million scattered trims ended the owner, the mirror and the standby.
After 5 million trims and a kill, each start ran out of memory.

**Cause.** Every bound counted a trim as 64 bytes or less: the store's backlog, the checkpoint interval, the owner's log and the mirror's tail.
It takes several hundred. A start also decoded the whole log before it applied any of it.

**Fix.** The store counts a record without data as one block, so its backlog and the log after a checkpoint each hold about 131,072 of them.
The owner and the mirror count at least 1 KiB for a record. A start keeps 262,144 mutations in memory and reads the others a second time,
so the long log of an earlier release opens too.

**Cost.** A client that only trims waits for the index, and causes a checkpoint every 131,072 requests.

**Tests.** `TestRecordsWithoutDataBoundTheBacklogAndTheReplay`, `TestReplayOfALongLogHasBoundedMemory`,
`TestOwnerIsChargedTheMemoryOfRecordsWithoutData` and `TestMirrorIsChargedTheMemoryOfRecordsWithoutData`.
On real processes the owner reached 102 MiB after 4,088,000 trims, and the start after the kill took 0.5 s and 39 MiB (one run each).
