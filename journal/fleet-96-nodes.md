# The burst on 96 nodes

This is the baseline of 0.5.0 (a2a23f95), which the work on the burst starts from. Each figure is one run on separate, shared machines, whose speeds differ by up to a factor of 2.

**Method.** 96 four-core storage machines, 36 clients, 4,000 volumes, TLS, stores 67% full, depth 32. There was no fio, and each hot volume's working set was 512 MiB. `check` found no violation in the run of the first table.

## Where the time goes in a burst of 900,000 blocks/s for 60 s

| Measure | Result |
|---|---|
| The work took | **63 s** for 54 million blocks |
| Least time for the hardware (calculated) | **23 s**, the highest of the next three rows |
| Network | 23 s: a block crosses an interface 6.05 times, and bare TCP moved 147,000 blocks/s in and out of the mean machine |
| CPU | 22 s: the [floor of 40 µs](cpu.md) plus the tunnel's lowest 104 µs, on 359 unstolen cores. At the node's real 96 µs, 30 s |
| Disk | 11 s: 25 KB a block at 1.25 GB/s, which was not measured again |
| Half / 90% / last machine done | 60 / 63 / **165 s** |
| Typical commit; slowest 1% | 41 ms; over 1,900 ms. Three bare TCP round trips: 15; 82 |
| CPU | Node 32%, tunnel and other 38%, stolen 6%, idle 24% (3% for the disk) |
| Network; disk | 108 MB/s out, 121 in; 52% busy |
| Writes wait for | Mirror 41%, loss window 20%, disk commit 10%, remote confirmation 8% |
| Why the last were last | The four hot volumes' owners (100 to 165 s); the last one's mirror had 19% steal. Next (82 s), a node with 17% steal that waited most for its collector |

A machine's time is its offered blocks divided by its carried rate.

| Offered blocks/s | Carried, %: all; hot; others | Blocks/s a node | Commit p50 / p99, ms | Bare TCP, ms |
|---|---|---|---|---|
| 300,000 | 100.8; 96; 101 | 3,200 | 9 / 83 | 8 / 50 |
| **900,000** | **95.5; 15; 99.7** | 9,200 | 41 / 1,900 | 15 / 82 |
| The same with `guaranteed_bandwidth` | 96.0; 16; 100 | 9,300 | 41 / 940 | 16 / 83 |
| The same with the defaults, at depth 512 | 98.8; 67; 100 | 9,500 | 41 / 660 | 16 / 86 |
| 1,200,000 | 91.7; 11; 96 | 11,800 | 120 / 5,300 | 24 / 125 |
| 1,800,000 | 71.7; 2; 76 | 13,900 | 400 / 12,600 | 27 / 162 |

## What follows

The machines mostly wait, and the CPU profile is flat: TLS 16%, engine loop 16%, other NBD and transport code 16%, socket calls 14%, collector 11%, reads 10%, index 6%, commits 4%. So the changes aim at what a commit waits for.

- Four hot volumes cause 4.2 of the 4.5 missing points. At depth 32 an action may take 6.3 ms, and it took about 41.
- The tunnel's cost follows packets more than bytes: about 70% of it on a saturated node (calculated).
- **Wrong guess:** 65 to 81 nodes. That sizing divided by the saturated rate, at which a quarter of the load is skipped. About 90 are needed (calculated).

## Samples of each volume

Percentiles of 36 generators cannot be merged, and a class's total hides which volumes fell behind. `bench --volume-samples` therefore gives each volume's nodes, bytes and latency buckets every 5 s, and `scripts/fleet report` adds them up by class and by node. The prototype printed them into the log, and read the placement with a separate sampler.

The report's "Sent" was that of the busiest interface, which on those machines was loopback. It now omits loopback, and adds packets.

## One machine after the first changes

`scripts/benchmark mix` on an otherwise idle 32-core virtual machine: six nodes, 4,000 volumes, tmpfs, stores 52% full, three alternating runs of 10 s. 91135aa2 has [flushes that the host answers](host-flushes.md), [overlapping commits](overlapping-commits.md) and [compression](compression.md), whose entries give each one's own gain. It has not run on the fleet.

| | 0.5.0 | 91135aa2 |
|---|---|---|
| Saturated: blocks/s | 191,000 to 197,000 | 212,000 to 223,000 |
| CPU, µs a block | 83 to 84 | 80 to 83 |
| Commit p50 / p99, ms | 65 to 66 / 95 to 103 | 45 to 47 / 94 to 102 |
| Steal, % | 1.9 to 5.5 | 0.2 to 1.8 |
| 100,000 blocks/s from idle: commit p50 / p99, ms | 2.2 to 2.6 / 330 to 334 | 1.9 to 2.1 / 334 to 346 |
| CPU, µs a block | 99 to 103 | **106 to 107** |
| Disk bytes a block | 17,600 to 17,900 | **20,600 to 20,900** |
| WAN bytes a block | 4,240 | 2,220 |

The higher steal of 0.5.0's runs explains part of the saturated gain: the two runs with equal steal differ by 8%. Below saturation a block costs 6% more CPU time and 17% more disk bytes. The p99 from idle is unchanged, since it waits for the budget.
