# The fleet with two copies

These were the published figures of d70e919, with two copies of a volume, stores that were 30% full and a cached index. Each is one run. [fleet.md](fleet.md) has all runs, the failed ones too.

## Machines and method

| | |
|---|---|
| Storage | 48 virtual machines with 4 AMD EPYC cores and 16 GiB (192 cores), one node each, `capacity` 7 GiB, `backfill_rate` 20 MiB |
| Others | 3 controllers and 24 load generators on their own 4-core machines. The generators are at LAN distance from every region, like tenants that move with their volumes. |
| Between regions | Round trips of 40, 60 and 80 ms, 0.1% packet loss each way, MTU 60,000, BBR. Eight connections carry 2.5 Gbit/s at 40 ms and 1.2 at 80 ms. |
| Inside a region | 0.9 to 2.8 Gbit/s for a pair of machines; CUBIC without slow start after idle |
| LAN round trip, 4 KiB | Idle: p50 1.9 to 3.1 ms, p99 3.5 to 6.2 ms. At 300,000 blocks/s: p50 3.3 ms, p99 60 ms. |
| Disk | Direct write and `fdatasync`: 140 µs for 4 KiB; 0.8 to 1.2 GB/s at 256 KiB |
| Security | Mutual TLS on every connection, NBD included |

The machines are shared. Their speeds differ by up to a factor of 2, and at any time a few have 20 to 60% of their time stolen. None was replaced for that.
All traffic passes through user-space tunnels, which take more than one of each node's four cores, and under overload drop about 4% of the bytes between regions. Expect lower latencies on a real network.

<!-- Not run by the tests: it needs a fleet of machines. -->
```sh
epochvol init --dir fleet --capacity 7GiB --nodes east=HOST,... --nodes west=HOST,... --nodes north=HOST,... \
    --controllers east=HOST --controllers west=HOST --controllers north=HOST
# On each of the 24 generators, with its own index range and seed. Only one has the nodes in its cluster.yaml, and reads their metrics.
epochvol bench --volumes 167 --first-index 1 --seed 1 --rate 12500 --working-set 2GiB --prefill --duration 30m \
    --keep --history run.history --json > run.json
epochvol check run.history            # after a fault, with --fault-time
```

The load is the [database mix](../docs/reference/performance.md) on 4,000 volumes of 200 GiB. Each generator skews its own volumes, so the 24 busiest have 0.4% of the rate each.
Latency percentiles are the median of the generators', with the worst generator's in brackets. A region is lost by cutting it off silently and then cutting its power.

## Throughput

| Nodes | Offered, blocks/s | Duration | Carried | Commit p50 / p99, ms | Lag p99 / maximum, s | CPU a block | Version |
|---|---|---|---|---|---|---|---|
| 12 (1,000 volumes) | 75,000 | 120 s | 75,400 | 22 / 126 (137) | 0.35 / 0.37 | 144 µs | 379a99b |
| | 225,000 | 15 s | 214,000 | 205 / 5,200 | 1.2 / 1.2 | 66 µs | 13f4bd5, with 4419b40's change |
| 24 (2,000 volumes) | 150,000 | 60 s | 150,800 | 26 / 181 (1,524) | 0.38 / 0.58 | 133 µs | The same |
| | 450,000 | 15 s | 397,000 | 210 / 5,700 | 1.9 / 1.9 | 71 µs | The same |
| 48 (4,000 volumes) | 300,000 | **30 min** | **301,600** | 16 / 158 (659) | 1.36 / 2.4 | 135 µs | 4044d62 |
| | 600,000 | 90 s | 588,000 | 78 / 3,600 (10,400) | 2.0 / 2.0 | 86 µs | The same |
| | Burst to 900,000 | 60 s | 808,000 | p99 about 6,700 | 1.6 / 1.7 | 74 µs | a09f35c |

The highest rate that holds is just under 600,000 blocks/s; no rate above 300,000 ran for more than 90 s. Above capacity, latencies include the generator's backlog.
The burst caused no error, and each generator carried 83 to 109% of the mean.

In the 30-minute run garbage collection copied 314 MB/s, and each block cost 10.0 KB of disk writes and 4.2 KB of WAN. The largest node used 636 MiB, and the longest stall was 8.1 s. Both latency targets are missed:

- **Commit p99 is 158 ms, against 5 ms plus the LAN.** The same three round trips on bare TCP, beside the same load, took 11 ms at p50 and 148 ms at p99.
- **Lag p99 is 1.36 s, against 1 s.** The median is 0.24 s. The lag exceeded 1 s in 40 seconds. In each, some machine had at least 30% of its time stolen, and in 32 at least 50%.
  In the 322 seconds without such a machine it stayed under 0.71 s.

## Loss of a region in a burst

The load is 300,000 blocks/s, and 900,000 in the burst. In the last column, the lost region had 15 machines.

| Seconds from the fault | Balanced fleet | Balanced fleet | All 4,000 volumes in the lost region | The same |
|---|---|---|---|---|
| Version | a09f35c | 4044d62 | 6f8222e | cb72c06 |
| The quorum's leader was lost too | Yes | No | Yes | Yes |
| Volumes promoted | 1,336 | 1,336 | 4,008 | 4,008 |
| Detected; sealed and committed | 10.4; 10.8 | 10.3; 10.8 | Not logged | 10.3; 11.1 |
| Outage of a volume, p50 / p99 | Not separated from the failback | 11.5 / 12.1 | 11.7 / 13.0 | 11.9 / 13.0 |
| **Last volume writable** (target: 15) | **13.6** (its outage) | **12.3** | **13.1** | **13.7** |
| Acknowledged writes lost; the oldest | 2,333; 0.7 s | 5,106; 0.7 s | 2,049; 0.4 s | 2,378; 0.7 s |
| Quorum, in the busiest second of the promotions | 1,370 transactions at 88 ms | 1,380 at 73 ms | 4,040 at 221 ms | 3,030 at 162 ms |
| Window restored: the witnesses receive the log | 1 to 2 | 1 | With each promotion | The same |
| Worst lag in the surviving regions | 2.5 | 2.3 | 1.4 | 1.9 |
| The burst ends; commit p99 is under 400 ms again | 31; about 55 | 29; about 45 | 21; about 40 | 18; still 860 ms at 45 |

Nothing was left to [fetch](../docs/explanation/architecture.md#recovery) after the seal: that step took at most 23 ms. Two regions carried 480,000 to 640,000 blocks/s of the burst.

![Throughput, writable volumes, commit p99 and lag through the loss and return of a region](failover-two-copies.svg)

`scripts/plot-failover --fault-time TIME --event 83=return --event 144=failback run-*.json` draws this from the generators' results. It shows the first column, and the worst generator's p99.

## Return and failback

The region of the first column returned after 83 s, at 300,000 blocks/s. It was `active` 56 s later, and its 1,336 volumes moved back in 45 s.

| | Before the burst | Two regions | Resynchronization | Failback | Afterwards |
|---|---|---|---|---|---|
| Commit p99 of the median second, ms | 440, with three slow machines | 276 | 216 | 136 | 110 |

The return lowered p99 from its value on two regions. Against the best value on three it was 1.96 times as high, where the target is at most 2.

## Partition

At 300,000 blocks/s on 48 nodes (a09f35c), the leader's region was cut off for 26 s with its clients attached, while its clocks were stepped by +4, -12, +15 and -7 s.
No promise broke, no request failed, and the last volume was writable elsewhere after 11.2 s. The old owners had acknowledged 31,326 writes in the 3 s until their leases ended; each was reported as lost.

## An ordinary WAN

Six nodes, 600 volumes, MTU 1,500 on every link (ac677ae): 15 s at 10,000 blocks/s, then 15 s at 30,000. Both rates were carried, and the window held.

| Loss | Commit p99 at 10,000 / 30,000 blocks/s | Lag p50 / maximum | CPU a block |
|---|---|---|---|
| 0.1% | 22 / 68 ms | 0.29 / 0.42 s | 205 µs |
| 1% | 21 / 103 ms | 0.35 / 0.57 s | 199 µs |

## Slow links

Two nodes a region, 300 volumes, and a queue that drops at each node's limit towards each region (6710286). More was offered than the links could carry, and one region was paused.

| Limit, loss | Event | Worst lag in the other regions, s |
|---|---|---|
| 40 Mbit/s, 1% | The region's loss and return | 2.3, 2.3, 2.7 |
| 8 Mbit/s, 1%: 0.5 MB/s for each pair | The same | 2.6, 2.7, 3.1, 3.2 |
| 240 Mbit/s, 0.1% | The last link falls to a third | 2.3, 3.1, 3.9 |
| | To a quarter | 2.8, 3.5, 4.7 |
| | To a sixth | **5.7, 7.4, 7.5** |
| 40 Mbit/s to the paused region, 8 between the others, 1% (a slightly earlier version) | The region's loss | **19, 23, 25** |

That commit had about four times the present [budget](../docs/explanation/loss-window.md#admission). The [guarantees](../docs/reference/guarantees.md#limits) give the present limits.

Without a fault, at 9 Mbit/s and 0.5% loss, the worst lag of 36 overloads of 46 s was 2.4 s at the median and 3.4 s at most, nearly always in the first 10 s (9356ffb).

## Power loss

At 5aa36eb: six 2-core nodes, 1,200 volumes at 10,000 blocks/s and 39 synchronous ones, on disks that drop unsynced writes. Power was cut for 2 s, in turn on one node,
on a whole region (owners and their mirrors together), and on all three regions. No acknowledged write was lost, and no volume failed over.
A region that was then cut off and powered off lost 1,147 asynchronous writes, the oldest 1.7 s before the fault, and reported each. The longest stall was 11.4 s.

## The control plane at 40,000 volumes

300 node processes, all volumes homed in one region, each with a connected client. The table was measured at earlier versions: its first two columns before 5aa36eb, on 15 machines of 8 cores,
and the third at a160b5b on the 48 machines.

| | 9 nodes, 4,000 volumes | 300 nodes, 4,000 | 300 nodes, 40,000 |
|---|---|---|---|
| Load, blocks/s | 20,000 | 4,000 | 10,000 |
| Quorum proposals/s | 9 | 290 | 285 |
| Quorum database | 3 MiB | 3 MiB | 19 MiB |
| Peer sessions of a node | 20 | 15 | 14 to 20 |
| Node memory in the first minute | | 50 MiB | 60 to 95 MiB |
| Active controller, with polling generators | 0.6 cores | 0.8 cores, 140 MiB | 1.5 cores, 345 MiB |

After the loss of that region (cb72c06; 294 processes; the leader survived), **the last of the 40,000 volumes was writable after 17.3 s** (target: 30 s). The loss was detected at 10.4 s and committed by 13.8 s,
with 28,000 transactions in the busiest second at a mean latency of 525 ms. 87 acknowledged writes were lost and reported.

In another run (1182158; 22 of the 24 generators), the region was `active` 35 s after its return, and the database stayed at 56 MiB with the reports. The failback moved about 120 volumes a second;
the run ended after 37,079. That is the [pace of planned moves](../docs/explanation/architecture.md#handovers) at a pause of about 1 s each. Commit p99 stayed at 13 to 17 ms meanwhile.
