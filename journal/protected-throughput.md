# Protected throughput at 39b7786

**Every target of this work is missed.** Protected throughput is 50,000 blocks/s on tmpfs and 10,000 on the disk: the highest measured rates that held in all three runs.
At 100,000 blocks/s on tmpfs, commit p99 fell from 9.3 ms at d70e919 to 5.4, and node CPU rose from 88 to 106 µs a block, with a third copy. On the disk, p99 is no better, and at 10,000 blocks/s it is worse.

## Method
An otherwise idle 32-core virtual machine ran the functions of `scripts/benchmark mix` and `realmix`, with the new generator for both versions. Each rate had 6 s of warm-up and lasted 4 s.
To save time, each cluster was prepared once, for at most about 75 s, and restarted for each turn. The new disk cluster and the real-size one may have ended their preparation at that limit; both were collecting garbage.
d70e919, the new version and the prototype alternated three times. The TLS and real-size runs were consecutive. No run had an error or a skipped action, and the worst lag was 0.11 s.

A first attempt gave nothing. Its machine had 44% steal, and all four preparations exceeded their timeouts. That cost the measurements under "Not measured".

## All runs of the mix
The stages are admission / commit queue / disk commit / replication. latency.svg is `scripts/plot-latency` of the rows "tmpfs".

| Cluster | Blocks/s | p50, ms | p99, ms | Server µs a block | Node µs | Disk B | WAN B | Collection, % of disk writes | Throttled, % | Slowest 1% of writes, ms | Fill, % | Index B a block | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| tmpfs, d70e919 | 25493 | 1.01 | 4.61 | 164 | 148 | 11773 | 4266 | 14.77 |  |  | 33.28 | 40.07 | 0.03 |
| tmpfs, d70e919 | 24729 | 1.06 | 5.18 | 175 | 156 | 12209 | 4256 | 17.62 |  |  | 33.19 | 40.29 | 0.04 |
| tmpfs, d70e919 | 24634 | 1.07 | 4.77 | 177 | 159 | 12084 | 4255 | 16.85 |  |  | 33.09 | 40.45 | 0.04 |
| tmpfs, d70e919 | 103120 | 2.08 | 8.57 | 88.43 | 82.72 | 11111 | 4239 | 16.57 |  |  | 33.47 | 40.75 | 0.08 |
| tmpfs, d70e919 | 99807 | 2.53 | 9.34 | 99.23 | 93.17 | 10961 | 4235 | 15.99 |  |  | 33.35 | 40.83 | 0.67 |
| tmpfs, d70e919 | 99955 | 2.38 | 9.41 | 95.15 | 88.35 | 10839 | 4243 | 14.82 |  |  | 33.3 | 40.83 | 0.46 |
| tmpfs | 25687 | 0.72 | 2.8 | 182 | 168 | 17640 | 4246 | 19.31 | 0.6 | 0.03 / 0.47 / 0.63 / 31.87 | 51.69 | 11.75 | 0.02 |
| tmpfs | 24716 | 0.87 | 4.01 | 214 | 198 | 17251 | 4217 | 16.83 | 0.43 | 0.03 / 0.68 / 0.81 / 26.64 | 51.26 | 11.95 | 0.09 |
| tmpfs | 26315 | 0.82 | 3.2 | 198 | 180 | 17016 | 4259 | 16.04 | 0.77 | 0.04 / 0.51 / 0.67 / 38.27 | 51.12 | 11.78 | 0.06 |
| tmpfs | 51097 | 0.87 | 3.3 | 144 | 135 | 18011 | 4244 | 21.76 | 0.07 | 0.06 / 1.21 / 0.85 / 3.96 | 51.56 | 12.18 | 0.04 |
| tmpfs | 50118 | 0.98 | 3.9 | 153 | 143 | 17031 | 4247 | 17.74 | 0.02 | 0.09 / 1.51 / 1.07 / 2.12 | 51.33 | 11.87 | 0.13 |
| tmpfs | 49918 | 1.08 | 4.96 | 158 | 148 | 16697 | 4247 | 16.28 | 0.07 | 0.09 / 1.55 / 1.21 / 3.18 | 51.26 | 11.72 | 0.74 |
| tmpfs | 101013 | 1.42 | 5.34 | 112 | 106 | 17086 | 4242 | 19.99 | 0 | 0.15 / 1.95 / 1.5 / 1.34 | 51.52 | 11.93 | 0.11 |
| tmpfs | 98541 | 1.37 | 5.44 | 110 | 104 | 16174 | 4245 | 15.33 | 0 | 0.11 / 2 / 1.26 / 0.94 | 51.47 | 11.63 | 0.05 |
| tmpfs | 101470 | 1.61 | 5.89 | 114 | 107 | 16082 | 4240 | 15.61 | 0 | 0.32 / 1.96 / 1.45 / 1.7 | 51.35 | 11.7 | 0.73 |
| Disk, d70e919 | 10210 | 0.95 | 3.55 | 282 | 248 | 12710 | 4259 | 16.11 |  |  | 33.22 | 37.14 | 0.01 |
| Disk, d70e919 | 10181 | 1.06 | 3.65 | 306 | 265 | 12594 | 4254 | 15.83 |  |  | 33.16 | 38.55 | 0.02 |
| Disk, d70e919 | 9913 | 1.14 | 3.94 | 327 | 286 | 12648 | 4270 | 15.97 |  |  | 33.16 | 38.75 | 0.03 |
| Disk, d70e919 | 24128 | 1.34 | 4.77 | 188 | 169 | 11637 | 4260 | 15.2 |  |  | 33.25 | 40.66 | 0.02 |
| Disk, d70e919 | 25233 | 1.41 | 5.12 | 186 | 169 | 11591 | 4256 | 16.07 |  |  | 33.22 | 40.73 | 0.02 |
| Disk, d70e919 | 25820 | 1.43 | 5.63 | 181 | 163 | 11701 | 4246 | 17.12 |  |  | 33.21 | 40.81 | 0.04 |
| Disk | 9355 | 1.13 | 3.92 | 301 | 259 | 18922 | 4272 | 22.75 | 0.16 | 0.09 / 0.63 / 1.41 / 10.69 | 51.62 | 11.63 | 0.02 |
| Disk | 10002 | 1.2 | 4.7 | 295 | 259 | 18465 | 4268 | 20.9 | 0.19 | 0.09 / 1.03 / 1.91 / 15.93 | 51.55 | 12.26 | 0.02 |
| Disk | 9796 | 1.26 | 4.99 | 313 | 278 | 18175 | 4271 | 19.08 | 0.22 | 0.04 / 1.02 / 1.82 / 11.29 | 51.39 | 12.38 | 0.01 |
| Disk | 25695 | 1.49 | 5.57 | 200 | 186 | 17531 | 4244 | 20.6 | 0.8 | 0.17 / 1.04 / 1.66 / 35.8 | 51.65 | 11.92 | 0.04 |
| Disk | 25270 | 1.47 | 5.73 | 201 | 190 | 18145 | 4322 | 22 | 0.57 | 0.09 / 1.43 / 1.85 / 28.63 | 51.48 | 12.36 | 0.09 |
| Disk | 23992 | 1.4 | 4.38 | 206 | 188 | 17563 | 4259 | 19.98 | 0.36 | 0.13 / 1.37 / 1.74 / 21.78 | 51.45 | 12.09 | 0.04 |
| tmpfs, TLS | 25366 | 0.87 | 3.52 | 209 | 194 | 18022 | 4251 | 20.83 | 0.4 | 0.07 / 0.54 / 0.74 / 25.46 | 51.58 | 11.77 | 0.02 |
| tmpfs, TLS | 25376 | 0.94 | 3.5 | 222 | 206 | 18820 | 4250 | 24.21 | 0.42 | 0.06 / 0.7 / 0.76 / 26.71 | 51.56 | 12.28 | 0.03 |
| tmpfs, TLS | 25047 | 0.9 | 3.22 | 216 | 202 | 18359 | 4244 | 22.29 | 0.46 | 0.07 / 0.46 / 0.73 / 40.19 | 51.46 | 12.34 | 0.03 |
| tmpfs, TLS | 100539 | 2.19 | 9.6 | 129 | 122 | 16751 | 4239 | 19.04 | 0 | 0.23 / 1.89 / 1.43 / 2.61 | 51.61 | 11.83 | 0.16 |
| tmpfs, real size | 26166 | 0.82 | 4.1 | 205 | 185 | 22326 | 4239 | 34.24 | 0.37 | 0.1 / 0.82 / 0.98 / 26.36 | 70.56 | 1.03 | 0.04 |
| tmpfs, real size | 23946 | 0.8 | 4.51 | 224 | 205 | 26929 | 4253 | 44.01 | 0.3 | 0.06 / 0.75 / 0.97 / 13.06 | 70.41 | 1.03 | 0.04 |
| tmpfs, real size | 25124 | 0.8 | 3.6 | 213 | 194 | 23964 | 4266 | 38 | 0.34 | 0.07 / 0.58 / 0.91 / 19.63 | 70.34 | 1.03 | 0.04 |

## The gap to the prototype
The prototype has no index, garbage collection, leases, skew or WAN delay, and its mirror keeps no copy. Its steal was at most 0.1%.

| | tmpfs, 100,000: prototype | New | Disk, 25,000: prototype | New |
|---|---|---|---|---|
| Mean group commit, ms | 0.089, 0.088, 0.097 | 0.32, 0.31, 0.36 | 0.30, 0.30, 0.31 | 0.74, 0.72, 0.70 |
| Mean round trip to the mirror, beside the commit | | 0.54, 0.52, 0.60 | | 0.42, 0.40, 0.38 |
| The flush that follows, p50 | | 0.22, 0.21, 0.25 | | 0.10, 0.10, 0.10 |
| Whole commit, p50 | 0.28, 0.27, 0.31 | 1.42, 1.37, 1.61 | 0.47, 0.46, 0.48 | 1.49, 1.47, 1.40 |
| Whole commit, p99 | 1.45, 1.37, 1.66 | 5.34, 5.44, 5.89 | 1.44, 1.60, 1.61 | 5.57, 5.73, 4.38 |
| Node µs a block; the prototype's includes kernel workers | 43, 42, 45 | 106, 104, 107 | 74, 67, 72 | 186, 190, 188 |

- On tmpfs, the mirror and the flush explain about 0.8 ms of the median. The other 0.6 ms, in the write's sockets and queues, was not timed. No stage dominates the tail.
- On the disk, a write waits for part of one group commit and for its own, and each takes 2.4 times the prototype's. The budget throttles 0.4 to 0.8% of the writes, which is much of the slowest 1%.
- These runs were not profiled. [commit-submission.md](commit-submission.md#cpu-time) has the last profile.

The gains of single changes are in [event-loop.md](event-loop.md), [buffer-pools.md](buffer-pools.md), [engine-steps.md](engine-steps.md), [wakeups.md](wakeups.md), [commit-submission.md](commit-submission.md) and [idle.md](idle.md). Each was measured against its predecessor.

## Ceph
Ceph was set up as in [measurements.md](measurements.md), with OSDs of 2,560 MiB and a mean delay of 59 ms. It alternated with `RUN_SECONDS=4 scripts/benchmark fio`, with 0.3% steal.

| | Ceph | epochvol, one local copy |
|---|---|---|
| Depth 1: pairs/s | 231, 240, 222 | 1,652, 1,757, 1,718 |
| Depth 1: p50 of write + flush, ms | 3.91, 3.78, 4.07 | 0.47, 0.45, 0.46 |
| 32 × 16: writes/s | 17,578, 17,000, 17,217 | 101,350, 98,466, 102,047 |
| 32 × 16: p99, ms | 44, 45, 44 | **54, 56, 52** |
| Writes/s for each server core | 1,308, 1,312, 1,271 | 22,163, 21,745, 22,929 |
| Seconds to drain; worst lag | 6.3, 6.2, 6.4 | 0.11, 0.07, 0.08 |

**All three ratios are worse than the previous release's.** Its runs lasted 10 s on another machine, where Ceph had 12,800 to 16,000 writes/s, and epochvol 119,000 to 136,000 at a p99 of 10 to 12 ms.
These runs start from idle, and the budget follows the last 4 s of load, so throttling is the likely cause of that p99. That was not verified, and d70e919 did not run beside them.

## One volume and idle cost
These alternated on another machine, at a load average of 100 to 160, with stores of 1,900 MiB for the loads. **The rates are too noisy to compare.** The quiet machine had time for only one run of d70e919.

| | d70e919 | New | d70e919, quiet |
|---|---|---|---|
| Idle cores, 10 s | 0.47, 0.44, 0.47 | 0.28, 0.30, 0.30 | |
| 1 MiB writes, MB/s | 454, 442, 343 | 658, 442, 142 | 1,037 |
| 4 KiB writes/s, thousands | 58, 45, 30 | 46, 27, 35 | 114 |
| Random reads/s, thousands | 85, 30, 65 | 81, 51, 82 | 114 |
| Sequential reads, MB/s | 435, 430, 419 | 519, 311, 325 | 468 |
| `attach`: 1 MiB writes, MB/s | 470, 443, 347 | 626, 284, 306 | 662 |
| `attach`: 1 MiB reads, MB/s | 1,016, 1,184, 814 | 1,577, 1,046, 1,128 | 1,355 |
| `attach`: depth 1, p50, ms | 0.94, 0.77, 1.24 | 0.55, 2.74, 0.91 | 0.41 |
| `attach`: writes/s at depth 128, thousands | 26, 29, 14 | 28, 17, 19 | 51 |
| Synchronous flush p99 across 40 ms | 49, 52, 59 | 52, 75, 59 | 44 |
| Across 60 ms | 72, 71, 83 | 71, 91, 77 | 64 |
| Across 80 ms | 90, 91, 101 | 91, 111, 98 | 83 |

## Not measured
- The baseline, 182d72e. measurements.md compares it with the previous release.
- The final code's `hot`, `attach`, `sync` and `idle` on a quiet machine.
- TLS and real size on the disk, and the highest rate that either holds on tmpfs.
- Rates between the listed ones, runs longer than 4 s, and the disk's own limit in the same run.
