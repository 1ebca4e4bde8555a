# Pacing bulk loads

## Problem
A bulk writer keeps its node's only commit about 95% busy. A light volume's write then waits behind megabytes at every stage, whatever the fair order.

## The rule
While a light group has written in the last 300 ms, a commit takes about 1 MiB of bulk loads. They then pause for as long as that commit took, and at most 10 ms.

- A prototype used a fixed rate, which suits only one disk.
- Only a large write that follows another one of its group is paced, so the occasional large write of a database is not.
- The limit of 10 ms keeps the rate on an overloaded disk, where no commit is short.

## Result
A light volume commits 500 times a second beside 1 MiB writes at depth 32 on the same node. Links have 2 ms. The whole cluster and both generators shared four cores of a busy machine, so competition for cores dominates the tail. Runs of 4 s alternated.

| | Light p50, ms | Light p99, ms | Bulk, MB/s |
|---|---|---|---|
| tmpfs, unpaced | 5.8, 9.4, 10, 10, 8.6 | 19, 52, 32, 37, 25 | 499, 326, 281, 307, 368 |
| tmpfs, paced | 3.8, 2.3, 5.3, 2.7, 4.0 | 20, 8.6, 23, 12, 19 | 266, 398, 192, 334, 256 |
| Shared disk, unpaced, one run | 6.5 | 26 | 245 |
| Shared disk, paced, one run | 8.4 | 20 | 109 |

These runs do not show the target of 4 ms. `scripts/benchmark fair postgres` measures it on a machine with enough cores. Bulk reads are not paced.
