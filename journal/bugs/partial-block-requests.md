# Partial-block requests exceeded their memory, and hung the event loop

**Found by** independent tests of the store and of tenants' limits.

**Symptom.** 256 to 300 connections with two-sector write-zeroes took a node to 2,249 to 2,553 MiB, against its limit of 1,816.
65,536 unaligned trims of 2 GiB stopped its event loop for 13.6 s, and its volumes failed over.

**Cause.** Such a request was charged 1 KiB, and held four blocks. The owner loaded the edges of every waiting write, and each admitted record visited all of them.

**Fix.**
- A request that is not aligned is charged 16 KiB more. An unaligned write releases its payload once the record has a copy.
- A block status request keeps only the extents of one reply, and is charged for those.
- Only a group's first 64 waiting writes have their edges loaded.
- A handle that never wrote no longer searches the waiting writes when it closes.

**Cost.** Fewer unaligned requests fit in a tenant's share, and a group reads at most 128 edges at a time.

**Tests.** `TestPartialBlockRequestIsChargedWholeBlocks`, `TestOnlyTheFirstWaitingWritesLoadTheirEdges`, `TestUnalignedWriteHoldsOneCopyOfItsPayload`
and `TestBlockStatusKeepsOnlyTheExtentsOfOneReply`.
On real processes the two loads reached 438 and 448 MiB, and the other tenant's slowest read took 0.3 s (one run each).
