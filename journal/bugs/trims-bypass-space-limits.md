# Trims bypassed every limit of space

**Found by** independent tests of the store, of backups and of tenants' limits.

**Symptom.** After 5,300 to 33,000 unaligned trims, or 164,000 to 3 million aligned ones, nodes of 256 MiB exited with
`store capacity is exhausted`, often at every later start. Other tenants' volumes stayed unreadable.

## Causes
1. Each check of space exempted a record by its kind. A trim stores up to two blocks, also where they are zeros.
2. A trim of an unwritten range left a version in the index, and divided the zeroed run of every snapshot.
3. The backlog counted a trim as 64 bytes. Its merges took the segments that collection needs, and collection then refused to start.
4. A segment of index pages was collected only when half dead, while the limits counted its live pages once.
5. A start needs a commit, for which no segment was left.

## Fix
- The owner reduces each trim (`replication/zeroing.go`). A record of a new kind changes nothing if the range reads as zeros, or omits an edge that is all zeros.
  It keeps its sequence, offset and length, so receipts and loss reports are unchanged. The new kinds need the cluster's version 3.
- Near a limit, the owner computes what the trim adds and frees (`store/zeroing_cost.go`). One that adds more obeys the limits of a write.
- A follower applies its limit to every record with data. Zeroed runs and a recovery's records stop at a hard limit above that.
- The backlog counts a record without data as one block, also in a full store.
- Collection takes index segments that are up to 7/8 live when it has no other victim.
- Where the store stopped, it now takes an overdraft beyond its capacity. A replay has no limit.

## Failed attempts
- Dropping redundant runs inside the index needs no lookup, but is wrong. Collection can discard overwritten data before the merge.
  The run then looks redundant, although a follower that lags still needs it. This was rejected on paper.
- Merges first had more of the overdraft than the log. They expanded 17,000 buffered runs by 2.3 MiB, and left nothing for a commit.
- The simulation's model counted a redundant trim as a block's last write, and seed 107 failed. It now checks that the range read as zeros instead.

## Cost
- Each trim of whole blocks waits for an index lookup, and so do the group's later writes.
- A trim that needs space can fail with `ENOSPC`, such as one sector of a block that a snapshot holds.
- A store can exceed its capacity for a while. Filling stores of 2 to 128 MiB with zeroed runs under 32 snapshots took at most 5 segments beyond 255.
- The changed blocks of a backup omit trims that changed nothing.
- Sector trims on a full owner leave overwritten blocks that count as live until their merge. The fill rose from 94% to at most 96%.

## Evidence
`TestZeroingOfUnwrittenRangesTakesNoSpace`, `TestZeroingOfSectorsFreesTheBlocksOfAFullOwner`, `TestZeroingThatStoresBlocksObeysTheLimits`,
`TestIndexCanFillTheUsableSpace` and `TestExhaustedStoreStartsAndAcceptsADeletion` fail without the fix.

`fio --rw=randtrim --iodepth=32` ran for at most 25 s on a volume that had been written until `ENOSPC`. Each case ran once, on 5 cores of a busy machine. No node exited or exceeded its capacity.

| Capacity | Trims of 512 bytes | Trims of 4 KiB |
|---|---|---|
| 256 MiB | 68,104, no error | 378,402, no error |
| 256 MiB, with a snapshot | `ENOSPC` | 15,764, no error |
| 2 GiB | 67,417, no error | 237,246, no error |

The previous release was also driven to its exit three times, with 237 to 250 MiB live in 256 MiB. This code opened those stores, returned all 174 MiB
of another tenant's volume, and accepted the deletion of the trimmed volume and then a write.

## Unchanged edges
An independent test of the fix found that an unaligned trim which covers a whole block with data stored both edge blocks, even if it left them unchanged.
On a full node, under a snapshot, it got `ENOSPC`. Each edge is now stored, zeroed or unchanged, which takes five more record kinds.
`TestZeroingThatLeavesItsEdgesUnchangedNeedsNoSpace` fails without that, and `TestZeroingWithEachCombinationOfEdges` covers the nine combinations.

## A follower above its hard limit
A review of the fix found that such a follower refused every trim, also one that would free its space. The trim then got no reply.
Whether a trim frees space depends on the follower's own ranges and pins. It now looks up each trim that its limits would refuse, while that batch waits,
and takes one that does not grow it (`replication/received_effects.go`). The cost is that lookup, on full followers only.
`TestFollowerAboveItsHardLimitTakesOnlyTrimsThatFreeSpace` fails without the fix, and also checks that a witness without the data refuses the trim.
