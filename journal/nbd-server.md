# The NBD server's socket I/O and backpressure

## Problem
CPU per request in the server is the product's main cost, and at depth 1 it is mostly system calls.
Throttling delays requests, so unanswered requests pile up by design, and must neither exhaust memory
nor delay other volumes.

## Reading
| Option | Verdict |
|---|---|
| `bufio` over `net.Conn` | Each wait begins with a read that fails with EAGAIN, and an idle connection keeps its buffer. Used by the client; a similar loop serves TLS |
| Stay inside one `RawConn.Read` callback, and treat a short read as drained | Chosen. One read for each arrival, into a pooled buffer |
| The same with `TCP_INQ` | Not built. It would reveal a FIN behind the data, but does not cover Unix sockets |

The chosen loop misses a close that shares its poller event with the last data. A read deadline restarts
it 500 ms after a read. The options were not timed against each other. The poller of
socket-io.md has since replaced that loop, and sees the close directly.

## Backpressure
One first-in first-out semaphore for each client would let four throttled connections of 64 MiB block
every other volume of that client, and on loopback every connection is the same client. So each
connection has a reserve that touches no shared state, and may grow in the shared pools only to an
eighth of what is free. Requests above 128 KiB can still wait behind stalled ones.

## Measurements
`BenchmarkWrite`: closed-loop 4 KiB writes to an export that does nothing, client and server in one
process over loopback, on a shared 32-core AMD EPYC virtual machine with a load average of 6 to 14.
Runs of 2 to 13 s, not alternated. These show the cost of the NBD layer, not the product's throughput.

| Connections x depth | GOMAXPROCS | Collector | Requests/s, each run |
|---|---|---|---|
| 32 x 32 | 8 | default | 308,000; 336,000; 389,000 |
| 32 x 32 | 8 | `GOGC=off GOMEMLIMIT=1GiB` | 933,000; 923,000; 937,000 |
| 4,000 x 1 | 8 | default | 114,000; 115,000; 128,000 |
| 4,000 x 1 | 16 | `GOGC=off GOMEMLIMIT=1GiB` | 211,000; 189,000 |

The server allocates each payload because the export retains it, so with a small heap the collector
limits the rate. An idle plaintext connection took 16 KB of heap and stack (`TestIdleConnectionMemory`,
under the race detector).
