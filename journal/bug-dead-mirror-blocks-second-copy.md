# A dead former mirror kept a list of lost writes on one disk

**Found by** an independent test of the fix that [asks fallback mirrors for corrupt blocks](bug-first-owner-not-asked-for-lost-write.md).

**Symptom.** A mirror's promotion preceded a region's failover, one lost block was corrupt, and the first owner stayed down. The report stayed `open`.
When the promoted node then lost its disk, the report listed 0 of 2 writes.

**Cause.** The copy failed until every mirror had answered for the corrupt block, or had been down for `rebuild_delay`.

**Fix.** A copy asks only the reachable mirrors. The others become absent holders, which are asked when they return.

**Test.** `TestSecondCopyDoesNotWaitForUnreachableFirstOwner`.
