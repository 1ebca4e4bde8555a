# The mirror: its tail in memory or on disk, and its cost

## Problem
Without a mirror, the loss of an owner's disk loses the writes that had not reached another region, although the region is intact. A second
node of the region must hold them before they are acknowledged. It can hold them in memory, or commit them to its store.

## Options
- **None**: `local up --no-mirror`.
- **In memory** (commit ac80f09). The mirror confirms on receipt, while the owner's own commit runs.
- **On disk** (commit d4cc684, reverted by the next). The mirror appends each record to one shared replica of its store and confirms after the
  commit. That replica is deleted every 64 MiB, and never indexed or read. A real version would add recovery, so these costs are a lower bound.

## Measurements
Three alternating runs of each on an otherwise idle 32-core virtual machine, six nodes on one disk, whose two-copy limit was 235,000 to 254,000
blocks/s. `epochvol bench --volumes 400` on new stores: `--depth 2` for 4 s, `--rate 30000` for 3 s, then one volume with `--workload commit --depth 1` for 1 s.
The host was contended during the second and third runs of the first two columns, and not during those of the last.

| | None | In memory | On disk |
|---|---|---|---|
| Saturated, 1,000 blocks/s | 189, 140, 149 | 182, 167, 155 | 133, 120, 128 |
| Saturated, CPU µs a block | 44, 56, 55 | 54, 56, 63 | 59, 65, 59 |
| Saturated, disk bytes a block | 8,800 to 8,880 | 8,810 to 8,850 | 13,310 to 13,380 |
| 30,000 blocks/s, commit p50, ms | 1.6, 2.2, 2.0 | 1.8, 1.9, 2.1 | 2.8, 3.5, 2.9 |
| 30,000 blocks/s, commit p99, ms | 3.7, 6.1, 4.8 | 4.2, 4.4, 5.1 | 6.2, 7.4, 5.9 |
| 30,000 blocks/s, CPU µs a block | 124, 137, 135 | 149, 149, 159 | 154, 163, 154 |
| Depth 1, commit p50, ms | 0.34, 0.44, 0.40 | 0.45, 0.48, 0.54 | 0.62, 0.78, 0.65 |

## Decision
In memory. It costs 10 to 18% of CPU at 30,000 blocks/s and about 0.1 ms at depth 1; its effect on throughput and on the tail is inside the noise.
On disk costs a further 24% of throughput, 50% of disk bytes and 1 ms of p50. On separate disks the latency would differ less, and the bytes would not.

The disk would protect against one more event: the owner's disk is lost and the mirror restarts, both within the lag, typically 0.1 s. A power loss of the
whole region is not that event, since the owner's disk has every acknowledged write.
