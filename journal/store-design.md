# The store at its real size: only a log, or a journal with home locations

## Problem
A node holds 33 to 65 TiB and has 1 byte of index memory for each block. With that memory, d70e919 wrote 1,400 blocks a second, against 66,600
with its index cached. All runs below were on a shared 32-core virtual machine at a load average of 45 to 175, so the counts are exact and the rates are rough.

## Small fixes first
These changed the B+tree of that version, and were not committed. The index had 13 million blocks, no data, and a cache of 1 byte a block. After two rounds of
warm-up, one round made 131,072 uniform inserts, collected as many bytes of index segments as those had written, and wrote a checkpoint. The files were on tmpfs, so
the rates omit the disk, where each batch would cost a round trip. Figures are for one insert, and ranges cover three alternating runs.

| Change, by itself | Page reads | Batches of reads; those of collection under the mutex | Bytes written | Page reads of a lookup | µs of processor time | Inserts/s |
|---|---|---|---|---|---|---|
| None | 2.74 | 1.07; 1.04 | 2,858 | 1.70 | 42 to 44 | 19,000 to 27,000 |
| `collectPages` reads in batches, outside the mutex | 2.43 | 0.05; 0 | 2,858 | 1.70 | 34 to 40 | 26,000 to 31,000 |
| Half of the cache holds encoded leaves | 3.08 | 1.29; 1.26 | 3,301 | 1.82 | 50 to 55 | 15,000 to 22,000 |
| Resident inner pages, which take 1.9 bytes a block more | 1.37 | 0.41; 0.39 | 2,858 | 0.98 | 29 to 38 | 14,000 to 41,000 |
| A cache of 4 bytes a block | 1.61 | 0.50; 0.48 | 1,830 | 1.11 | 26 to 32 | 26,000 to 43,000 |
| The first three together | 0.99 | 0.02; 0 | 3,301 | 0.93 | 41 to 42 | 20,000 to 27,000 |
| Everything cached | 0 | 0; 0 | 413 | 0 | 3.5 to 6.1 | 122,000 to 203,000 |

Batching removes 95% of the round trips. Wrong guess: that encoded leaves would help. They cover a twentieth of the leaves, and displace inner pages.
No fix changes that each insert reads, decodes and writes a leaf of its own, so none comes near 70% of the cached rate.

## The designs
- **A** keeps the log as the only copy. Leaves have 256 blocks, inner nodes are resident, and the remaining memory buffers updates.
- **B, short journal** writes each block to its home location soon after the commit, from memory. The memory buffers updates of the checksums and sequences.
- **B, long journal** uses the memory for the journal's index, which then covers 4% of the data. It absorbs more overwrites, but must read the journal back.

## Roofline
For uniform writes at fill f, the live fraction v of A's victim solves f = (1 - v) / -ln v, and collection copies c = v / (1 - v) blocks for each one written.
A has 0.7 bytes a block for updates of 24 bytes. The fullest buffer has twice the mean, so 15 updates share the read and the write of a 4 KiB leaf.
That number is 19 for B's short journal, and 9 for the long one.

| For one uniform block | Bytes written and read | Random requests |
|---|---|---|
| A | 4096 (1 + 2c) + 8192 (1 + c) / 15 | v + (1 + c) / 15 |
| A at 70%, c = 0.88 | 12,300 | 0.59 |
| A at 90%, c = 4.2 | 41,200 | 1.15 |
| B, short journal | 8,600 | 1.05 |
| B, long journal | 13,200 | 2.11 |

A cold read takes two requests in each. B can issue them in parallel.

## Prototypes
Commit fed39d9 has them in `experiments/storedesigns`; the next commit removes them. They use 1 GiB of real files with direct I/O, sync each commit of 32 blocks,
verify the checksum of every read, and compare 5,000 blocks at the end. The mix has 8 volumes of unequal load. The warm-up writes twice the capacity, and the measurement once.
They have no recovery, checkpoints, pins or trims, and do their maintenance between commits. The rates are from two alternating rounds on ext4 on virtio.

| Load, fill | Design | Bytes written | Bytes read | Requests | Blocks/s | µs of processor time |
|---|---|---|---|---|---|---|
| Mix, 70% | A | 8,022 | 3,798 | 0.31 | 51,500; 25,700 | 10; 12 |
| | B, short | 7,981 | 155 | 0.27 | 32,700; 27,800 | 18; 16 |
| | B, long | 7,887 | 3,663 | 0.50 | 34,000; 27,300 | 15; 18 |
| Uniform, 70% | A | 8,785 | 4,561 | 0.70 | 36,100; 15,000 | 13; 24 |
| | B, short | 8,545 | 228 | 1.09 | 17,800; 6,900 | 32; 66 |
| | B, long | 8,755 | 4,531 | 2.10 | 19,100; 7,700 | 34; 60 |
| Mix, 90% | A | 19,563 | 15,339 | 0.66 | 14,200; 11,500 | 26; 31 |
| | B, short | 7,983 | 151 | 0.27 | 27,000; 26,800 | 15; 21 |
| | B, long | 7,757 | 3,533 | 0.49 | 26,700; 38,400 | 17; 19 |
| Uniform, 90% | A | 26,244 | 22,020 | 1.40 | 5,700; 9,900 | 55; 47 |
| | B, short | 8,544 | 226 | 1.09 | 17,500; 12,800 | 36; 51 |
| | B, long | 8,634 | 4,410 | 2.05 | 15,800; 16,100 | 43; 58 |

A third round was stopped after the mix at 70%, where A gave 13,900 blocks/s, the short journal 21,600 and the long one 27,200. A cold read took 1.96 to 2.0 requests everywhere.

## Decision
A, although **B moves fewer bytes and is clearly faster at 90%**. At 70% A is twice as fast for uniform writes, and the mix is within the noise. The reasons:

- A store accepts data only up to 85% of its capacity.
- B's best figures need an early write-back. A write may replace its predecessor only once the horizon has passed it, which a slow standby delays.
- B's figures hold only without pins. A snapshot or a backfill needs several versions of a block, and so copy on write and an index like A's beside the home locations.
- A store of d70e919 already has A's data layout, so only its index migrates. B would move every block.

The last three are reasoning, not measurements. B's advantage in bytes led to the [reuse of slots](garbage-collection.md#reusing-the-slots-of-cold-segments), with which
A needs 8,300 bytes for the mix at 70% and 11,800 at 80%. A keeps one disadvantage: a sequential read of randomly written data is a series of random reads.

## The resulting rules at e91757d

### Replicas

| Part | Content |
|---|---|
| Ranges | The sequence ranges that the replica covers. |
| Horizon | The sequence that separates the index from the tail. |
| Tail | The whole records above the horizon. They can be shipped again, or cut. |
| Index | The block versions at or below the horizon. A zeroed run of any length is one version. |
| Pins | Sequences whose state is kept: the explicit ones, and every range end but the last, unless `UnpinRanges` has given those up. |
| Receipts | The sequences of the writes that a client [may resend](../docs/reference/nbd.md#resent-writes). They are derived from the records, and stored in the manifest. |
| Archives | Tail records that a cut removed, with their data, for the loss report. |

A version is discarded only when a newer one is at or below the horizon and no pin lies between the two.

A mutation changes memory at once and never waits. `CommitMutations` makes all earlier mutations durable with one sequential
direct write and one `fdatasync`; a commit of one block writes 8 KiB. The index is updated afterwards, from the committed
log. `StartCommit` makes a small commit without blocking its caller, as one write with `RWF_DSYNC`.
The store has no background work or clocks: the node polls its index, garbage collection and scrub steps.

### Recovery

A checkpoint writes the changed inner nodes with their buffers, a manifest (replicas, tails, tree roots, live bytes of each segment),
and then the superblock. Only then are segments reused. A start reads the manifest and the frame headers after it, and adds
the replayed records to the buffers. It reads no data but the last commit's. A checkpoint is
written after `CheckpointIntervalBytes` of log and index pages, which bounds that work.

A read that fails or returns invalid data is repeated up to six times. Data counts as invalid only if three consecutive
reads return the same invalid bytes. Otherwise it is unreadable, and may be intact.

| Finding | Result |
|---|---|
| The last commit is incomplete | It was never acknowledged, and is dropped. |
| A commit's header is invalid, and a later commit exists | The log ends there. `HasLostData` is true until the next commit, across restarts. |
| A block fails its checksum or is unreadable | `CorruptionError` for that block. Garbage collection keeps it until `RepairBlock` replaces it. Records and scans return a placeholder for it, which another store accepts and reports in the same way. |
| A segment's summary is invalid or missing | Garbage collection reads the frame headers instead. |
| A frame header is then invalid too, or a slot table is invalid | The live blocks are found through the index instead. |
| One superblock copy is invalid | It is rewritten from the other. |
| Garbage collection cannot read a block | The block's segment stays allocated until the block is repaired or overwritten. More than four such segments give `ErrFailed`. |
| An index page, the manifest or both superblock copies fail their checksum | `ErrCorrupt`: the node [replaces the store](../docs/how-to/node-failure.md#a-disk-fails). |
| One of those, a log header or a block of the last commit is unreadable | `ErrUnreadable`. The store stops or does not open, and discards nothing. |
| Data with a valid checksum violates an invariant, or a segment file is missing | `ErrInconsistent`, or a panic if the space accounting is wrong. The store discards nothing. |
| A write or a sync fails, `ENOSPC` included | `ErrFailed` from every blocking call until a restart. No commit is lost. |

Corruption of the very last commit looks like a torn write. An idle store therefore appends an empty commit within two
polls, about 40 ms. Recovery looks about 4 MiB past an invalid header for a later one.

### Space

| State | Meaning |
|---|---|
| `SpaceAvailable` | Writers may add data. |
| `SpaceThrottled` | The index or garbage collection is behind, and writers wait for its next step. The node's owners, each peer's log and each backfill then take turns of 512 KiB. |
| `SpaceFull` | Live data and index have reached `UsableBytes`: 85% of the capacity, 83% at 64 MiB and less below that. Reads, trims, deletes and metadata still work, and the state clears when they free space. |

Callers may overshoot by 40 MiB, or 1/32 of a small capacity; `CanFit` answers for larger records. A commit that finds no free
segment reclaims one itself. The files exceed the capacity only after it was lowered.

### Limits

A volume has at most 256 TiB, a record 64 MiB of data, and a replica 1 MiB of metadata and 1,024 pins. The tail costs
about 160 bytes of memory for each record and 16 for each further block, and is rewritten by each checkpoint.
