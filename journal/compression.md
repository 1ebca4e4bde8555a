# Compression between regions

## Problem
A burst can exceed the link between two regions, and about half of a database's bytes are compressible. CPU time per block is the other main cost, so compression must not run where it buys nothing.

## Measurements
`go test ./internal/transport -run '^$' -bench Compress`, on a shared 32-core AMD EPYC virtual machine. Ranges cover three runs of 0.5 to 2 s.

| s2 on 128 KiB chunks, sender only | µs per 4 KiB | Size |
|---|---|---|
| Random bytes, with backoff | 0.02 to 0.03 | 100% |
| Blocks that are half zeros | 1.5 to 1.7 | 50% |
| Rows of text | 7.9 to 10.3 | 49% |

Whole sessions, with TLS, up to 32 stripes and `-cpu 8`. The CPU time, in µs per 4 KiB, covers both sides and, at 80 ms, the WAN emulation.

| Link and data | `off` | `auto` | `always` |
|---|---|---|---|
| 125 MB/s, 80 ms, saturated; half zeros | 124 to 126 MB/s | 245 to 250 MB/s | 248 to 251 MB/s |
| The same; random bytes | 126 to 127 MB/s | 124 to 127 MB/s | 124 to 128 MB/s |
| Unlimited, 80 ms, 131 MB/s offered; half zeros | 32 to 33 µs | 31 to 34 µs | 23 to 28 µs |
| Loopback, saturated; half zeros | 12.0 to 12.9 µs | 10.4 to 11.4 µs | 9.1 to 10.1 µs |

## Decision
`auto` is the default. It compresses for one second after a session had a backlog with all of its stripes open and none idle. Below the link's capacity it compresses nothing, and costs what `off` costs. A chunk that shrinks by less than an eighth is sent as it is, and its stripe then skips up to 32 chunks, which makes random data almost free.

The guess that `always` costs CPU time on any data was wrong: on zeros it saves more in encryption and copying than it takes. Text decides against it. Its 8 to 10 µs of compression exceed the 6 µs saved by sending half as much under TLS. `epochvol node --compression always` remains for links that are billed by the byte.

## Limits
- `auto` cannot tell a saturated link from a saturated receiver: it also compressed on saturated loopback.
- If replication's window, and not the sockets, holds the sender back, there is no backlog and `auto` does not compress.
