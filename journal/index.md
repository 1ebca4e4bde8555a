# The index: a B+tree of our own against Pebble

A buffered tree has since replaced this B+tree: see [buffered-tree.md](buffered-tree.md).

## Problem
The index maps a block to its versions in the log. Every write changes it, and must find the version that it replaces,
because garbage collection needs each segment's live bytes. The first choice of a B+tree was made by reasoning only
([store.md](store.md)).

## Experiment
`BenchmarkIndex` in `internal/store` drives the index without data. Commit b634ab3 has the same workload on Pebble 2.1.7, in
`experiments/pebbleindex`; the next commit removes it. Both load 96 volumes sequentially, overwrite 524,288 single blocks with
a checkpoint or flush after each 131,072, and verify 20,000 lookups. A skewed rank is the fourth power of a uniform variate.

Both have a cache of 256 MiB, two cores, `GOGC=400` and files on tmpfs, so the figures omit disk time. Pebble has no WAL, 10-bit
Bloom filters and an 8-byte key, and keeps only the newest version, which favours it. "Blind" omits the lookup of the old version.
The ranges cover three alternating runs on a shared 32-core virtual machine at a load average of 40 to 100.

| Blocks, distribution | Index | Insert, µs of processor time | Lookup, µs | Bytes written an insert | Bytes a block |
|---|---|---|---|---|---|
| 3.1 million, uniform | B+tree | 2.3 to 2.9 | 2.6 to 2.8 | 208 | 10.8 |
| | Pebble | 21 to 26 | 8.4 to 26 | 240 | 19.1 |
| | Pebble, blind | 11 to 13 | 12 to 16 | 266 | 18.3 |
| 3.1 million, skewed | B+tree | 2.4 to 2.8 | 2.3 to 3.0 | 209 | 11.5 |
| | Pebble | 19 to 21 | 5.4 to 12 | 237 | 19.0 |
| | Pebble, blind | 8.7 to 10 | 8.6 to 13 | 197 | 18.5 |
| 25 million, uniform | B+tree | 33 to 37 | 75 to 83 | 770 | 9.7 |
| | Pebble | 71 to 83 | 19 to 71 | 1,099 to 1,112 | 19 to 20 |
| | Pebble, blind | 41 to 48 | 21 to 48 | 1,092 to 1,169 | 19 to 20 |
| 25 million, skewed | B+tree | 32 to 33 | 75 to 107 | 697 | 9.8 |
| | Pebble | 37 to 42 | 20 to 30 | 273 to 330 | 19 to 20 |
| | Pebble, blind | 9.3 to 12 | 21 to 31 | 207 to 247 | 20 |

## Decision
The B+tree stays. While its cache holds the index, up to about 25 GiB of blocks, an insert costs an eighth of Pebble's, and the
index is half the size. It also has pins, zeroed runs and subtree summaries, and runs in the deterministic simulation.

Pebble is better beyond the cache in two respects. Its lookups were about three times faster: it reads on the calling thread,
while a page read of ours crosses to the AIO thread and back. It also wrote less than half as much under skew. A blind insert is
cheaper still there, but garbage collection would then not know which segments have garbage.

## A billion blocks
One run, on ext4 on virtio while other programs used the disk: 20 full volumes of 200 GiB, 1.05 billion blocks, 262,144 inserts.

| | |
|---|---|
| Sequential load | 289 ns a block |
| Size | 9.5 bytes a block, 10 GB |
| Live heap; peak resident memory at `GOGC=400` | 256 MiB; 1.4 GiB |
| Uniform insert | 209 µs, of which 129 µs is processor time; 2,910 bytes written |
| Lookup from one thread | 1.3 ms |

Wrong guess: that skew would help at this size. The hot ranks are scattered, so the skewed run was no faster. About 4,800
scattered writes a second for one store was the design's main limit (see below). Untried: caching pages in their encoded form, which would
hold four times as many blocks; a compact encoding of inner pages, which are most of the 2,910 bytes; and
buffering inserts for longer than one checkpoint.

## Other changes, each by itself
| Change | Before | After |
|---|---|---|
| Leaves encode differences as varints | 28 bytes a version | 9.4 to 13 bytes a block, inner pages included |
| Block status uses the subtree summaries of a fully written 200 GiB volume | 71 s | 2 ms |

Freeing the index of such a volume after a trim took 43 s and 85 s in two runs, in the background; the trim is visible after 5 ms.

## Inserts beyond the cache, again
A third of an uncached insert was eviction: to free an eighth of the cache it walked all cached trees twice, with a cache miss for each child. The cache now
keeps a list of its nodes and evicts by CLOCK, at about 1 µs an insert. A clean inner node can go before its children, which then wait unreachable for their turn.
Page reads share one buffer, and run on the caller's thread ([store.md](store.md)).

| Case | Measure, µs | Before | After |
|---|---|---|---|
| 52 million blocks and a cache of 13 MB, tmpfs, three alternate runs | Insert | 78, 94, 55 | 27, 26, 28 |
| | Lookup | 1,181, 773, 519 | 23, 20, 22 |
| The same on the idle disk, one run | Insert; its processor time | 98; 86 | 52; 37 |
| | Lookup | 721 | 173 |
| A billion blocks, 256 MiB, tmpfs, one concurrent pair | Insert; its processor time | 90; 113 | 31; 35 |
| | Lookup | 631 | 22 |

In one run on tmpfs, CLOCK, the shared buffer and plain single reads took the insert from 74 to 52 µs; the batch reader gave the rest. That overstates the batch reader's gain on a disk,
because tmpfs refuses `RWF_NOWAIT` and the reactor's queue then started a goroutine for each read. The billion was not repeated on the disk. The live heap rose from 254 to 298 MiB.

What remains is two page reads, their decoding, and 2,900 bytes written, all in one thread. A compact encoding of inner pages would halve the bytes, and needs a new format version.
