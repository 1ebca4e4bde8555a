# Work that still grew with the index

The [buffered tree](buffered-tree.md) left three such costs. All times are single runs on a shared 32-core virtual machine at a load average of about 45.

## The digest of a returning region
A subtree's digest needs the hash of each replaced version, which is exactly the lookup that a buffer avoids. Under a uniform load every leaf has buffered
writes, so the digest read the whole index: 1.2 s at 100 GiB and 16 s at 1 TiB. No exact digest without those lookups was found.

The region now waits for a change digest, of the blocks written or zeroed after the standby's complete prefix. The full digest follows in the background.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Who knows the prefix | The standby, in its metadata, until a poll reports its region as active | The owner, which forgets it at a restart. A value kept until the next verification, which one old relay round would lower for months. |
| A standby of d70e919 | It refuses the new operation, and gets a full digest | A new field of the old operation, which it would ignore, and so seem to differ |
| The changes differ | A full digest decides at once | A reset: replicas with equal data need not be copied again |
| Zeroed runs | The difference of the hashes of both bounds | One hash for each run: replicas split runs differently |

The price: a failback can now make a replica the owner before its older blocks are compared. The background digest then reports a difference and resets nothing,
because the standby may be the correct copy.

## The bitmaps after a restart
Without bitmaps, collection reads a leaf for each block. A block then cost 40 µs at 100 GiB and 89 µs at 1 TiB. At 50 TiB the rebuild visits 13.4 billion blocks,
which takes 2.3 hours at one batch for each poll. So a node missed 60,000 blocks/s for up to that long.

Storing the bitmaps needs a journal of their changes, because each checkpoint interval changes nearly all of them. That was not built. Instead collection waits,
and writes use a reserve. Both the reserve and the rebuild grow with the store, so at 70% fill each written block pays for 45 visited blocks at any size.

Wrong guess: that a visit costs about 50 ns. `BenchmarkBitmapRebuild` has the 3 GB of bitmaps of 50 TiB, and gave 987 ns for blocks at random locations,
because each follows four pointers. Prefetching one pointer at a time for 256 blocks gives 173 ns. Reading and decoding add about 55 ns.

| Reserve, calculated for 50 TiB | Rebuild for each written block | Limit with 3 µs for the insert |
|---|---|---|
| 1/128 of the capacity | 20 µs | 43,000 blocks/s |
| **1/64** | 10 µs | 75,000 blocks/s |

At 60,000 blocks/s that rebuild lasts 83 minutes. In `test/fullsize` at 32 GiB, with 1/128, a block took 17.1 µs of processor time before a restart and 16.9 µs after it.
A run with 1/64 gave 11.8 and 21.6 µs, and 0.056 index reads a block. Both follow five restarts with writes in between, which can use up the reserve.

## The cost of a block
With a shortcut for integers of one byte in leaves, `test/fullsize` at 32 GiB took 6.4 µs a block cached and 8.9 µs with 1 byte, which is 72% of the rate.
One pair of runs does not separate that gain from noise. With 4,000 volumes of 98 blocks, merges take 13% of the processor time, because a node is due at six pending blocks.
A higher threshold would overstate the live bytes, so it stays.

## A cut below the horizon
A cut to sequence 0 was already deferred, as a deletion of trees. Any other cut must tell the removed versions from later ones with the same sequences.
A cut now lowers the highest sequence in each reference, and a page's versions above that are decoded as garbage. The format did not change.
The cut still passes over the changed inner nodes that are in memory, without I/O.

The model test found one fault: block status used the counts of a leaf that had been cut, and reported data in a hole.

## Migration
The index of one volume of 200 GiB, written sequentially by d70e919, took 15 s to convert on tmpfs, with 1 byte of memory a block. It shrank from 498 to 387 MB.
The store opened in 4 ms, and the longest step took 88 ms. That extrapolates to 65 minutes for 50 TiB, in the background.
