# A trim of part of a block got ENOSPC beside a hole

**Found by** the simulation's check of refusals, as a known issue without a test.

**How it showed.** On a full node, a trim or write-zeroes covered a part of a written block and a hole. It was refused, although it adds no block.

**Cause.** The record replaces the block, and adds a zeroed run of 16 bytes to the index. That run made it new data.

**Fix.** A zeroing that replaces each block that it stores may add three versions to the index without a charge, while the store is within its usable space.

| Other option | Why not |
|---|---|
| Shorten the record to the block | Reports list a lost write by the range of its request |
| A record kind that leaves its whole blocks unchanged | It needs a new store format |
| No bound at all | Repeated requests can divide a run again and again, and would in the end take the margin of overwrites |

**Cost.** Such requests can grow the index of a full node by up to 48 bytes each, until it is 100% full. They get `ENOSPC` from then on.

**Test.** `TestZeroingOfASectorAndAHoleSucceedsWhenEveryNodeIsFull`. All its 16 requests were refused without the fix.
