# CPU time for a block

## Problem
With three copies, a block of the database mix cost the servers 116 to 125 µs at 100,000 blocks/s, and 88 µs at the machine's limit. The targets are 90 and 60 µs.

The plan was to let each stage handle a batch as one object. The profile showed that this could gain at most a fifth, so it was not built. **The changes below save about 9%, 5% and 2%. Alone they reach neither target.**

## Method
Five cores of a shared AMD EPYC virtual machine ran a whole local cluster, its generator and the WAN emulation. Two nodes owned 1,333 volumes and mirrored each other, and two others held the standbys. The stores had 2,400 MiB each on tmpfs, with a working set of 1,400 MiB and the default index memory. The load was 16,000 to 25,000 blocks/s, so each owner had half to three quarters of its share of 100,000 on six nodes. Every read was verified.

The same binary cost 100 to 150 µs in different minutes, and the generator's own cost moved with it. Alternating whole runs could not show a change of 5%. Two other methods could:

| Method | How | Precision |
|---|---|---|
| Interleaved | One cluster changes a setting every 0.5 s, in random order, for 10 to 12 rounds | About 3% |
| Paired | One owner has the change and the other lacks it, and they swap every 0.25 s. The result is the ratio of their CPU times, over 40 to 70 rounds | A standard error of 0.5 to 0.8% |

The paired method misses what a change saves on another node. The tail latency on these cores varied tenfold, so nothing here says how the changes affect the commit p99.

`perf record -p` inflated the context switches, which had 13% of the profile against 4% with `-C`. The profiles below use `-C`.

## The profile and the floors
The profile is of all nodes at 25,000 blocks/s, with the interval and huge pages and without TLS. Its total was 109 µs a block.

The floors come from a C program on the same cores, in three runs. It only moves the same bytes through the same kernel, and sleeps between events. They apply to 16,700 blocks/s on each node. A block of the mix comes with 0.54 requests and 0.65 read blocks.

| Stage | Share | µs a block | Floor, µs | How the floor was measured |
|---|---|---|---|---|
| NBD: receiving and replying, with their system calls | 18% | 19 | 15 to 19 | 27 to 35 µs for each of 9,000 requests/s on 667 sockets. It includes the poll, which the product has in the last row |
| Sessions between nodes, with decoding and checksums | 13% | 14 | 11 to 14 | 1,000 exchanges/s of 68 KB, and 400 of 170 KB, at both ends. It includes the sleeps too |
| The engine, with the store's append, lookup and small commits | 22% | 24 | About 2.5 | Three copies of a block that is not cached, at 0.8 µs each |
| Large commits, and the submission of reads and writes | 9% | 10 | About 4 | tmpfs takes 1.0 to 1.1 µs for each of three writes, and 0.9 to 1.0 for a read |
| Index, garbage collection and scrub | 16% | 18 | Not measured | |
| Polling, Go's scheduler, io_uring's workers, metrics and the rest | 22% | 24 | In the first two rows | |
| **Total** | | **109** | **33 to 40** | |

By self time, the kernel has 43%, Go's runtime 16%, the store 11% and checksums 3%. All code of `nbd`, `transport`, `replication`, `reactor`, `pool` and protobuf has 21% together, and no function of it has more than 0.6%. The kernel's share is mostly wakeups and TCP. A reply goes to one of thousands of sockets, so a batch of replies saves no TCP work.

With TLS, AES-GCM takes 5.4%, and the copies into and out of `crypto/tls` about 2%. On separate machines with four cores and a small index memory they took 8% and 5%, and the store's maintenance 23%.

## An interval between commits
An owner made about 1,800 commits a second, of fewer than two writes each. Every commit wakes io_uring's worker twice, the loop twice, and both ends of the mirror's session.

| Interleaved, 18,000 blocks/s, one run | µs a block | Commits/s of both owners | From sequence to reply, ms |
|---|---|---|---|
| No interval | 132 | 3,584 | 0.47 |
| **1 ms** | 113 | 1,591 | 0.83 |
| One worker up to 0.8 of a thread | 122 | 3,121 | 0.60 |
| That with 500 µs | 116 | 2,339 | 0.82 |
| That with 1 ms | 105 | 1,601 | 0.99 |
| That without an interval, polling at most every 100 µs | 123 | 2,456 | 0.94 |
| Every 200 µs | 122 | 2,043 | 1.54 |
| Every 400 µs | 117 | 1,520 | 2.13 |

Wrong guess: that a loop which sleeps on a timer between polls would replace the interval, since senders then wake nobody. It adds its delay at every hop, and a timer's wakeup costs as much as a socket's.

An interval of 2 ms gave 133, 121 and 140 µs where 1 ms gave 139, 124 and 138, so it was dropped. If a commit takes longer than the interval, as on a slow disk, nothing changes.

**The first version slowed a client that waits for each commit.** It only required 20 writers. The final one also exempts a group that is in nearly every commit. A busy group with independent requests misses a commit too often to qualify.

| Three runs each | No interval | First version | Final |
|---|---|---|---|
| The mix at 18,000 blocks/s, interleaved: µs a block | 126, 130, 126 | 121, 117, 115 | 130, 120, 120 |
| The generator's µs a block in the same windows | 34, 36, 34 | 36, 36, 35 | 39, 36, 37 |
| The ratio of both | 3.71, 3.63, 3.66 | 3.33, 3.25, 3.25 | 3.38, 3.29, 3.23 |
| One client at depth 1 beside 10,000 blocks/s: commits/s | 1,754, 2,321, 2,497 | 770, 890, 863 | 1,790, 2,140, 2,204 |

Those runs were too short for their noise. Three of 45 rounds, with the store's commit in one round of syncs, gave 125, 127 and 128 µs without the interval, and **113, 115 and 119 with it**.

A client whose round trip exceeds the interval is not exempt, and waits 0.5 ms longer on average. Closed loops on 64 and 256 volumes showed no order between no interval and the first version.

## Huge pages
The kernel's setting was `madvise`, so Go's heap had small pages. Collapsing all of one owner's heap from outside changed the ratio of the two owners from 1.00, 1.01 and 0.98 to 0.92 in three windows of 4 s.

| Option | Verdict |
|---|---|
| Document the setting `always` | Not enough: it affects every process of the host |
| `MADV_HUGEPAGE` | Rejected by reasoning. The kernel refills what Go has returned, beyond its memory limit. An earlier use of it also caused [long page faults](throughput.md#the-tail) |
| **`MADV_COLLAPSE` on ranges that are at least 15/16 resident** | Chosen. Near the memory limit, a range must be wholly resident |

With TLS and 62 to 74% of the memory collapsed, the owner with the change used 0.96, 0.95 and 0.93 of the other's time. With the sides swapped, it used 0.94, 0.97 and 0.96. After 40 s of load, 88% is collapsed. Earlier attempts saw no gain, but could not resolve 5%.

## Smaller attempts
Each is paired, with its standard error.

| Change | CPU time of an owner | Verdict |
|---|---|---|
| **The third worker starts at 1.2 threads instead of 0.8** | −1.9% ± 0.7; with TLS −1.5% ± 0.8 | Kept. These nodes could have only three workers |
| The second worker starts at 0.8 too | −4.8% ± 0.8 | Dropped: that worker [lowers the latency](wakeups.md), which is the first target |
| Only one worker sleeps in the kernel | −2.2% ± 0.8; with the previous row −6.6% ± 0.8 | Dropped for the same reason |
| A busy worker polls every 400 µs instead of 100 | −1.2% ± 0.7 | Dropped for its latency |
| **A single TLS record is not copied to a batch** | −0.8% ± 0.7 | Kept, since it only omits work |
| TLS decrypts a write directly into its buffer | −0.8% ± 0.6 | Dropped: not shown |
| Reads of 128 KiB under TLS, instead of one for each record | −0.2% ± 0.5 | Dropped: the copy costs what the system calls did |
| Prefetching a connection's and a group's state, for a whole batch in advance, and each pool's next object | −0.9% ± 0.5 | Dropped: it needs assembly, and changes in eight files |
| New goroutines grow their stacks at once | −0.6% ± 0.5 | Dropped |
| No check for missing files after a commit | −1.0% ± 0.8 | Only a bound. The check stays |
| Batches for other regions every 20 ms instead of 10 | −0.1% ± 0.5 | Dropped |
| `epoll_wait` without a timeout | 0.0% ± 0.6 | Dropped |

Wrong guess: that the flat profile was the latency of dependent cache misses, which a pass over a batch could overlap. Prefetching was the cheap test of the batch design, and it gained 1%.

## Together
"Before" is e0f0675f and "after" is ee6d937f, which also has changes of the store and of admission. They alternated, each on a new cluster, for 10 s. Steal was at most 1%, except for up to 8% in the second pair.

| | Before | After |
|---|---|---|
| 18,000 blocks/s: node µs a block | 146, 151, 140 | 128, 130, 117 |
| Its commit p50, ms | 2.0, 2.6, 1.4 | 1.7, 2.1, 1.5 |
| Closed loop, which saturates the five cores: node µs a block | 88, 98, 59 | 74, 84, 62 |
| Its thousands of blocks/s | 37, 31, 55 | 44, 38, 53 |
| Its generator's µs a block | 21, 23, 14 | 19, 21, 16 |

In a run whose nodes took 150 µs a block, the WAN emulation and the controllers took 14 each. Neither is in these figures.

## Not tried
- **Kernel TLS.** The test kernel lacks it. It would remove the copies and use the processor's wider AES instructions.
- **A codec without protobuf** for log batches and their replies. The whole library has about 2% of the profile, and a second encoder could omit a new field. It was [built later](peer-messages.md).
- **Fewer packets.** A block took about 1.7 packets of NBD, counting both directions and acknowledgements. A request and its reply were about one packet each, at an MTU of 65,535.

## Against 91abe14 on a quiet machine
Three alternating runs of 91abe14 and b4f2a6f3 on an otherwise idle virtual machine with 32 AMD EPYC cores. Six nodes with 6 GiB each on tmpfs, nearly empty, without TLS; round trips of 40, 60 and 80 ms. `epochvol bench --volumes 4000 --warmup 0s --duration 10s`, from idle. No request failed.

| | 91abe14 | b4f2a6f3 | With `guaranteed_bandwidth` 17MB |
|---|---|---|---|
| Commit p99 at 100,000 blocks/s, ms | 4,555; 512; 508 | 365; 332; 381 | 31; 61; 29 |
| Server CPU a block at that rate, µs | 157; 115; 118 | 102; 102; 102 | 100; 104; 97 |
| Carried of 300,000 blocks/s, in thousands | 137; 205; 215 | 182; 183; 231 | Not run |
| Server CPU a block then, µs | 117; 80; 77 | 89; 79; 74 | Not run |

The targets of 5 ms, 90 µs, 300,000 blocks/s and 60 µs are all missed. The saturated rate shows no gain.
