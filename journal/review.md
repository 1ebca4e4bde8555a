# Review of the first version

A first run from a fresh clone with only the README, then a reading of the write path, the failover path and the manual.
The review did not cover the store's code.

## Found by running it
| Finding | Change |
|---|---|
| `volume switchover` of a partitioned region reported success, although a failover with possible loss had moved the volume | A move fails if the generation has changed |
| `region failback` just after `local start` failed, since the region was still `failed` or `resyncing` | It allows 10 s for the region to become `active`. An unbounded wait was rejected: a script would hang on a region that is still down, or that needs hours |
| `volume verify` just after a restart failed, and named the volume twice | It allows 10 s for the standby |
| One demo run failed at listing lost writes: a report can be complete while its region is still `failed` | The list is refused only if the old owner is also unreachable |
| The README killed a region just after an asynchronous write, which may lose it | Its volume is synchronous |
| The demo printed 306 and 291 lost writes | The first includes writes in flight, and says so |

Still open: a move to a region that then fails stays blocked until that region returns, and is not redirected to the third.

Of 32 variants of `cluster.yaml`, 15 loaded with the right result. The other 17 were invalid names, values or YAML, and were refused. None was misread.

## Found by reading
- About 70 functions were a bare verb. They now have a noun, unless a standard interface or a wire format fixes the name.
- Commands registered themselves from `init`, so no file showed the command tree. `root.go` lists them.
- One cancellable sleep existed three times, and two methods had no caller.
- `eventloop` had no tests.
- The manual said that a fenced owner replies with `EPERM`. It closes the connection.

Left as they are: a small `requireSuccess` in several test packages, and the three `waitUntil` functions whose timeouts and errors differ.

## Assumptions
| Assumption | Source | Result |
|---|---|---|
| A renamed file is durable after its own `fsync` | fsync(2) | Wrong. `atomicfile` now syncs the directory |
| `io_setup` succeeds | io_setup(2): `EAGAIN` at `fs.aio-max-nr`, `ENOSYS` | Wrong. The error was cached, and failed every later read. Reads now take the blocking path |
| The layout of `struct iocb` | `linux/aio_abi.h` | Holds on little-endian machines |
| A short read drains an edge-triggered stream socket | epoll(7) | Holds; `EPOLLRDHUP` covers an end of file that arrives with the data |
| `CLOCK_BOOTTIME` includes a suspension | clock_gettime(2) | Holds |
| etcd evaluates all nested conditions before any change | `compareToPath` in etcd's `txn` package | Holds |
| A watch response never splits a revision | `eventBatch.add` in etcd's `mvcc` package | Holds |
| FUA is accepted on every command; the shape of structured read, error and block status replies | NBD's `doc/proto.md` | Holds. `NO_HOLE` reserves no space, which `docs/nbd.md` states |
