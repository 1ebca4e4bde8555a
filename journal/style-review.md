# Second review: a first run, the store, and the manual

[review.md](review.md) left out the store. This one covers it, and everything since: placement, the link budget, restored disks and the reactor's threads.

## Found by running it
The README's commands ran unchanged from a fresh clone. The demo took 36 s with its build. `qemu-io`, `qemu-img`, `nbdcopy` and `fio` worked, and so did the manual's TLS examples.
`scripts/postgres-failover sync` passed: 326 acknowledged commits, none missing, served in west after 10.7 s.

Of 32 variants of `cluster.yaml` (CRLF, a byte order mark and others), 15 loaded with the right result and 17 were invalid and refused. Typing mistakes found more than they did:

| Finding | Change |
|---|---|
| `backfill_rate: 256` would mean 256 bytes a second. `capacity: 200` loaded, although no store can be that small | A capacity below 2 MiB or a rate below 4 KiB is refused. Requiring a unit was rejected: scripts pass byte counts |
| A misspelt key or `region_timeout: 10` gave Go's type names, once for each node | One line that names the key, or the form of a duration |
| Every `local` command needed `--dir`, although `EPOCHVOL_CONFIG` was set | It defaults to that file's directory. `up` still needs it, since it creates files |
| A report said "0 writes (0 B) in the volume's group" for a volume without a group | "no write" |
| Errors listed regions as `[east west north]` | With commas |
| The manual's command for a simulation trace printed nothing unless the seed failed | It has `-v` |
| The manual named one step of a CA rotation that restarts the etcd members. Two do, and the quorum has no leader for about 2 s | Corrected |

## Found by reading
Imports follow the table of layers that `docs/explanation/architecture.md` had until e91757d. No function is unreachable, and the repeated runs of lines are mostly imports, constants and generated code.

| Finding | Change |
|---|---|
| Files with several jobs. The store's `apply.go` also polled, inserted and relocated; `digest.go` held block status, `summary.go` the bitmaps, and `cache.go` a part of the checkpoint. The engine's `commit.go` started maintenance, and the coordinator's `poll.go` registered nodes | Declarations moved to files that are named for their job |
| Nothing said where a write or a read goes in the store | Its package comment lists the files |
| The architecture page began a failover at the seal, and named no file on the node's side | It runs from the detection to the first reply |
| The blocks of a record were counted by two formulas | One |
| `WANSentBytes` was summed for every message and never read; the transport has the real counter | Removed |
| "Flush" meant both the NBD command and the engine's deferred work, "fetch" both a step of recovery and the store's disk reads, and "report" both a loss report and a node's status | The second meanings are renamed, except for "report" in comments |

The traces of 40 simulation seeds are identical before and after, apart from the lists of regions.

## Left as it is
| Finding | Reason |
|---|---|
| `vfs` has two users of AIO | One must not block and runs on the reactor; the other may, and keeps its work off it. They share the kernel interface |
| `replication.link` is a session, while the manual's link is the path between two nodes | `Session` is already the interface that it wraps, and `connection` is one stripe of it |
| `replication.Histogram`, although Prometheus has one | It is a plain value that the loop copies with the other metrics, and the engine imports no Prometheus |
| `Record.AppendVersions` repeats the layout | It splits two partial blocks into two versions, which the layout does not |
| `replication` imports `nbd`, and `coordinator` imports `nbd` and `store` | Only for the request type, the URI and the record kinds |
| Small `waitUntil` and `requireSuccess` functions in each test package | Their clocks and failure modes differ |

## Third review: f029e76 to 2290e7e
The README's commands ran unchanged again, and so did two node drains and a configuration with CRLF and a byte order mark. The demo took 29 s with its build.

| Finding | Change |
|---|---|
| `stream.go` also selected the followers that receive the log, and two packages had a `fork.go` with different jobs | `routing.go` and `fork_confirmation.go` |
| The list of an owner's streams and the comparison with `node_timeout` were each written five times | One function each |
| The simulation's scenario harness and its checks of messages were inside other files | A file each |
| `node drain` returns while the node's volumes are still on their way back to their region | The manual said so at first. The command now waits for those moves |
| A transport test counted six stripes when its backlog had arrived, and failed in 6 of 84 runs (3 of 84 at f029e76). A lost handshake packet costs 1 s, so the sixth opened 0.2 s later | It waits for the handshakes |

The traces of 100 simulation seeds are identical before and after the moves and renames.

Left as it is: the coordinator's `getFill` and `canStoreCopy` estimate a node's used bytes in two ways, and only the second counts unmeasured groups and incoming copies beside unassigned data.
One estimate would change the placement.
