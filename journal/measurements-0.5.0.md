# Measurements up to 0.5.0

The manual of 0.5.0 had these figures. [Performance](../docs/reference/performance.md) keeps those that a user needs for a decision.

## The store at full size

[Performance](../docs/reference/performance.md) has the figures of whole nodes. This section shows how the store's costs grow with its size.

`go test ./test/fullsize -run '^$' -timeout 0 -benchtime 1x -bench FullSize -stored 1TiB` runs the real store on a filesystem that keeps one byte of each data block. Reads and writes of data are counted, but take no disk time. The run needs 8 minutes, 14 GB of memory and 11 GB in `TMPDIR`.

The store was 70% full, with 1 byte of index memory for each block and its index on tmpfs. It had 4 cores of a busy AMD EPYC virtual machine. Each size was run once. **The last column is calculated: no store of 50 TiB has been run.**

| Stored data | 100 GiB | 1 TiB | 50 TiB, calculated |
|---|---|---|---|
| Bytes written for a random 4 KiB overwrite | 8,910 | 9,280 | 9,300 |
| Bytes read for that overwrite | 7,000 | 7,280 | 7,300 |
| CPU time of that overwrite | 15 µs | 18 µs | 30 to 45 µs |
| Disk reads for a random read | 1.99 | 1.99 | 2 |
| Finding 100 MiB of changes | 0.14 s | 0.09 s | At most 25,600 leaf reads |
| Checksum of the whole index | 1.1 s | 11 s | 11 min |
| Start after a kill, mean of 15 | 0.056 s | 0.091 s | At most 4.6 s |
| Slowest of those starts | 0.12 s | 0.36 s | |

A start takes 1.6 times as long at 1 TiB as at 100 GiB, which misses the target of 1.5. At 50 TiB, the index takes 12.5 GiB of memory, and 113 to 190 GiB of disk plus its garbage.

## The rate of one store

`STORED_MIB=4096 STANDBY_TMPDIR=/dev/shm scripts/benchmark realsize` saturates 64 volumes through NBD, and verifies every read. The owner's store has the disk to itself. It holds 4 GiB and is 71 to 75% full, with garbage collection running. The table shows two runs of 5 s, during which other benchmarks used some of the 32 cores.

| Load | Blocks/s, whole index in memory | Blocks/s, 1 byte for each block | Bytes written, relative to the data |
|---|---|---|---|
| Uniform overwrites | 59,600 and 65,700 | 51,200 and 59,200 | 1.7 |
| Database mix | 77,100 and 77,000 | 60,300 and 69,800 | 1.6 |

On an otherwise idle machine, [three runs](index-lookups.md) of the mix reached 79,000 to 81,500 blocks/s with 1 byte for each block.

The journal has the store's [other benchmarks](store.md), and the detailed rules of [the index](buffered-tree.md) and of [garbage collection](garbage-collection.md).

## Repair

One volume with 1 GiB of randomly written blocks, no clients, default settings, three runs. The whole local cluster shared four AMD EPYC cores of a busy virtual machine, and one disk that read 591 MB/s at random.

| New copy | MB/s | Command |
|---|---|---|
| A mirror | 280 to 377 | `scripts/measure-rebuild BINARY --total-mib 1024 --role mirror` |
| A standby across 80 ms | 361 to 393 | `scripts/measure-rebuild BINARY --total-mib 1024` |

Beside 1,000 commits/s (`--commit-rate 1000`), with the new copy in memory (`--destination-directory /dev/shm`), the standby is rebuilt at 131 to 142 MB/s. The commit median rises by 23 to 50%.

## Clones

`volume create copy --from db` on a local cluster with one node in each region and the default round trips, without clients. The cluster shared four AMD EPYC cores of a busy virtual machine. The owner's store was on its disk, and the standby's on tmpfs. The table has three runs for each size, and one with a snapshot.

| Data in the source | Until served and protected | The same from a snapshot | Until both fills have ended |
|---|---|---|---|
| 100 MiB | 1.2 to 1.4 s | 0.8 s | 1.1 to 1.7 s |
| 2.5 GiB | 1.2 to 1.3 s | 0.9 s | 4.3 to 5.4 s |
| 6 GiB, with `backfill_rate: 1MB` | 1.2 to 1.3 s | 0.9 s | Not measured |

The [journal](clones.md) has the protocol and its reasons.

## Block devices

A device uses the same driver and proxy as `nbd-client` on a Unix socket, and is as fast. These are requests per second, in three alternating runs of 4 s.

| fio, direct I/O | `--device` | `nbd-client` |
|---|---|---|
| Random writes of 4 KiB, depth 1 | 134 to 205 | 109 to 227 |
| Random writes of 4 KiB, depth 32 | 1,037 to 1,453 | 1,146 to 1,298 |
| Random reads of 4 KiB, depth 32 | 1,763 to 3,130 | 1,673 to 2,187 |
| Sequential writes of 1 MiB, depth 4 | 18 to 24 | 15 to 20 |
| Sequential reads of 1 MiB, depth 4 | 39 to 61 | 35 to 49 |

`go test ./test/e2e -v -run TestKernelDeviceIsAsFastAsNBDClient -targets` measured these on full volumes of 64 MiB, in a closed loop. The guest ran Linux 6.1 on one emulated processor,
and shared three cores of a busy machine with a local cluster. Emulation sets the rates, so only compare the columns. Real hardware was not measured.

The locked program adds 15 MiB to the process, and each idle device about 0.15 MiB.

## Attachments

500 idle volumes with connected clients cost under 0.03 cores, and 67 MiB or, with TLS, 97 MiB (`scripts/benchmark host`).

One client takes over 4,000 volumes of a lost region, and writes to each, in 2.7 to 3.3 s. `go test ./test/e2e -run TestEveryVolumeIsTakenOverAfterRegionLoss -targets` measured that in three runs, on a local cluster on a busy 32-core machine.

| Volume | PostgreSQL answers after the region's loss |
|---|---|
| Asynchronous | 15.3 to 15.5 s |
| Synchronous | 17.6 to 18.8 s |

`scripts/postgres-takeover` measured these on a local cluster with TLS and round trips of 40 to 80 ms, on a
busy machine without the nbd driver, so with a loop device in its place. The event came after about 10.5 s, and PostgreSQL replayed at least 62 MB of log.

## Node failures during an outage

`go test ./test/e2e -run TestEachNodeFailsInTurnWhileRegionIsDown -targets` kills, cleanly restarts and then empties each of four remaining nodes. With 18 volumes and 300 blocks/s on four cores of one machine, a node's own volumes paused for at most 4.3 s, or 0.4 s in a clean restart, and the others for at most 0.2 s.

## Kubernetes

`scripts/test-kubernetes build_all measure_recovery` kills a region that has the pods and attached volumes of 1,333 StatefulSets. It takes the flags that the [manual](../docs/how-to/kubernetes.md) recommends in `CONTROLLER_MANAGER_FLAGS` and `SCHEDULER_FLAGS`.
The control plane, the controller and epochvol are real, and share three cores of a busy machine. The nodes have no kubelets, so add the start of a pod. Each row is one run, timed from the kill.

| Flags | First replacement bound | All bound | Every claim has its Event | The controller's memory |
|---|---|---|---|---|
| Recommended, on five cores | 20 s | 34 s | 40 s | 108 MiB |
| Kubernetes' defaults | 20 s | **185 s** | By then | 98 MiB |

`go test ./test/e2e -run TestCSI` runs csi-sanity. `scripts/test-kubernetes` runs PostgreSQL on the shipped manifests and RBAC, under two Kubernetes 1.34 kubelets.
It needs root on Debian 12, `scripts/install-dependencies`, `micromamba`, `mmdebstrap` and `socat`.
These are from two or three runs with a synchronous volume, in emulated guests on three to five shared cores. No acknowledged commit was lost, and the partitioned pod could not commit.

| Event | Result |
|---|---|
| A region is partitioned, and its pod keeps running | First commit elsewhere after 33 to 41 s |
| A region's node and storage are killed | First commit elsewhere after 39 to 47 s |
| Only a region's storage is killed | First commit elsewhere after 39 to 47 s |
| The same, and the pod has a second volume in a healthy region, with 20 MB to write at 400 KB/s | The pod runs elsewhere after 76 to 77 s, and that volume is complete |
| Only the pod's node is killed | First commit elsewhere after 66 to 77 s |
| A switchover, once the disruption budget allows the eviction | First commit in the new region after 28 to 40 s |
| The DaemonSets and `epochvol-recovery` get a new image (one run, beside a second cluster) | Commits pause for 48 s |
| Both pods of a node's driver are deleted during an unmount | Commits pause for 18 to 24 s |
| The upgrade from the manifests and driver of 77829a80 (one run, outside the script) | Commits pause for 22 s, and for 42 s on a node that is unmounting |
| `attachment serve` is killed | Commits pause for 4 to 10 s |

The script also writes, grows and remounts XFS and raw block volumes, each with and without LUKS, and checks a read-only mount and the group annotation.

Not run: external-resizer with its RBAC rules, the sidecars' published images (the test builds them from source), several replicas of `epochvol-controller`,
the loss of a member of the control plane, and a reboot of a node that has both systemd and a kubelet.

## 48 machines

| | |
|---|---|
| Storage | 48 virtual machines with 4 cores and 16 GiB, one node each |
| Others | 3 controllers and 24 clients on their own 4-core machines. The clients are at LAN distance from every region, like tenants that move with their volumes |
| Between regions | Round trips of 40, 60 and 80 ms, 0.1% packet loss each way, MTU 60,000 |
| Settings | Three copies, mutual TLS on every connection and `capacity` 12 GiB |
| Stores | 70% full, with 1 byte of index memory for each block |
| Load | The [database mix](../docs/reference/performance.md) on volumes of 200 GiB, each with at most 32 requests in flight. A tenth are synchronous, and four are 50 times as busy as the mean. fio writes 48 volumes through `attachment serve` |

The machines are shared, and their speeds differ by up to a factor of 2. Some have 30 to 70% of their time stolen for minutes. On some sets of machines the disks also stall for seconds, which lowers these figures.
All traffic passes through user-space tunnels, which take more than one of each node's four cores.


One run with the defaults offered 300,000 blocks/s for 80 s, and then 900,000 for 60 s.

| | Steady | Burst | Target |
|---|---|---|---|
| Carried | 100% | **74%** | 99% |
| Of the four busiest volumes' load | 98% | 2% | |
| Commit p50, ms | 18 | 510 | 1.5 times bare TCP, plus a sync |
| Commit p99 in the median second, ms | 115 | 9,400 | |
| The same three round trips on bare TCP, p50 / p99, ms | 9 / 92 | 18 / 210 | |
| A raw sync, p50 / p99, ms | 0.6 / 9 | 0.9 / 24 | |
| Worst lag, s | 1.0 | **1.5** | p99 under 1 s |
| Longest backlog of a volume, s | 7 | 62, and **67** in the next 10 s | None 10 s after the burst |
| CPU steal in a second, p50 / p99 | 3% / 59% | 7% / 62% | |

Latencies include the generator's backlog, and a generator skips actions once that backlog is full. In the burst the machines are out of CPU time: a block costs a node 103 µs, and the tunnels about as much. Over the whole run it costs 24 KB of disk writes and 4.6 KB of WAN. The largest node used 1.6 GiB.

Slower machines [shed load](../docs/how-to/node-failure.md#slow-nodes), which caused about 1,500 moves. The longest outage of a volume was 4.3 s.


A second run on the same machines carried 77% of its burst, and then had these faults, 30 to 35 s apart in that burst. Times are those of `incident list`. [The journal](fleet-recovery.md) has each step.

| Fault | Volumes | Median volume writable, s | Last, s | Target, s |
|---|---|---|---|---|
| A node is killed, and restarts after 15 s | 104 | 4.6 | 5.3 | 6 |
| Another node | 53 | 4.4 | 5.1 | 6 |
| A region is cut off and killed with the active controller | 1,328 | 11.2 | 12.1 | 15 |
| A further node is down for 20 s during the outage | 106 | **23.5** | **23.8** | 6 |

The failover lost 11,639 acknowledged writes, all from the last 1.5 s, and reported them. It ended fio's 16 attachments in that region, as a lossy failover must. The lag stayed below 1.6 s.

At this fill, two regions cannot hold three copies, so 68 volumes of the further node waited for its restart. The other 38 were committed to their mirrors within 5.8 s.

Under the steady load, the region was `active` 66 s after its return. The failback moved 95% of its volumes within the target of 60 s, and the last after **89 s**.

The journal has runs of earlier code: [with a guaranteed bandwidth](fleet-time.md), [for 30 minutes and with power losses](fleet-burst.md), and [with partitions, slow links and 40,000 volumes](fleet-two-copies.md).

## One machine

`scripts/benchmark CASE...` runs each case on a temporary [local cluster](../docs/tutorial/first-failover.md). Six nodes, three controllers and the load generator share an otherwise idle virtual machine with 32 AMD EPYC cores. Round trips between regions are 40, 60 and 80 ms. "Disk" is its one ext4 disk, and "tmpfs" stands in for a fast disk on each node. Settings are the defaults unless stated.

A range covers three runs of 3 to 10 s, so no figure is a sustained rate. A comparison alternates the programs on one machine. Machines of this type differ by up to a factor of two, so compare figures only within a table.

`RATES="50000 100000 300000" TMPDIR=/dev/shm scripts/benchmark mix` offers the [mix](../docs/reference/performance.md) to 4,000 volumes for 10 s from idle, and verifies every read. The stores are 52% full, with garbage collection running and 12 bytes of index memory for each block. Latency counts from the intended send time.

| Stores | Offered blocks/s | [`guaranteed_bandwidth`](../docs/how-to/size.md#guaranteed-bandwidth) | Commit p50, ms | Commit p99, ms | Writes that wait for another region | Server CPU for a block, µs |
|---|---|---|---|---|---|---|
| tmpfs | 50,000 | None | 1.5 | 5.9 to 24 | 0.8 to 1.2% | 130 to 131 |
| tmpfs | 100,000 | None | 1.9 to 2.4 | 299 to 358 | 4.1 to 4.9% | 94 to 106 |
| tmpfs | 100,000 | 17MB | 2.0 to 2.2 | 18 to 37 | 0% | 95 to 99 |
| Disk, two runs | 25,000 | None | 2.6 to 2.8 | 9.2 to 10.1 | 0.7% | 198 to 202 |
| Disk, two runs | 25,000 | 4MB | 2.4 to 2.5 | 7.9 to 30 | 0.01% | 179 to 192 |

A closed loop on tmpfs reaches 186,000 to 212,000 blocks/s, at 77 to 79 µs for a block. That figure and the rows at 100,000 are from [0.5.0](fleet-recovery.md#the-cost-on-one-machine), the one with a guarantee from [an earlier commit](fleet-time.md#one-machine) of it; the other figures of this section are from 77829a80. The lag stays under 0.7 s in every run.

Without a guarantee, the [budget](../docs/explanation/loss-window.md#admission) of an idle link starts small, so the first writes of a large load wait for another region.


`RUN_SECONDS=4 scripts/benchmark hot`, on the disk:

| | 77829a80 | 91abe14 |
|---|---|---|
| 4 KiB random writes/s | 51,000 to 56,000 | 50,000 to 54,000 |
| 4 KiB random reads/s | 110,000 to 125,000 | 74,000 to 99,000 |
| 1 MiB writes across 80 ms, MB/s | 723 to 837 | 675 to 807 |
| Sequential reads after random writes, MB/s | 454 to 577 | 468 to 524 |

`RUN_SECONDS=3 scripts/benchmark attach` runs fio on the disk:

| | Direct | Through `attach` | Through `attach`, with TLS |
|---|---|---|---|
| 1 MiB writes, MB/s | 735 to 825 | 752 to 828 | 517 to 579 |
| 1 MiB reads, MB/s | 1,830 to 2,200 | 1,580 to 1,770 | 833 to 925 |
| 4 KiB writes/s at depth 128 | 33,000 to 36,000 | 29,000 to 33,000 | 27,000 to 30,000 |
| Median 4 KiB write at depth 1, ms | 0.43 to 0.49 | 0.50 to 0.65 | 0.55 to 0.74 |

A synchronous commit (`scripts/benchmark sync`) waits for the nearer of the two remote copies. Its median is that round trip plus 4 to 11 ms.


`RUN_SECONDS=3 TMPDIR=/dev/shm scripts/benchmark fair light postgres`. Each bulk volume reads or writes 1 MiB at depth 32 on the light volume's node.

| | 77829a80 | 91abe14 |
|---|---|---|
| A light volume's commit p99 alone, ms | 1.7 to 1.8 | 1.8 to 2.5 |
| Beside 1 writer and 1 reader | 11 to 19 | 12 to 26 |
| Beside 16 of each | 5.5 to 7.1 | 8.0 to 61 |
| Beside a saturated link | 21 to 270 | 47 to 223 |
| Beside a backfill | 2.1 to 3.5 | 4.2 to 14 |
| The rate that pgbench keeps beside 1 writer and 1 reader | 40 to 41% | 22 to 25% |
| Beside 16 of each | 25 to 27% | 19 to 24% |
| The rate of that one writer, MB/s | 642 to 675 | 1,080 to 1,120 |

Two tenants with 1 and 16 writing volumes get rates within 1% of each other.


`scripts/benchmark admin tools`, on the disk, with the standby 40 ms away:

| Operation | Small | Large |
|---|---|---|
| Create volumes | 1: 0.2 to 0.5 s | 4,000: 0.7 to 0.9 s |
| List them | 0.1 to 0.3 s | 0.2 to 0.4 s |
| Delete them | 0.6 to 0.9 s | 0.9 to 1.5 s |
| `nbdcopy` in | 4 MiB: 0.2 s | 2 GiB: 4.1 to 4.5 s |
| `nbdcopy` out | 0.02 s | 0.9 to 1.1 s |
| `volume verify` | 0.3 to 0.6 s | 3.0 to 3.7 s |
| Backfill of an emptied node, with its restart | 1.4 to 2.1 s | 3.8 to 6.2 s |
| Block status of 200 GiB | Empty: 0.01 to 0.06 s | 256,000 scattered blocks: 0.4 to 0.5 s |
| `volume verify` of those blocks | | 5.6 to 8.3 s |
| Trim of those 200 GiB | | 0.2 to 0.3 s |
