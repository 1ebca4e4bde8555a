# Runs behind docs/performance.md

All are `scripts/benchmark` on an otherwise idle 32-core virtual machine whose host has other tenants, a new one for each section.
"Wait" is the time for which the virtual CPUs waited for the host's during the run. mirror.md has the mirror's runs.

## Baseline against final (182d72e, b5bd645), alternately
`RUN_SECONDS=5 scripts/benchmark disk mix`, both with the final generator. The final runs also measured 10,000, 100,000 and 150,000 blocks/s, so they reached the closed loop after more load.

| Run | Wait, s | Two-copy limit | Sync p99, ms | 4 KiB write and sync, ms | Reads/s |
|---|---|---|---|---|---|
| Baseline 1 | 106 | 270,449 | 0.77 | 0.16 | 133,432 |
| Final 1 | 39 | 279,576 | 0.66 | 0.14 | 139,155 |
| Baseline 2 | 15 | 239,152 | 0.75 | 0.15 | 143,296 |
| Final 2 | 6 | 232,008 | 0.81 | 0.15 | 140,465 |
| Baseline 3 | 6 | 224,629 | 0.88 | 0.14 | 149,424 |
| Final 3 | 26 | 260,091 | 0.76 | 0.13 | 150,943 |

The stores were 34% full. `scripts/plot-latency < journal/measurements.md > docs/latency.svg` plots the final runs.

```
mix-10000 blocks_s=10324 p50_ms=1.46 p99_ms=4.19 lag_s=0.09 blocks_core_s=3276 amplification=1.21
mix-25000 blocks_s=24370 p50_ms=1.9 p99_ms=5.7 lag_s=0.09 blocks_core_s=5416 amplification=1.18
mix-50000 blocks_s=51238 p50_ms=3.76 p99_ms=17.41 lag_s=0.1 blocks_core_s=8470 amplification=1.09
mix-100000 blocks_s=99507 p50_ms=5.98 p99_ms=14.91 lag_s=0.1 blocks_core_s=12015 amplification=1.23
mix-150000 blocks_s=130011 p50_ms=82.43 p99_ms=2556 lag_s=0.96 skipped=28317 blocks_core_s=13305 amplification=1.38
mix-saturated blocks_s=54097 p50_ms=107 p99_ms=1196 lag_s=0.83 blocks_core_s=10716 amplification=1.65

mix-10000 blocks_s=10409 p50_ms=1.23 p99_ms=3.17 lag_s=0.09 blocks_core_s=3695 amplification=1.26
mix-25000 blocks_s=24765 p50_ms=2.03 p99_ms=5.44 lag_s=0.09 blocks_core_s=5456 amplification=1.17
mix-50000 blocks_s=45768 p50_ms=139 p99_ms=971 lag_s=0.45 skipped=1986 blocks_core_s=10801 amplification=1.07
mix-100000 blocks_s=65548 p50_ms=737 p99_ms=5505 lag_s=2.57 skipped=82407 blocks_core_s=9281 amplification=1.48
mix-150000 blocks_s=139475 p50_ms=63.49 p99_ms=2507 lag_s=0.51 skipped=21150 blocks_core_s=14290 amplification=1.31
mix-saturated blocks_s=34686 p50_ms=179 p99_ms=1556 lag_s=1.51 blocks_core_s=9466 amplification=1.75

mix-10000 blocks_s=9482 p50_ms=1.3 p99_ms=3.55 lag_s=0.1 blocks_core_s=3293 amplification=1.24
mix-25000 blocks_s=25787 p50_ms=2.26 p99_ms=8 lag_s=0.09 blocks_core_s=5599 amplification=1.15
mix-50000 blocks_s=49572 p50_ms=5.44 p99_ms=21.38 lag_s=0.1 blocks_core_s=7795 amplification=1.08
mix-100000 blocks_s=99623 p50_ms=6.88 p99_ms=17.79 lag_s=0.1 blocks_core_s=11777 amplification=1.25
mix-150000 blocks_s=92041 p50_ms=188 p99_ms=4489 lag_s=1.71 skipped=89058 blocks_core_s=9575 amplification=1.39
mix-saturated blocks_s=139548 p50_ms=52.74 p99_ms=449 lag_s=0.6 blocks_core_s=12820 amplification=1.26
```

| Baseline | Blocks/s | p50, ms | p99, ms | Blocks/s per core | Amplification |
|---|---|---|---|---|---|
| 25,000 | 24,963, 24,671, 24,038 | 2.2, 2.0, 3.0 | 7.7, 9.2, 289 | 3,450, 3,298, 2,810 | 1.18, 1.22, 1.17 |
| 50,000 | 49,147, 49,733, 49,929 | 5.9, 4.2, 4.4 | 25, 16, 114 | 4,419, 4,542, 3,417 | 1.44, 1.55, 1.19 |
| Closed loop | 123,128, 81,573, 91,697 | 94, 114, 108 | 182, 375, 532 | 8,200, 7,789, 6,548 | 1.16, 1.13, 1.15 |

The other cases then ran once on that machine (wait 6 s and 33 s; limits 234,866 blocks/s and 155,262 reads/s), and docs/performance.md has their figures.
`full` failed with ENOSPC: its working set of 4,750 MiB averaged 77% of the capacity, and an owner refuses data at 80%. It is now 4,550 MiB.

## Sustained saturation, and 73% full (b5bd645)
One run each on another machine; wait 28 s and 5 s.

| Case | Blocks/s | p50 / p99, ms | Per core | Amplification | Lag, s |
|---|---|---|---|---|---|
| `mix`, first closed loop | 178,382 | 67 / 145 | 14,552 | 1.05 | 0.18 |
| Second | 40,203 | 173 / 1,130 | 9,764 | 1.73 | 1.0 |
| Third | 36,948 | 199 / 991 | 9,362 | 1.72 | 1.13 |
| Fourth | 51,076 | 177 / 1,065 | 9,842 | 1.71 | 1.71 |
| `full`, 10,000 offered | 10,800 | 1.5 / 4.2 | 3,142 | 3.67 | 0.09 |
| `full`, closed loop | 59,421 | 230 / 467 | 10,895 | 2.88 | 0.54 |

The guess that the host throttles sustained writes is not supported: directly afterwards fio held 150,000 to 278,000 two-copy blocks/s for 35 s. During the mix, another
process's 4 KiB synchronous writes took up to 72 ms, mostly over 10, so the device or the filesystem was congested while the stores wrote only 0.5 to 0.7 GB/s.
Garbage collection's reads and its handling of segment files are the untested suspects. The baseline was not run with this sequence, so a regression is likely and not proven.
The script's preconditioning, twice the live data, ends before this state begins: the first loop's amplification is 1.05.

## First pass (48b7268), 4 s each
The mix's stores were 17% full, and garbage collection had barely started (amplification 1.04 to 1.22), so the script's stores were halved afterwards.

| Case | Wait, s | Result |
|---|---|---|
| `disk`, `hot` | 29 | Limits 117,861 blocks/s and 77,911 reads/s. 764 MB/s, 62,591 writes/s, 110,576 reads/s, 390 MB/s sequential |
| `mix` | 429 | 10,000: 1.4 / 7.5 ms. 50,000: 28 / 135 ms. 100,000: only 48,235 carried. Closed loop: 146,540, 12,924 per core |
| `sync`, the mix at 5,000 blocks/s | 80 | p50 45, 65, 86 ms; p99 98, 124, 161 ms |
| `light` | 80 | p99 3.9 ms alone, 47 ms beside bulk, 78 ms across the kill of a standby node and its backfill |
| `stall`, `fio` | 73 | 0.11 s (standby), 0.10 s (mirror). 771 pairs/s; 116,534 writes/s, 24,045 per core |
| `admin`, 4,000 volumes | 0.5 | Create 603, list 244, delete 395 ms |
| `tools`, 2 GiB | 0.5 | nbdcopy in 3.5 s, out 0.9 s, verify 5.7 s, backfill 17.2 s; verify of 256,000 scattered blocks 9.6 s; trim 134 ms |
| `attach` | 73 | Direct / attach / TLS: write 878 / 247 / 265 MB/s, read 1,909 / 588 / 322 MB/s, depth 1 0.48 / 1.5 / 0.85 ms |

## Changes, each by itself
Three alternating runs of dedd7bf and cca3ec4, wait under 1 s.

| Change | Before | After |
|---|---|---|
| `attach` on the reactor, with the node's runtime settings: depth 1, ms (direct: 0.35 to 0.40) | 0.61, 0.59, 0.63 | 0.41, 0.51, 0.49 |
| The same: 1,000 writes/s at depth 128 (direct: 47 to 51) | 39.7, 43.4, 42.9 | 44.8, 44.1, 47.4 |
| The same: 1 MiB writes, MB/s (direct: 723 to 959) | 662, 694, 656 | 630, 603, 653 |
| The same: 1 MiB reads, MB/s (direct: 1,549 to 2,005) | 1,283, 1,249, 1,330 | 1,421, 1,302, 1,328 |
| Backfill inserts during the next request: 1 GiB, s | 9.2, 9.2, 9.2 | 7.6, 7.7, 7.7 |

Wrong guess: that `attach` cost a factor of 3 on large requests. That was the contended host. On large writes the reactor is about 5% worse.
In these runs `sync` gave flush p99 of 47.1, 67.6 and 87.6 ms, and 51, 88 and 111 ms for the mix; light volumes had 2.6 ms alone and 4.9 ms beside a backfill.

### Light volumes beside a throttled bulk load
| Version | Commit p99, ms | Throttled light writes in 10 s, on a loaded machine |
|---|---|---|
| A saturated link cuts everybody's credit to 100 ms | 78 | 64, 63 |
| A quarter of the credit reserved for groups that hold little (not kept) | | 61 |
| Only groups with a standing backlog get the reduced credit | 56 | 7 |
| They get it also when a tick finds the window open | 16.5 | 10 |

Wrong guess: that a pair of nodes with few stripes was starved. Logging each throttled write showed 22 MB/s on the pairs, and a credit of 2 MB that the bulk
writers held, so a light volume waited after each of its 1 MiB writes. The second column is one run of each. These changes have not been run on separate machines.

### Not changed: the window's start from idle
It doubles each round trip from 512 KiB, so a copy of 4 MiB takes 118 ms. Keeping the old rate while idle, or extrapolating from the first confirmation,
would save a few round trips. Either acknowledges writes on a rate that the link has not shown it still has, which the loss window depends on.

## Ceph's journal mirroring (92024ea), alternately
Ceph 16.2 from Debian: two sites of 4 BlueStore OSDs, pool size 1, 4 rbd-mirror daemons, a mean injected delay of 57 ms, and the jobs of `scripts/benchmark fio`
through fio's rbd engine, 10 s each. Its setup is not in this repository. Its daemons stayed up, idle, during epochvol's runs. Wait: 64 s.

| | Ceph | epochvol |
|---|---|---|
| Depth 1: pairs/s | 222, 211, 188 | 1,664, 1,677, 1,924 |
| Depth 1: p50 of write + flush, ms | 4.07, 4.27, 4.91 | 0.47, 0.46, 0.40 |
| 32 × 16: writes/s | 12,791, 14,443, 15,265 | 117,041, 117,841, 115,247 |
| 32 × 16: p99, ms | 64, 54, 52 | 13.2, 11.9, 12.7 |
| Writes/s per server core | 1,031, 1,121, 1,120; with the drain 639, 641, 646 | 21,595, 21,986, 21,128 |
| Seconds to drain; worst lag | 11.6, 14.2, 13.9 | 0.13, 0.13, 0.21 |

`memory` ran once on that machine.
