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
| FUA is accepted on every command; the shape of structured read, error and block status replies | NBD's `doc/proto.md` | Holds. `NO_HOLE` reserves no space, which `docs/reference/nbd.md` states |

# Review of the store, the link budget, rebalancing and the reactor

A reading of the whole store, and of every change to the other packages and to the tests since the first version.

## Defects
Each has a test that failed before its fix.

| Finding | Severity | Change |
|---|---|---|
| At 0.5 MB/s, the least bandwidth of the promise, a burst broke the loss window. Two groups took the whole budget, and ten later ones each added an equal share of it: up to 3 MiB, or 6 s. The earlier credit failed the same test, at 5.1 to 5.5 s. | High: a promise | The equal share is of the window, which has a smaller reserve |
| One corrupt block among the saved lost writes failed its page, and so hid every later write and failed the export | Medium | That write is listed with the kind `corrupt` |
| A corrupt last block of a volume whose size is no multiple of 4 KiB could not be overwritten | Low | A write through the volume's end needs nothing of that block |
| A repaired block still failed while its placeholder was in the tail cache | Low: until the horizon passed it | A repair drops the cached record |

Seed 34583, a second new store ID for an intact disk, was the system's fault. The failed write only caused the restart. A deposed coordinator
still had incarnation 1 in its cache, found incarnation 2 with an unknown ID, and replaced that ID. The rule that a later store keeps its ID fixes the seed by itself.

## Read without finding a defect
- **The store**: checkpoints, recovery, the reuse of segments, relocation, throttling and eviction. No test crashed it while its steps ran concurrently.
  `TestCrashDuringConcurrentCollection` now does, at 90% of the usable bytes. It passed 150 seeds, and 24 at 98%, and fails if relocated blocks are not synced.
- **Packed batches.** A stream's commands already preceded its fragments, and no stream restarts while a batch is filled.
- **Stalls.** A write that exceeds the budget is still sent, and its confirmation releases its reply.
- **The reactor's deferred job, spare threads and timers**; rebalancing, paced moves and leaving mirrors; the detection of restores.

One gap is left, from reading only. A coordinator commits an identity that another one gave, without its own wait for the node's peers.
That matters only if a deposed coordinator registers a restored disk in the 250 ms before the active one has polled those peers.

## Changed tests
| Change | Verdict |
|---|---|
| The simulation tolerates a lost block instead of replacing the disk | **Weaker in three ways, all restored.** It needed no injected bit flip. A block stayed excused after a good copy had returned. One such block excused the rest of its volume, on every replica. |
| `hasHiddenRestore` | As strict: one scenario sets it, and requires the note that it permits |
| The quorum rebuild checks only live groups | As strict: only a committed deletion marks a group |
| `TestCutOffLeaderStopsAnswering`; the filesystem contract; the store's accounting | Stricter |
| The bound on maintenance requests; the liveness checks; the full standby; the mutation patterns | The same conditions |
