# An eviction left volumes exposed

**How it showed.** Each region had 1.4 times the written data, the load only overwrote, and one region was killed. With nodes of 512 MiB and a `rebuild_delay` of 60 s, 23 of 108 volumes became `exposed`, and overwrites got `ENOSPC` after about 165 s. Each exposed volume's rebuilt standby had been evicted.

**That state was false.** An eviction gives the absent standby its role back as a new follower, which the owner has never heard and which the record calls unproven. The owner therefore counted none of its ranges. `TestEvictedCopyLeavesTheVolumeDegraded` returns that region with every backfill blocked and reads the stores: they hold the whole log, whether the region had the standby or the owner. The volume is now `degraded` while the record has [`is_remote_prefix_whole`](../remote-prefix.md).

**A real hole needed a second fault.** A copy stayed optional until the former standby's own store was lost. But the evicted prefix can also rest on a replaced witness, which has the writes after the former standby's end. Once that witness had lost its disk, the eviction discarded the last remote copy of those writes. In `TestRebuiltCopyIsKeptOnceItHasTheOnlyRemoteCopyOfARange`, the remote stores held (0, 3] of 5 sequences.

| Rule | Reason |
|---|---|
| The coordinator makes the copy permanent if any remote store is lost, or the record lacks `is_remote_prefix_whole` | Only that flag proves that other stores have the prefix |
| The flag is not set again while the copy is optional | The owner's proof may rest on ranges that the node can still evict |
| The node evicts nothing while it knows that a store is lost, or the owner is silent | The coordinator changes a record only after the owner's report, and a blocked recovery seals nothing. With two regions down, the node evicted the only running full copy |

Recording the evicted prefix as the former standby's `retained_end` would also have corrected the state. It was rejected, because it attributes the replaced witness's ranges to another store.

**The `ENOSPC` had its own cause.** After the eviction the node is a witness, for which each overwrite is new data and is refused from 91%. The node now [keeps a rebuilt standby up to 94%](../space-allocator.md#a-rebuilt-standby). `TestOverwritesSucceedOnNearlyFullRebuiltStandby` failed before.
