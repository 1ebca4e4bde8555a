# The store's index, log and garbage collection

## Problem
One store serves thousands of thin volumes with a budget of 3 µs a block, keeps several versions of a block for pins, and
must run unchanged in a deterministic simulation. That excludes an index with its own goroutines, such as Pebble.

All figures are single runs on a shared 32-core virtual machine at a load average of 10 to 24, so they show direction,
not limits. They have not been repeated alternately.

## Decisions
| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Versions | Multi-version leaves, pruned by pins on insertion | One layer for each pin interval: a pin that appears inside a hole would split a layer, and a read would search every layer |
| Pages | A B+tree of variable-size pages, 28 bytes a version | A paged array: a scattered write costs a whole page |
| State | Each replica twice: current, and applied from the committed log | One state: a checkpoint would have to stop mutations to be consistent, and recovery would need its own code |
| Lookup in the tail | A hash overlay that readers build on demand | Maintaining it in `Append`: followers would pay for reads that never come |
| Segments | One file each | One large file: hole punching and extent conversion take the inode lock that `Commit` needs |
| Summary | The frame headers | A summary at the segment's end: it needs its own crash protocol |
| Long trims | Deferred after 8 leaves; readers consult the pending runs | Inline: one trim of a full volume would stall the index for all |

Three hazards shaped the format. A client's block in a recycled file could imitate a frame header, hence the secret nonce.
Falling back to an older superblock would use segments that have been reused, hence two copies of the same generation.
A read at an unpinned sequence could find an older, pinned version in place of the discarded one, hence it reads at the next pin.

## New against recycled files
fio, direct write plus `fdatasync`, idle machine:

| Write | `fallocate`d | Recycled |
|---|---|---|
| 8 KiB | 386 µs | 192 µs |
| 64 KiB | 438 µs | 249 µs |
| 256 KiB | 421 µs | 340 µs |

Zero-filling a new file doubles the bytes written, so it was done only while commits averaged under 64 KiB (now 16 KiB).

## Processor time
Wrong guess: a tree insertion would cost under 1 µs. With 4,000 volumes nearly every pointer is a cache miss, and the profile
charged about 300 ns to a single miss and 1.3 µs to copying a block. `BenchmarkOverwrite`, 2 GiB, 25% full, skewed:

| Version | Blocks/s | µs a block | Index bytes a block |
|---|---|---|---|
| First | 79,000 | 22.4 | 426 |
| Prefetch by level across 256 keys, range stored in the replica, checkpoints release 1/20 instead of 1/48 of the segments | 110,000 | 18.8 | 126 |
| Huge pages for the commit and read buffers | 113,500 | 17.0 | 189 |

The three changes of the second row were measured only together. In the profile, the search of a leaf fell from 7.3% to
1.6%, and the prefetch that replaces it takes 3.7%. The third row is within the noise.

At 75% full the first version wrote 2,337 bytes of index a block (4 GiB), because a shortage of segments forces checkpoints
and each rewrites most leaves. The larger release gave 1,203 (2 GiB).

## Misses of the first version
[garbage-collection.md](garbage-collection.md) and [index.md](index.md) have what followed.

- 17 µs a block against a budget of 3. System calls take 18% of the profile, copying 10%, applying mutations 18%, garbage
  collection 17% and the mutations themselves 12%. Most of the last three is cache misses; huge pages for the whole heap are untried.
- 27,000 blocks/s at 75% full. One goroutine reads a victim, writes the copies, updates the index and checkpoints, in turn.
  Overlapping those stages, and logging index changes instead of rewriting leaves, are the next steps.
- Sequential reads of a randomly written volume reach 134 MB/s, which is what fio reached with 32 threads (147 MB/s).
  With `io_submit`, fio reached 271 MB/s for a fifth of the processor time a read, so `vfs.OS.ReadBatch` should use it.
- Under saturation garbage collection lags, and the files reached 3.7 times the live data, although it starts at 2.

## A second pass over processor time
Three alternating runs each, at a load average of 90 to 130.

| Change | Before | After |
|---|---|---|
| One descent for a run of unwritten blocks (`BenchmarkIndex`, load) | 876 to 1,061 ns a block | 472 to 603 ns |
| Overwrites in place, without recomputing the leaf's summary (`BenchmarkIndex`, uniform) | 3.4 to 4.2 µs | 3.3 to 3.6 µs |
| Huge pages for the whole heap (`BenchmarkOverwrite`, one run; not kept) | 12.8 µs a block | 12.3 µs |
| Everything kept, with the changes to garbage collection (`BenchmarkOverwrite`, 25% full) | 12.1 to 14.6 µs | 13.1 to 13.8 µs |

The budget of 3 to 5 µs is missed, and the total did not measurably improve. Copying a cold block takes 16% of the profile, system
calls 13%, and the generator 8%; the rest is spread over cache misses. In one profile of a node under the database mix, commits,
mutations, the index and collection together took about 14% of its processor time, so the double application of mutations was left alone.

## Tests
`FuzzDecodeMutations` once failed without a failing input. With `-fuzztime 1s`, 9 of 150 runs on a loaded machine ended with
`context deadline exceeded`, and none with another error. Go 1.26's `internal/fuzz` compares the expired context's error with
that of its child, which is cancelled a moment later. A count, such as `-fuzztime 1000000x`, has no deadline. Three million
executions found no failing input.

500 seeds of the model test and 2,000 of the injected-failure test passed on the first version. Leaving out the sync of a
commit, of a checkpoint's segments, of the superblock or of the directory each makes `TestCrashAtEveryOperation` fail.
