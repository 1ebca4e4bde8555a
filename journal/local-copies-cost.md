# The cost of a second local copy

`epochvol bench --local-copies 1` and `2` ran alternately, three times each, on fresh local clusters: six nodes of 4 GiB on
one shared disk of an otherwise idle 32-core EPYC machine, round trips of 40 to 80 ms, the servers of commit 0fbb01c.
The stores were new and the runs lasted 2 to 6 s, so the figures have little garbage collection and are no sustained rates.

| Load | Figure | One copy | Two copies |
|---|---|---|---|
| One volume, commits at depth 1 | Commit p50, ms | 0.48, 0.43, 0.42 | 0.46, 0.38, 0.43 |
| | Commit p99, ms | 1.26, 1.13, 1.11 | 1.25, 0.99, 1.07 |
| Mix, 1,000 volumes, 25,000 blocks/s | Commit p50, ms | 2.0, 2.1, 1.9 | 2.1, 2.0, 1.9 |
| | Commit p99, ms | 13.3, 13.4, 9.6 | 12.9, 22.7, 14.8 |
| | CPU for each block, µs | 185, 192, 181 | 186, 188, 183 |
| | Disk bytes for each block | 9,461, 9,589, 9,636 | 13,674, 13,715, 13,743 |
| Mix, closed loop | Thousand blocks/s | 183, 179, 177 | 138, 139, 139 |
| | Commit p99, ms | 37, 29, 30 | 66, 61, 68 |
| | CPU for each block, µs | 70, 66, 67 | 71, 69, 69 |
| | Disk bytes for each block | 8,760, 8,766, 8,779 | 13,117, 13,122, 13,126 |

The median latency, the CPU time and the WAN traffic (4,250 bytes a block) hardly change: the mirror receives every write in
both cases and answers from memory. Disk writes grow by half. On this shared disk, that costs 22% of the closed-loop rate.

## Sizing for 800 TiB of written data

These figures are calculated, not measured.

| | One copy | Two copies |
|---|---|---|
| Stored with the standby | 1,600 TiB | 2,400 TiB |
| `capacity` for that, at 70% of the usable 85% | 2,690 TiB | 4,030 TiB |
| `capacity` so that each region can hold all data after another is lost | 2,820 TiB | 2,820 TiB |
| Needed: the larger of the two | 2,820 TiB | 4,030 TiB |
| Disk writes at 300,000 blocks/s, before garbage collection | 2.6 GB/s | 3.9 GB/s |

For 43% more disk, a node's failure costs under 5 s instead of 31 s, and its volumes stay in their region.
