# Compression between regions

## Problem
By assumed prices, the traffic between regions costs four times what the disks do. Up to 0.5.0 a node compressed only on a saturated link, and each write by itself, so it sent 1.05 bytes for each written byte. The targets are 0.2 for pgbench, 0.25 for PostgreSQL's inserts of text, 0.7 for MariaDB's sysbench, and 1.05 with at most 2% more CPU for random data.

Turning the old `always` on was not enough. It misses three targets, and it shrinks the budget by the compression ratio, because a link's rate is measured on the wire while a write counted whole.

## The codec
PostgreSQL 15 and Debian 12's MariaDB ran on ext4 with default settings, above an NBD server that recorded every write for 20 to 420 s. The text is English, from Debian's `fortunes`. A program cut each trace into the batches of a 10 ms interval, and encoded a sample of 40 MiB. Sizes are payload bytes for each written byte, and include the rounding to whole blocks, which adds 8 to 14% for MariaDB. Times are µs for 4 KiB, to encode + to decode, in one run on a shared AMD EPYC virtual machine.

| Load, transactions/s | s2, each write alone | s2, a batch together | s2's better mode | **s2, then Huffman** | zstd, fastest |
|---|---|---|---|---|---|
| pgbench, 20 | 0.246 | 0.242; 1.9 + 1.1 | 0.212; 7.7 + 1.3 | **0.153; 6.0 + 2.6** | 0.130; 9.0 + 3.1 |
| pgbench, 350 | 0.139 | 0.088; 1.7 + 1.0 | 0.082; 4.6 + 1.0 | **0.061; 3.4 + 1.7** | 0.050; 4.9 + 1.8 |
| Text, 1,000 | 0.455 | 0.225; 3.4 + 1.6 | 0.204; 9.7 + 2.1 | **0.185; 6.7 + 2.7** | 0.168; 9.9 + 2.4 |
| sysbench, 10 | 0.787 | 0.787; 3.4 + 1.4 | 0.694; 17.4 + 3.7 | **0.516; 11.0 + 4.3** | 0.503; 17.5 + 4.3 |
| sysbench, 100 | 0.791 | 0.774; 3.4 + 1.4 | 0.689; 16.4 + 3.4 | **0.523; 11.0 + 4.0** | 0.498; 17.0 + 4.1 |

- Compressing a group's writes together halves the text, whose log tail is rewritten all the time. It gains nothing at low rates or on MariaDB.
- What s2 leaves of sysbench is digits, which repeat no string but use few symbols. An entropy coder removes a third of that, and a better search for repetitions only a tenth.
- zstd sends 3 to 18% fewer bytes for 30 to 40% more time. It would also run on the data that only s2 helps, such as the load generator's. The Huffman stage runs only if a sample of s2's output has less than about 7 bits a byte.
- A dictionary of earlier batches was not built. Batches of 260 ms show about what it could give: 0.106 for the slow pgbench, and 10 to 18% less elsewhere. But a witness and a new owner's follower lack that history, so a resend would be larger than its charge.

Each group's run of a batch is a **section** with its own s2 block and its own Huffman table. The header of a log batch has several groups' checksums, and is not compressed. A reply to a repair holds one group, and is one section.

### Incompressible data
s2 needs 1 to 2 µs to give up on 4 KiB. The old backoff avoided that, but one volume's random data then kept other volumes uncompressed, and a resend could differ from the first transmission. Now 16 windows of 16 bytes decide, by their number of equal pairs. `go test ./internal/compression -run '^$' -bench Chunk` gave 0.78 µs a block for sections of 4 KiB in cold memory, and 0.06 for long ones. A second test compares the first 8 bytes of the blocks, which finds the rewrites on an encrypted volume. The sample can miss a section whose compressible part is below 6%.

### Where it runs
A node with four cores has one thread for its sockets and its engine, and 1 MiB of sysbench takes 2.8 ms to encode. A stripe therefore encodes 32 KiB or more on a goroutine of its own. That placement was chosen by this arithmetic, and not compared by measurement. Decoding stays on the loop, at up to 0.15 ms a chunk.

## The budget
Let L be a link's load in log bytes, and W that load on the wire.

| Option | Why not |
|---|---|
| Charge writes whole against 260 ms of W, as 0.5.0 did | The budget shrinks by the ratio. In the simulation, with data that shrinks to a seventh, a reply took up to 1.1 s instead of 18 ms |
| Charge them whole against 260 ms of L | It is simple, and safe down to L/16 for any data. But the promise counts from what the node was sending, and a tenant that writes zeros would raise the budget of one that writes ciphertext. The simulation breaches the window |
| Compress each record before its reply, and use that size everywhere | It puts the codec on the commit path. A size that holds for every division into batches is that of the record alone, 2.5 times too high for the text |
| **Both tests** | Chosen |

The backlog must fit in the budget of W, where a batch counts with its compressed size from the moment the transport reports it, and whole before. It must also fit in the budget of L, with every write whole. The second test is exactly the rule of an uncompressed link, so a fall to L/16 is safe whatever a resend weighs. The first extends that to W/16, provided that a resend is as small. Three things support that condition:

- The codec has no state, so the witness's link encodes a section as the standby's does.
- Each lease grant says whether the mirror would send frames. If one would not, or before format 5, nothing is credited. `auto` then compresses the log only on a congested link, so an upgrade does not shrink the budget either.
- A section ends at 64 KiB, the smallest batch. **Wrong guess:** that a resend always has more context than the first transmission. With sections of 128 KiB, each 1.5 MiB of the traces was up to 1.20 times as large when resent in batches of 64 KiB. With the limit it is at most 1.02 times, and 0.68 to 0.97 in the median.

That is a measurement, not a proof. Data can be built whose repetitions a resend divides badly, and a restarted stream beside many others has turns of 16 KiB until it is overdue. The delivered part of an unconfirmed record can also be offset by the savings of unacknowledged writes. In those cases only the second test is certain.

A write that fails only the first test sends the link's backlog at once, and is reconsidered when the sizes arrive. Without that, a burst of 1.3 MB on an idle volume took 46 ms in the simulation, and with it under 20.

### What the simulation found
It runs the real codec in `compression_test.go`. The data shrinks to a seventh, and then either stays so or becomes random, while the links fall to 0.5 MB/s and a burst begins. `-all-interruptions` adds every interruption of the owner and every model of a shared uplink.

- The probe of a shared uplink measured the witness's rate in log bytes, on the old, compressible writes. It then let the incompressible ones be duplicated, and a write took over 5 s. That decision now uses the rate on the wire.
- The first version scheduled a send from `hasBudgetFor`, which also runs while the senders are iterated. The sender's flag stayed set, and its link never sent again. The side effect moved to the acknowledgement's own loop.

## Result
The same databases on a volume of a local cluster with six nodes, through `attach`, nbdfuse and ext4. Each is one run of 15 to 40 s on four shared cores. The sizes are the increase of every node's `epochvol_wan_sent_bytes_total`, with headers, replies and leases, for each byte of the written blocks.

| Load, transactions/s | WAN bytes a byte | Target |
|---|---|---|
| pgbench, 347 | 0.13 | 0.2 |
| pgbench, 20 | **0.28** | 0.2 |
| Text, 1,002 | 0.22 | 0.25 |
| Text, 595: all that the cores gave beside other tests | **0.35** | 0.25 |
| sysbench, 100 | 0.53, or 0.60 with the trace's rounding to blocks | 0.7 |

The targets are met at the higher rates, and missed at the lower ones, where a batch holds fewer rewrites. The slow pgbench also ran in the 30 s after a checkpoint, when its log is mostly whole pages, and its headers and leases came to 0.09 of its bytes before compression. Two further approaches do not close that gap:

- zstd lowers the traces' sizes by 15% for that pgbench and by 9% for the text, which would give about 0.25 and 0.32.
- A batch interval of 25 ms, which a node with several busy groups already has, lowered the text at 998 transactions/s from 0.22 to 0.18. The slow pgbench's trace gains only 4%. A single volume keeps 10 ms, since the interval adds to its lag and uses its budget.

The database mix on 4,000 volumes: six nodes with TLS on tmpfs, on an otherwise idle 32-core virtual machine, in three alternating runs of 5 s. Each cell is the median and the range. `off` is the same commit with `replication.compression: off`.

| Data, load | | 0.5.0 | `off` | Default |
|---|---|---|---|---|
| Half random, saturated | CPU, µs a block | 97.4 (96.6 to 127.9) | 97.0 (93.4 to 97.1) | 98.0 (97.2 to 98.8) |
| Half random, 100,000 blocks/s | CPU | 111.7 (109.8 to 124.5) | 110.1 (108.4 to 116.7) | 113.5 (112.8 to 117.0) |
| | Commit p99, ms | 8.8 (8.0 to 14.7) | 9.0 (7.1 to 9.7) | 8.7 (7.6 to 9.6) |
| | WAN bytes a byte | 1.036 | 1.036 | 0.543 |
| Random, saturated | CPU | 94.8 (93.4 to 100.7) | 94.1 (92.9 to 94.4) | 94.6 (92.7 to 96.8) |
| Random, 100,000 blocks/s | CPU | 108.9 (106.0 to 120.3) | 107.1 (106.8 to 109.1) | 108.0 (106.9 to 112.0) |
| | Commit p99, ms | 7.7 (7.6 to 15.4) | 8.5 (8.2 to 10.1) | 7.5 (7.4 to 8.0) |
| | WAN bytes a byte | 1.036 | 1.036 | 1.033 |

WAN bytes are counted before TLS and TCP. The generator's data needs no Huffman stage, so this table omits the cost of real databases: about 5 to 15 µs a block by the first table, less what TLS and the network save. Nothing was measured on separate machines.

## Up to 0.5.0: only on a saturated link
The benchmarks of 0.5.0, on a shared 32-core AMD EPYC virtual machine. Ranges cover three runs of 0.5 to 2 s.

| s2 on 128 KiB chunks, sender only | µs per 4 KiB | Size |
|---|---|---|
| Random bytes, with backoff | 0.02 to 0.03 | 100% |
| Blocks that are half zeros | 1.5 to 1.7 | 50% |
| Rows of text | 7.9 to 10.3 | 49% |

Whole sessions, with TLS, up to 32 stripes and `-cpu 8`. The CPU time, in µs per 4 KiB, covers both sides and, at 80 ms, the WAN emulation.

| Link and data | `off` | `auto` | `always` |
|---|---|---|---|
| 125 MB/s, 80 ms, saturated; half zeros | 124 to 126 MB/s | 245 to 250 MB/s | 248 to 251 MB/s |
| The same; random bytes | 126 to 127 MB/s | 124 to 127 MB/s | 124 to 128 MB/s |
| Unlimited, 80 ms, 131 MB/s offered; half zeros | 32 to 33 µs | 31 to 34 µs | 23 to 28 µs |
| Loopback, saturated; half zeros | 12.0 to 12.9 µs | 10.4 to 11.4 µs | 9.1 to 10.1 µs |

`auto` is the default. It compresses for one second after a session had a backlog with all of its stripes open and none idle. Below the link's capacity it compresses nothing, and costs what `off` costs. A chunk that shrinks by less than an eighth is sent as it is, and its stripe then skips up to 32 chunks, which makes random data almost free.

The guess that `always` costs CPU time on any data was wrong: on zeros it saves more in encryption and copying than it takes. Text decides against it. Its 8 to 10 µs of compression exceed the 6 µs saved by sending half as much under TLS. `epochvol node --compression always` remains for links that are billed by the byte.

A chunk was first compressed as a whole. It holds the writes of many tenants, so one that could watch the link might have tested guesses against another's data.
Each write is now encoded by itself, and `s2.ConcatBlocks` joins the results into one block, so the format did not change. The last table shows the cost: 53.6% instead of 51.8%.

Its limits:
- `auto` cannot tell a saturated link from a saturated receiver: it also compressed on saturated loopback.
- If replication's window, and not the sockets, holds the sender back, there is no backlog and `auto` does not compress.

## On disk: estimated, not built
s2 on 64 MiB of the database mix's payloads and of random bytes, one thread, three runs on a loaded machine:

| Unit of compression | Size of the mix | Encode, µs per 4 KiB | Decode | Encode of random bytes |
|---|---|---|---|---|
| 4 KiB | 53.6% | 2.4 to 2.8 | 0.9 | 1.7 to 2.1 |
| 16 KiB | 52.1% | 2.4 to 3.4 | 0.8 to 1.0 | 1.3 to 1.9 |
| 128 KiB | 51.8% | 2.5 to 3.0 | 0.7 to 0.8 | 0.9 to 1.3 |

Single blocks compress almost as well as large units here, because the mix's compressible half is constant bytes. Compressing both copies would cost about
5 µs a block, a tenth of the CPU at saturation, and 16 to 21 µs on text like the rows above. It would save 46% of the disk's bytes on this data and nothing on encrypted volumes.

It is not built. It would raise the disk's limit in bytes, but the latency target is missed at a fraction of that limit, on the number of commits
(throughput.md), which compression does not change. A block would no longer be an aligned 4 KiB, so direct reads, the index's addresses and garbage collection would
all need lengths, and an overwrite could need more space than the block that it replaces. It is worth building where capacity is the cost.
