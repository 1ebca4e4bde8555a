# Runs on one machine

The sections before the last lead up to the release d70e919. All are `scripts/benchmark` on an otherwise idle 32-core virtual machine whose host has other tenants, a new one for each section.
"Wait" is the time for which the virtual CPUs waited for the host's during the run. mirror.md has the mirror's runs.

## Baseline against 9f27230, alternately
`RUN_SECONDS=6 RATES="10000 25000 50000 75000 100000 sustained" scripts/benchmark sustained mix`, both with the later script and generator. The baseline ran `mix` alone.
The stores were 33% full. `scripts/plot-latency < journal/measurements.md` plots the lines that start with `mix`.
Wait: 35, 74 and 23 s, and for the baseline 37, 6 and 132 s.

```
disk-sustained two_copy_blocks_s=110146 write_p99_ms=4.05 sync_p99_ms=4.42
mix-10000 blocks_s=9868 p50_ms=1.54 p99_ms=4.45 lag_s=0.11 blocks_core_s=3033 amplification=1.44
mix-25000 blocks_s=24760 p50_ms=2.3 p99_ms=7.26 lag_s=0.09 blocks_core_s=5270 amplification=1.21
mix-50000 blocks_s=49431 p50_ms=3.39 p99_ms=11.07 lag_s=0.09 blocks_core_s=8254 amplification=1.17
mix-75000 blocks_s=77251 p50_ms=4.13 p99_ms=9.98 lag_s=0.1 blocks_core_s=11177 amplification=1.2
mix-100000 blocks_s=100939 p50_ms=6.11 p99_ms=15.87 lag_s=0.1 blocks_core_s=12569 amplification=1.27
mix-sustained blocks_s=79769 p50_ms=89.6 p99_ms=524 lag_s=0.89 blocks_core_s=12041 amplification=1.24

disk-sustained two_copy_blocks_s=107963 write_p99_ms=4.55 sync_p99_ms=4.29
mix-10000 blocks_s=10457 p50_ms=1.7 p99_ms=5.18 lag_s=0.09 blocks_core_s=3080 amplification=1.3
mix-25000 blocks_s=25290 p50_ms=2.59 p99_ms=7.71 lag_s=0.09 blocks_core_s=5076 amplification=1.19
mix-50000 blocks_s=51143 p50_ms=4.83 p99_ms=16.06 lag_s=0.1 blocks_core_s=7778 amplification=1.18
mix-75000 blocks_s=74398 p50_ms=5.18 p99_ms=22.78 lag_s=0.1 blocks_core_s=9952 amplification=1.3
mix-100000 blocks_s=100713 p50_ms=12.74 p99_ms=36.1 lag_s=0.12 blocks_core_s=11256 amplification=1.28
mix-sustained blocks_s=76101 p50_ms=94.21 p99_ms=541 lag_s=0.75 blocks_core_s=11035 amplification=1.24

disk-sustained two_copy_blocks_s=94781 write_p99_ms=5.08 sync_p99_ms=4.62
mix-10000 blocks_s=10015 p50_ms=1.43 p99_ms=4.19 lag_s=0.09 blocks_core_s=3190 amplification=1.42
mix-25000 blocks_s=25070 p50_ms=2.24 p99_ms=7.2 lag_s=0.09 blocks_core_s=5255 amplification=1.25
mix-50000 blocks_s=50499 p50_ms=3.55 p99_ms=10.56 lag_s=0.1 blocks_core_s=8140 amplification=1.17
mix-75000 blocks_s=76615 p50_ms=4.1 p99_ms=14.08 lag_s=0.1 blocks_core_s=11285 amplification=1.22
mix-100000 blocks_s=98601 p50_ms=5.95 p99_ms=15.94 lag_s=0.11 blocks_core_s=12296 amplification=1.27
mix-sustained blocks_s=73481 p50_ms=97.28 p99_ms=565 lag_s=0.84 blocks_core_s=11305 amplification=1.24
```

| Baseline (182d72e) | Blocks/s | p50, ms | p99, ms | Blocks/s per core | Amplification |
|---|---|---|---|---|---|
| 10,000 | 9,861, 10,049, 10,400 | 1.43, 1.48, 1.61 | 4.0, 6.2, 5.3 | 1,895, 1,937, 1,887 | 1.43, 1.75, 1.73 |
| 25,000 | 24,677, 24,275, 24,789 | 2.02, 2.04, 2.14 | 6.2, 11.3, 7.1 | 3,334, 3,315, 3,287 | 1.46, 1.62, 1.60 |
| 50,000 | 50,275, 50,493, 49,962 | 3.2, 3.1, 4.3 | 11.0, 14.5, 15.0 | 4,873, 5,050, 4,373 | 1.47, 1.54, 1.52 |
| 75,000 | 73,929, 75,327, 73,798 | 8.8, 7.7, 9.2 | 25.5, 22.8, 25.2 | 5,258, 5,488, 5,388 | 1.44, 1.45, 1.45 |
| 100,000 | 100,970, 99,822, 100,771 | 16.4, 13.9, 18.8 | 37.1, 31.6, 43.5 | 6,378, 6,382, 6,419 | 1.41, 1.42, 1.35 |
| Closed loop, 60 s; lag 2.98, 2.67, 2.38 s | 58,159, 61,299, 62,693 | 144, 124, 136 | 983, 963, 1,012 | 7,242, 7,622, 7,341 | 1.43, 1.42, 1.36 |

By the medians, sustained throughput is 1.24 times the baseline's, and blocks per core 1.54 times. Commit p50 at 25,000 is worse in all three runs; that was not profiled.
Wrong guess: that the baseline sustained 82,000 to 123,000 blocks/s. Those runs (below) lasted 5 s, before garbage collection's steady state.

## The other cases (7eab4a9)
One machine. Ceph ran as in the last section, alternately with `RUN_SECONDS=10 scripts/benchmark fio` and 10 s of idle time between them. Wait: 62 s.

| | Ceph | epochvol |
|---|---|---|
| Depth 1: pairs/s | 183, 220, 210 | 1,785, 1,967, 1,876 |
| Depth 1: p50 of write + flush, ms | 5.01, 4.14, 4.28 | 0.41, 0.39, 0.41 |
| 32 × 16: writes/s | 12,785, 16,021, 14,751 | 119,373, 123,339, 135,992 |
| 32 × 16: p99, ms | 64, 49, 56 | 11.6, 11.1, 9.6 |
| Writes/s per server core | 1,032, 1,195, 1,168; with the drain 629, 703, 683 | 22,473, 23,529, 26,624 |
| Seconds to drain; worst lag | 12.0, 13.7, 12.8 | 0.12, 0.13, 0.18 |

`RUN_SECONDS=6 scripts/benchmark sync light disk hot stall`, the first run without `stall`. Wait: 1, 1 and 3 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `sync`, write and flush: flush p99 at 40 / 60 / 80 ms | 44.3 / 64.3 / 84.0 | 44.0 / 63.7 / 84.0 | 45.1 / 65.3 / 85.0 |
| Its commit p99 | 45.8 / 66.1 / 86.0 | 46.1 / 65.5 / 85.5 | 47.9 / 68.1 / 87.0 |
| `sync`, the mix: flush p99 | 44.0 / 63.7 / 84.5 | 43.5 / 64.0 / 84.0 | 45.8 / 64.3 / 85.0 |
| Its commit p99 | 46.1 / 77.8 / 108 | 46.3 / 75.3 / 105 | 49.4 / 78.9 / 105 |
| `light`: p99 alone / beside bulk / beside a backfill, ms | 2.5 / 5.7 / 4.6 | 2.3 / 8.3 / 4.7 | 2.4 / 5.0 / 4.1 |
| The bulk load, MB/s before compression; its lag, s | 185; 0.53 | 183; 0.52 | 184; 0.52 |
| `disk`: two-copy limit over 3 s; sync p99, ms | 260,594; 0.74 | 211,855; 0.91 | 212,079; 0.92 |
| `disk`: reads/s | 155,282 | 118,273 | 158,184 |
| `hot`: large writes, MB/s; small writes/s | 1,022; 108,108 | 1,011; 105,628 | 889; 112,811 |
| `hot`: random reads/s; sequential reads, MB/s | 110,063; 448 | 111,278; 407 | 108,997; 485 |
| `stall`: standby / mirror, s | | 0.06 / 0.08 | 0.06 / 0.08 |

`admin tools attach` ran once (wait 0.5 s), and measurements-91abe14.md has their figures. `full memory` ran once (wait 10 s), with the stores 72% full.
Its closed loop wrote 193,000 two-copy blocks/s with its amplification, so this machine's disk sustained more than the previous section's.

```
full-10000 blocks_s=10008 p50_ms=1.34 p99_ms=3.86 lag_s=0.09 blocks_core_s=3337 amplification=3.48
full-25000 blocks_s=24143 p50_ms=2.11 p99_ms=6.62 lag_s=0.09 blocks_core_s=5241 amplification=3.05
full-sustained blocks_s=66874 p50_ms=184 p99_ms=408 lag_s=0.23 blocks_core_s=11037 amplification=2.89
memory-1GiB node_MiB=356
restart-1GiB ms=904
memory-30GiB node_MiB=1166
restart-30GiB ms=85.64
memory-idle connections=4000 KiB_per_volume=43.84
```

## Memory and restart (2db7385, d9448ee)
The restart of 86 ms above is invalid: the script killed `east-1`, and two runs of 2db7385 that printed the placement showed it to be the 30 GiB volume's mirror.
Since d9448ee the script kills the owner. Each commit ran on its own machine, with a wait under 1 s.

| | 2db7385 | d9448ee |
|---|---|---|
| Node memory with 1 GiB, MiB | 319, 361 | 368, 346, 329 |
| With 30 GiB | 1,143, 1,139 | 1,150, 1,149, 1,141 |
| Restart with 1 GiB, ms | 634, 632 | 890, 1,072, 972 |
| With 30 GiB | 83, 90 (the mirror) | 1,147, 1,057, 1,096 |
| KiB per idle volume | 44.0, 44.9 | 44.2, 44.7, 44.5 |

## Baseline against b5bd645, alternately
`RUN_SECONDS=5 scripts/benchmark disk mix`, both with the later generator. The limits are over 3 s. The runs of b5bd645 also measured 10,000, 100,000 and 150,000 blocks/s, so they reached the closed loop after more load.

| Run | Wait, s | Two-copy limit | Sync p99, ms | 4 KiB write and sync, ms | Reads/s |
|---|---|---|---|---|---|
| Baseline 1 | 106 | 270,449 | 0.77 | 0.16 | 133,432 |
| b5bd645, 1 | 39 | 279,576 | 0.66 | 0.14 | 139,155 |
| Baseline 2 | 15 | 239,152 | 0.75 | 0.15 | 143,296 |
| b5bd645, 2 | 6 | 232,008 | 0.81 | 0.15 | 140,465 |
| Baseline 3 | 6 | 224,629 | 0.88 | 0.14 | 149,424 |
| b5bd645, 3 | 26 | 260,091 | 0.76 | 0.13 | 150,943 |

The stores were 34% full.

```
b5bd645 mix-10000 blocks_s=10324 p50_ms=1.46 p99_ms=4.19 lag_s=0.09 blocks_core_s=3276 amplification=1.21
b5bd645 mix-25000 blocks_s=24370 p50_ms=1.9 p99_ms=5.7 lag_s=0.09 blocks_core_s=5416 amplification=1.18
b5bd645 mix-50000 blocks_s=51238 p50_ms=3.76 p99_ms=17.41 lag_s=0.1 blocks_core_s=8470 amplification=1.09
b5bd645 mix-100000 blocks_s=99507 p50_ms=5.98 p99_ms=14.91 lag_s=0.1 blocks_core_s=12015 amplification=1.23
b5bd645 mix-150000 blocks_s=130011 p50_ms=82.43 p99_ms=2556 lag_s=0.96 skipped=28317 blocks_core_s=13305 amplification=1.38
b5bd645 mix-saturated blocks_s=54097 p50_ms=107 p99_ms=1196 lag_s=0.83 blocks_core_s=10716 amplification=1.65

b5bd645 mix-10000 blocks_s=10409 p50_ms=1.23 p99_ms=3.17 lag_s=0.09 blocks_core_s=3695 amplification=1.26
b5bd645 mix-25000 blocks_s=24765 p50_ms=2.03 p99_ms=5.44 lag_s=0.09 blocks_core_s=5456 amplification=1.17
b5bd645 mix-50000 blocks_s=45768 p50_ms=139 p99_ms=971 lag_s=0.45 skipped=1986 blocks_core_s=10801 amplification=1.07
b5bd645 mix-100000 blocks_s=65548 p50_ms=737 p99_ms=5505 lag_s=2.57 skipped=82407 blocks_core_s=9281 amplification=1.48
b5bd645 mix-150000 blocks_s=139475 p50_ms=63.49 p99_ms=2507 lag_s=0.51 skipped=21150 blocks_core_s=14290 amplification=1.31
b5bd645 mix-saturated blocks_s=34686 p50_ms=179 p99_ms=1556 lag_s=1.51 blocks_core_s=9466 amplification=1.75

b5bd645 mix-10000 blocks_s=9482 p50_ms=1.3 p99_ms=3.55 lag_s=0.1 blocks_core_s=3293 amplification=1.24
b5bd645 mix-25000 blocks_s=25787 p50_ms=2.26 p99_ms=8 lag_s=0.09 blocks_core_s=5599 amplification=1.15
b5bd645 mix-50000 blocks_s=49572 p50_ms=5.44 p99_ms=21.38 lag_s=0.1 blocks_core_s=7795 amplification=1.08
b5bd645 mix-100000 blocks_s=99623 p50_ms=6.88 p99_ms=17.79 lag_s=0.1 blocks_core_s=11777 amplification=1.25
b5bd645 mix-150000 blocks_s=92041 p50_ms=188 p99_ms=4489 lag_s=1.71 skipped=89058 blocks_core_s=9575 amplification=1.39
b5bd645 mix-saturated blocks_s=139548 p50_ms=52.74 p99_ms=449 lag_s=0.6 blocks_core_s=12820 amplification=1.26
```

| Baseline | Blocks/s | p50, ms | p99, ms | Blocks/s per core | Amplification |
|---|---|---|---|---|---|
| 25,000 | 24,963, 24,671, 24,038 | 2.2, 2.0, 3.0 | 7.7, 9.2, 289 | 3,450, 3,298, 2,810 | 1.18, 1.22, 1.17 |
| 50,000 | 49,147, 49,733, 49,929 | 5.9, 4.2, 4.4 | 25, 16, 114 | 4,419, 4,542, 3,417 | 1.44, 1.55, 1.19 |
| Closed loop | 123,128, 81,573, 91,697 | 94, 114, 108 | 182, 375, 532 | 8,200, 7,789, 6,548 | 1.16, 1.13, 1.15 |

The other cases then ran once on that machine (wait 6 s and 33 s; limits 234,866 blocks/s and 155,262 reads/s). One volume took 103,000 writes/s and 1,032 MB/s,
and gave 117,000 random reads/s and 470 MB/s of sequential reads.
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

Wrong conclusion: that the host does not throttle sustained writes. It does (throughput.md), and the check was too short to rely on: directly afterwards fio held 150,000 to 278,000 two-copy blocks/s for 35 s. During the mix, another
process's 4 KiB synchronous writes took up to 72 ms, mostly over 10, so the device or the filesystem was congested while the stores wrote only 0.5 to 0.7 GB/s.
The collapse had a second cause, in garbage collection, which garbage-collection.md describes with its fix.
The script's preconditioning, then twice the live data, ended before this state began: the first loop's amplification is 1.05.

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

## After resent chunks, learners and the prefetch
`RUN_SECONDS=6 RATES="10000 75000 sustained" scripts/benchmark mix hot`, alternately on an idle machine.

| | f029e76 | 2290e7e |
|---|---|---|
| Closed loop, 60 s, blocks/s | 77,600, 79,400, 76,800 | 86,100, 90,500, 74,400 |
| Per core | 12,500, 12,300, 12,700 | 12,500, 12,800, 11,700 |
| Commit p50 / p99 at 10,000, ms | 1.4 / 4.4, 1.2 / 3.3, 1.9 / 11 | 1.5 / 5.5, 1.3 / 3.7, 1.5 / 3.9 |
| The same at 75,000 | 126 / 2,884, 3.9 / 11, 4.6 / 15 | 4.0 / 21, 3.7 / 13, 4.5 / 17 |
| One volume: MB/s | 1,002, 971, 1,055 | 956, 963, 911 |
| Writes/s | 112,600, 108,300, 113,600 | 108,200, 110,500, 101,600 |
| Random reads/s | 103,400, 114,800, 105,600 | 120,300, 112,500, 102,600 |
| Sequential reads, MB/s | 418, 459, 429 | 446, 444, 407 |

Only one volume's MB/s moved beyond the spread of the runs: it is 5% lower at the median. The receiver's extra copy is the likely cause.
The whole script took 9% longer and 21% more CPU time, outside its measurements. `bench` now inspects each volume that it reuses, which is the likely cause. Neither was profiled.

## After the changes for slow links
`RUN_SECONDS=6 RATES="75000 saturated" scripts/benchmark mix hot`, alternately on an idle machine.

| | 7329314 | b0249fa |
|---|---|---|
| Closed loop, 6 s, blocks/s | 118,800, 117,600, 115,300 | 117,900, 123,900, 117,900 |
| Per core | 12,900, 12,900, 12,200 | 13,900, 12,400, 14,100 |
| Commit p50 / p99 at 75,000, ms | 4.5 / 13, 4.7 / 11, 4.2 / 12 | 3.9 / 11, 4.2 / 11, 3.9 / 16 |
| One volume: MB/s | 966, 929, 1,003 | 941, 977, 1,025 |
| Writes/s | 117,900, 109,200, 110,800 | 109,400, 108,700, 118,800 |
| Random reads/s | 113,800, 112,900, 113,200 | 108,100, 111,400, 112,700 |
| Sequential reads, MB/s | 468, 431, 440 | 413, 460, 453 |

The ranges overlap, except for random reads, which are 2% lower at the median and were not changed. At e2688d6, `light` and `stall` had the same lags and stalls (0.05 to 0.07 s) as before; that run's other figures were not kept.

## After the overload state
`RUN_SECONDS=6 RATES="75000 saturated" scripts/benchmark mix hot light`, alternately on an idle machine. slow-links.md has `light`.

| | 72d0b91 | f12ef24 |
|---|---|---|
| Closed loop, 6 s, blocks/s | 93,900, 113,600, 121,400 | 90,300, 143,000, 66,100 |
| Per core | 12,600, 12,500, 13,300 | 12,000, 13,200, 11,500 |
| Commit p50 / p99 at 75,000, ms | 3.8 / 11, 4.3 / 17, 4.0 / 10 | 4.5 / 14, **268 / 3,162**, 4.1 / 11 |
| One volume: writes/s | 108,600, 109,300, 108,500 | 107,900, 99,500, 99,800 |

The slow run resembles one of f029e76 above, and the disk's slow phase is its likely cause. That was not verified. `hot` was repeated:

| | 72d0b91 | 10bc477 |
|---|---|---|
| MB/s | 1,001, 880, 932 | 962, 947, 986 |
| Writes/s | 101,800, 100,500, 106,300 | 108,100, 109,400, 110,800 |
| Random reads/s | 108,100, 89,100, 100,900 | 103,900, 107,800, 113,600 |
| Sequential reads, MB/s | 428, 374, 448 | 406, 447, 456 |

## After 91abe14
[docs/reference/performance.md](../docs/reference/performance.md) has the figures. Each row ran on its own machine.

| Cases | Commit | Against 91abe14 |
|---|---|---|
| `hot fio admin tools`, Ceph and nbdkit | 6e85801b | `hot` and `fio`, alternately |
| `fair light postgres attach sync` | 7e5974e6 | Alternately |
| `mix` without a guarantee | feefa026 | No: the script waits for a line that the old generator does not print. [cpu.md](cpu.md) has that comparison |
| `mix` with a guarantee | aa2f1c1a | No |

Each disk row lacks a run. One exceeded its time limit. In the other, the prefill got `ENOSPC`, probably because three killed runs had left their stores on the disk. That did not recur on an empty disk.

The mix was not run with TLS or at real size on one machine. The [fleet](fleet-burst.md) had both.
