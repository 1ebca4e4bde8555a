# One machine, up to 91abe14

These were the published figures of 91abe14, which "this release" means here. Each load had a warm-up, which hid the start from idle. A **block** is 4 KiB, and a **commit** is a write and its flush. **Protected throughput** is the highest rate of the [database mix](../docs/reference/performance.md) at which commit p99 stays under 5 ms and lag under 5 s, with garbage collection running and every read verified.

`scripts/benchmark CASE...` runs each case on a temporary [local cluster](../docs/tutorial/first-failover.md). The machine is a 32-core AMD EPYC virtual machine, which six nodes, three controllers and the load generator share. "Disk" is its one ext4 disk, and "tmpfs" stands in for a fast disk on each node. Round trips between regions are 40, 60 and 80 ms. A range covers three runs of a few seconds, so no figure here is a sustained rate. The figures describe commit a044907, unless they name another. Commit d70e919 keeps two copies of a volume instead of three.

## Targets

| | Target | Measured | Verdict |
|---|---|---|---|
| [Protected throughput](#latency-against-load) on the disk, blocks/s | 25,000 | 10,000; 25,000 in one run of three | **Missed** |
| The same on tmpfs | 100,000 | 50,000 | **Missed** |
| Node CPU for a block, at 100,000 blocks/s on tmpfs | 50 µs | 104 to 107 µs; d70e919 83 to 93 | **Missed** |
| Idle cluster with 4,000 attached volumes (`idle`, on a loaded machine) | 0.2 cores | 0.28 to 0.30; d70e919 0.44 to 0.47 | **Missed** |
| [Writes with 1 byte of index memory for each block](measurements-0.5.0.md#the-rate-of-one-store), against a cached index | 70% | 78 to 91% | Met |
| [Against Ceph](#compared-with-ceph): writes/s | 12 times | 5.9 times | **Missed** |
| Against Ceph: writes/s for each core | 30 times | 17 times | **Missed** |
| Against Ceph: commit latency at depth 1 | 1/12 | 1/8.5 | **Missed** |
| [One volume's writes and random reads](#one-volume) | As fast as d70e919 | Slower | **Missed** |
| [A light volume's commit p99 beside bulk load](#fair-shares) | 5 ms | Above it in every run | **Missed** |
| [Outage after a node's loss](#node-faults), median / worst | 5 / 6 s | Within both | Met |
| [A slow node's volumes are moved](#on-separate-machines) | 15 s | Within it | Met |
| [Loss window after a fall of the bandwidth](load-budget.md#result-on-separate-machines) | Holds at 1/16 | Lag up to 5.2 s, on a node whose own share fell to 1/22 | **Missed** for unequal nodes |

[Fleet](fleet-two-copies.md) covers the targets for separate machines: throughput in bursts, lag, recovery from a region's loss, and the control plane.

## This release against a044907

`TMPDIR=/dev/shm RATES="50000 100000" scripts/benchmark mix`, three alternating runs of each commit on an otherwise idle machine.

| | a044907 | This release, at c1807e6 |
|---|---|---|
| Protected throughput, blocks/s | 50,000 | 50,000 |
| Commit p99 at 50,000 blocks/s | 3.6 to 3.9 ms | 4.2 to 4.7 ms |
| Commit p99 at 100,000 blocks/s | 5.5 to 6.0 ms | 6.7 to 6.8 ms |
| Node CPU for a block at 50,000 blocks/s | 137 to 149 µs | 152 to 158 µs |
| Node CPU for a block at 100,000 blocks/s | 103 to 113 µs | 111 to 112 µs |

On the disk, where each of those commits waited for a [second sync](bugs/missing-log-segment.md#the-mark-in-every-commit), which only a commit above 64 KiB [still needs](../docs/explanation/store.md#writes), commit p99 at 15,000 blocks/s is above 5 ms in every run. The median protected throughput falls to a third. These runs used `RATES="5000 15000 30000"`.

| | a044907 | This release, at c1807e6 |
|---|---|---|
| Protected throughput in each run, blocks/s | 5,000, 15,000, 15,000 | 5,000, 5,000, 5,000 |
| Commit p99 at 5,000 blocks/s | 3.1 to 3.9 ms | 4.2 to 4.7 ms |
| Commit p50 at 15,000 blocks/s | 1.3 to 1.5 ms | 2.1 ms |
| Commit p99 at 15,000 blocks/s | 4.3 to 5.1 ms | 5.5 to 6.2 ms |
| Commit p99 at 30,000 blocks/s | 5.4 to 6.4 ms | 7.1 to 8.1 ms |

In three more alternating runs on tmpfs, 4,000 volumes under `bench --rate 15000` lost a node, and then a region in a 3x burst. Every history passed `check`.

| Until the last volume was writable, by `incident list` | a044907 | This release, at c1807e6 |
|---|---|---|
| A node with 667 volumes | 4.0 to 4.2 s | 4.1 to 4.4 s |
| A region with 1,334 volumes | 10.9 to 11.1 s | 10.9 to 11.0 s |

## Latency against load

`RUN_SECONDS=4 WARMUP_SECONDS=6 RATES="25000 50000 100000" TMPDIR=/dev/shm scripts/benchmark mix` runs the mix on 4,000 volumes. These figures are from 39b7786, with stores that were 51% full and 12 bytes of index memory for each block. d70e919 ran alternately, and was 33% full. CPU steal was under 1%, and lag at most 0.11 s. No rates between the listed ones were measured.

| Stores | Blocks/s | Commit p50, ms | Commit p99, ms | d70e919's p99, ms |
|---|---|---|---|---|
| Disk | 10,000 | 1.1 to 1.3 | 3.9 to 4.99 | 3.6 to 3.9 |
| Disk | 25,000 | 1.4 to 1.5 | 4.4 to **5.7** | 4.8 to 5.6 |
| tmpfs | 25,000 | 0.7 to 0.9 | 2.8 to 4.0 | 4.6 to 5.2 |
| tmpfs | 50,000 | 0.9 to 1.1 | 3.3 to 4.96 | Not measured |
| tmpfs | 100,000 | 1.4 to 1.6 | **5.3 to 5.9** | 8.6 to 9.4 |
| tmpfs with TLS (`UP_FLAGS=--tls`) | 25,000 | 0.9 | 3.2 to 3.5 | Not measured |
| The same, one run | 100,000 | 2.2 | **9.6** | Not measured |
| tmpfs at real size (`realmix`) | 25,000 | 0.8 | 3.6 to 4.5 | Not measured |

"Real size" means stores that are 70% full, with 1 byte of index memory for each block. A block costs 4.2 to 4.3 KB between regions, and 16 to 19 KB of disk writes for all copies, or 22 to 27 KB at real size.

![Commit latency against load on tmpfs](latency.svg)

### What limits it

A node reports [the stages of its slowest writes](../docs/how-to/monitor.md#slow-requests). [The journal](protected-throughput.md) has them for every run.

| Miss | Cause |
|---|---|
| Commit p99 on the disk | At 25,000 blocks/s, the loss window's [budget](../docs/explanation/loss-window.md#admission) makes 0.4 to 0.8% of the writes wait for another region. Six stores also share one disk. |
| Commit p99 on tmpfs | No stage dominates. The slowest writes spend 1 to 2 ms each in the store's queue, in its commit, and in replication. |
| CPU for a block | A prototype without an index, leases or a third copy needs 42 to 45 µs. In a node, the engine takes a quarter of the time, and socket calls a fifth. |

## Compared with Ceph

`RUN_SECONDS=4 scripts/benchmark fio` writes random blocks to nearly empty stores on the disk, with `--local-copies 1`. Ceph 16.2 ran the same fio jobs alternately, with journal mirroring across 59 ms, four OSDs in each site and a pool size of 1. Its setup is not in this repository. These jobs verify no data.

| | epochvol | Ceph |
|---|---|---|
| 32 volumes at depth 16: writes/s | 98,000 to 102,000 | 17,000 to 17,600 |
| Their p99, ms | 52 to 56 | 44 to 45 |
| Writes/s for each server core | 21,700 to 22,900 | 1,270 to 1,310 |
| Depth 1: median write plus median flush, ms | 0.45 to 0.47 | 3.8 to 4.1 |

## One volume

`scripts/benchmark hot attach sync` runs these loads. The figures are from development versions of this release, on the disk. The final code was compared [only on a loaded machine](protected-throughput.md#one-volume-and-idle-cost).

| | This release | d70e919 |
|---|---|---|
| 4 KiB writes/s | 78,000 to 87,000 | 99,000 to 107,000 |
| 1 MiB writes across 80 ms, MB/s | 624 to 694 | 815 to 882 |
| Random reads/s | 83,000 to 96,000 | 102,000 to 120,000 |
| Sequential reads after random writes, MB/s | 538 to 551 | 457 to 509 |
| `attach`: 1 MiB writes, MB/s | 593 to 648 | 595 to 638 |
| `attach`: 1 MiB reads, MB/s | 1,224 to 1,277 | 1,160 to 1,287 |
| `attach`: 4 KiB writes/s | 28,000 to 35,000 | 34,000 to 43,000 |
| Synchronous flush across 40 ms, p99, ms | 43 to 51 | 44 to 51 |

## Node faults

`scripts/measure-node-faults DIRECTORY` runs clusters side by side, each with nine nodes on 4 cores. The stores are in memory, except in the case of the slow disk.
Each test measures its cluster's closed-loop rate for 4 s (19,000 to 27,000 blocks/s), and offers 70% of it as the database mix on 72 volumes, or on 24 if a region is failed.
pgbench runs through `attach` on the affected node. A range covers three runs, on a host that also ran other work. No write was lost, no read was wrong and no transaction failed.

| Owner | Outage, median / worst, s | The same with a region failed | Stall of volumes with their standby on that node, s | Stall of the other volumes, s |
|---|---|---|---|---|
| Target | 5 / 6; 7 / 8 for a hung disk | The same | 0.2 | 0.2 |
| Killed | 4.7 to 5.0 / 5.0 | 4.4 / 4.5 | **Missed:** 0.17 to 0.27 | **Missed:** 0.16 to 0.42 |
| Paused | 4.3 to 4.7 / 4.8 | 4.3 / 4.3 | **Missed:** 0.22 to 0.38 | **Missed:** 0.17 to 0.37 |
| Cut off | 4.3 to 4.6 / 4.6 | 4.3 / 4.4 | **Missed:** 0.28 to 0.54 | **Missed:** 0.16 to 0.34 |
| Hung disk | 5.6 to 6.1 / 6.1 | 5.5 / 5.6 | **Missed:** 0.12 to 0.33 | **Missed:** 0.15 to 0.31 |

A stall is that of the worst volume. Before the fault it was already 0.13 to 0.25 s. With a region failed, so with fewer processes and volumes, it was at most 0.09 s.

| Case | Target | Measured |
|---|---|---|
| A disk with 60 operations/s; 50 ms of delay; 10% of the CPU | Each volume's commit p99 within twice its earlier value after 15 s | The worst volume has 1.59; 1.65; 1.98 times its earlier value |
| A 3x burst of 20 s on all nodes | No storm of moves | 0 moves |
| Handover in a drain | A pause under 0.5 s | 0.18 to 0.32 s through `attach`. **Missed** by the load generator's worst volume: 0.35 to 0.58 s |

### On separate machines

Nine virtual machines carried the database mix on 106 volumes of one region, with TLS and round trips of 40 to 80 ms. Their processors' speeds can differ by a factor of two.
The higher rate is 70% of the closed-loop rate. With one node away, it saturates the machines' software network.

| Case | 14,600 blocks/s | 24,600 blocks/s and 0.1% packet loss |
|---|---|---|
| An owner is killed, paused, cut off or loses power: median / worst outage, s | 4.3 to 4.5 / 4.9, in 4 faults | 4.0 to 4.3 / 5.5, in 7 faults |
| Stall of the other volumes, mostly while the promoted ones catch up, s | **Missed:** 0.29 to 0.96 | **Missed:** several seconds where the network drops packets |
| A node with 50 ms of delay or 60 disk operations/s has lost its volumes after, s | 7 to 8 | 7 to 10 |
| The median volume's commit p99 after 15 s, against its earlier value | **Missed:** 2.9 to 3.7 times | **Missed:** 2.2 to 2.9 times |
| Planned handover: median / worst pause, s | 0.3 to 0.4 / **1.4** | 0.3 to 0.6 / **4.9** |

Power losses of an owner, of an owner and its mirror, and of all nine machines lost no write.

[journal/node-fault-stalls.md](node-fault-stalls.md) discusses the misses, and [journal/local-copies-cost.md](local-copies-cost.md) compares one and two local copies.

## Fair shares

`RUN_SECONDS=3 TMPDIR=/dev/shm scripts/benchmark fair light postgres` at 7952160, with 2 s for pgbench. In `fair` and `postgres`, each bulk volume reads or writes 1 MiB at depth 32 on the light volume's node. The host was busy during their first two runs.

| | Target | Measured |
|---|---|---|
| A light volume's commit p99 beside 1 writer and 1 reader | 5 ms | **Missed:** 15, 7.6 and 8.4 ms |
| The same beside 16 of each | 5 ms | **Missed:** 28, 11 and 8.5 ms |
| The same beside a saturated link | 10 ms | **Missed:** 16, 20 and 9.5 ms |
| The same beside a backfill | 10 ms | **Missed:** 3.6, 5.2 and 14 ms |
| Rate that pgbench keeps beside 1 writer and 1 reader | 70% | **Missed:** 24, 25 and 23% |
| The same beside 16 of each | 70% | **Missed:** 20, 16 and 20% |
| Rate that 16 bulk readers keep, of about 3,100 MB/s without fair shares | 80% | **Missed:** 58, 69 and 78% |
| Writes of two tenants with 1 and 16 volumes, in an earlier version | Equal | Within 1%, at 430 to 692 MB/s each |
| The same on one saturated link, in separate runs on a loaded machine | Equal | 90 and 88, 88 and 93, 89 and 90 MB/s |
| The same with the standbys on two nodes | Equal | **Missed:** 80 and 94, 54 and 110, 72 and 102 MB/s |

[journal/fair-shares.md](fair-shares.md) has the bulk rates and the causes.

## Packet loss

`RUN_SECONDS=5 UP_FLAGS=--no-mirror TMPDIR=/dev/shm scripts/benchmark loss`, at 0.1% loss. Every median commit takes at most 1.2 ms.

| Load | Round trip of 80 ms |
|---|---|
| Light volumes alone, commit p99 | 2.1 to 2.3 ms |
| Beside a bulk load on a link of 100 MB/s | 4.3, 34 and 40 ms |
| 20,000 blocks/s, commit p99 | 5.3, 8.0 and 29 ms |
| Bulk load on an unlimited link | 438 to 624 MB/s |

[journal/link-states.md](link-states.md) explains what limits these figures. They precede the present budget, with which [1 to 3.5% of the writes](load-budget.md#cost) waited for another region at this loss, 80 ms and about 11 MB/s for each node.

## Other interfaces

These figures describe d70e919: `scripts/benchmark admin tools`, one run, with the standby 40 ms away.

| Operation | Small | Large |
|---|---|---|
| Create / list / delete volumes | 1: 0.37 / 0.12 / 0.30 s | 4,000: 0.67 / 0.32 / 0.61 s |
| `nbdcopy` in / out | 4 MiB: 152 / 24 ms | 2 GiB: 2.9 / 0.8 s |
| Block status of 200 GiB | Empty: 17 ms | 256,000 scattered blocks: 0.37 s |
| Trim of those 200 GiB | | 87 ms |
| `volume verify` | 4 MiB: 0.18 s | 2 GiB: 2.4 s; the scattered blocks: 4.6 s |
| Backfill of an emptied node, with its restart | 4 MiB: 1.3 s | 2 GiB: 11.5 s, of which a `backfill_rate` of 256 MiB takes 8 |
