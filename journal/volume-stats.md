# Statistics of one volume

## Problem
A node exported latency by tenant, and `status` ranked five volumes by their mean. Nobody could see one volume's p99, or whether a limit or the link between regions delayed it. A tenant saw nothing.

## Options
| Option | Verdict |
|---|---|
| Every volume's histograms in the controller's polls | Not built. Every poll would carry data that is rarely read. |
| A sliding window at the owner | Not built. It needs a rotation for each volume, and fixes the interval. |
| The owner waits for the interval and answers with rates | Not built. A caller could hold a controller's connections to a node for seconds. |
| **Totals at the owner; the client subtracts two samples** | Chosen. A call returns at once, and Prometheus reads the same counters. |

The totals replace the three counters of the rankings, which now subtract too. The buckets are those of the slowest writes: four for each doubling. That is 2.6 KB for each volume that has had a request or a sample. Prometheus gets one bucket for each doubling, which is still 63 series a volume, hence the separate path.

## Cost
`go test ./internal/replication -run '^$' -bench CompleteRequest`, on one AMD EPYC core of a busy machine, in alternating runs. It covers all accounting of a finished request, with one volume and thus a warm cache. With many volumes, the bucket can add one cache miss, which was not measured.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 14.3 ns | 17.0 ns | 20.4 ns |
| After | 18.3 ns | 22.0 ns | 23.8 ns |

A scrape of a node with one active and 2,000 idle volumes took 7 ms.

## Comparison with a client
fio sent 1,000 reads and 500 writes of 8 KiB a second to a local cluster on tmpfs, on three cores. One second of `volume stats` showed 998.6 and 499.3. Its write p50 and p99 were 0.26 and 1.71 ms. fio had 0.35 and 1.94 ms over 12 s, which include the socket.
