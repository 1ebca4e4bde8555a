# Rebuilding the quorum, and what the operational tests found

## Rebuilding a lost quorum
Each node stores the newest record of each of its groups, and an epoch serves only after a remote follower has adopted
it. So the nodes of any two regions know every epoch that has served. A backup of etcd was rejected: it is always older
than the nodes, and restoring it lowers epochs.

The first design took the newest record of each group, raised its version and next epoch by 1,000, and set the owner's
incarnation to 0 to force a lossless recovery. Reading it against the protocol showed these gaps:

| Gap | Fix |
|---|---|
| A follower took incarnation 0 for an earlier process of the owner, and would have skipped the lease wait. | 0 means unknown, and counts the latest grant. |
| A node that was partitioned during the rebuild returns as a running process that no record names, and only starting processes register. | The controller adopts a process of an older quorum generation. |
| A wiped node would restart at incarnation 1, which its peers refuse. | Dumps include what each node knows of its peers. A new quorum registers nobody until every node has answered or 3 s have passed. |
| The empty quorum answered `not_found` before its first poll, which ends every `attach`. | It answers `unavailable` during those 3 s. |
| "Every node of two regions answers" is met by empty disks. | While any node is silent, an empty store counts as silent too. `--force` overrides it. |
| The wait for the operator counted as every node's downtime. | Observation starts after the rebuild. |
| One node with a foreign store would have stopped a working cluster. | Only a quorum without groups asks for a rebuild. |

A record that only a stale node holds may be a deleted volume, or the last copy of a live one. Revisions cannot tell
them apart after a restart, so the rebuild keeps it unless its name was reused.

With 4,000 volumes on six nodes, the command took 0.65 s, and all were served in a new epoch at most 1.5 s later (one run,
local cluster, shared 32-core machine).

## Bugs that the end-to-end tests found
| Bug | Cause | Fix |
|---|---|---|
| With a full standby and a full witness, acknowledged writes stayed in one region: lag was 98 s and rising, and the writer hung. | A follower reported that it was full only once it refused records. By then the owner had given sequences to more, and those cannot fail. | Grants and confirmations carry the follower's free bytes below 97%. The owner delays a write whose space depends on unconfirmed ones, and refuses one that fits nowhere. |
| A full witness would never release its ranges (found by reading, after the first bug). | The command travels on its stream, which restarted only when it had space. | An inactive stream restarts regardless. |
| A record larger than a small store's overshoot was accepted (the same). | Nobody called `CanFit`. | Owner and follower call it. |
| `quorum rebuild` always failed. | The client probes with `GetStatus` before a long call, and took its refusal for a failure. | A refusal is an answer. |

The margin of 3% covers all of a follower's groups together, and the owner accounts for each group alone. Many groups
could therefore overrun a store so small that 3% is less than what is in flight to it. independent-check.md has the fix.

## Wrong guesses
- **A trim lets a full standby catch up.** It does not. The standby has a hole, so its old range stays pinned until a
  backfill closes the hole, and the backfill needs space. The witness keeps the window meanwhile, and becomes the standby
  after `rebuild_delay`; the full node then releases everything. The test now checks that, and the runbook states it.
- **A node survives bad clients under a cap of 1 GiB by default.** It ran out of memory, because its default
  `GOMEMLIMIT` is 1,792 MiB and `GOGC` is 400.
- **Three quarters of the cap is a safe `GOMEMLIMIT`.** With 768 MiB the node still crashed once, when it could not map
  a thread's stack. Eight further runs had at most 752 MiB resident but up to 1,059 MiB mapped, which is what the test's
  `RLIMIT_DATA` counts: 32 MiB buffers are allocated faster than they are collected. With 512 MiB, under the same cap and
  clients, eight runs mapped at most 896 MiB. The test also shrinks libc's thread stacks, which the static release lacks.
  The node now derives that limit from its cap (independent-check.md).

## A filesystem that fills before `capacity`
With a 48 MiB tmpfs under an owner of 1 GiB, the node exited with `no space left on device`. Its volume moved after
`node_timeout` in the same generation, and qemu-io, through `attach`, paused for about 30 s and had no error.

## The node's process at e91757d

- It logs JSON to standard error. On SIGTERM it [hands its volumes over](../docs/how-to/upgrade.md#restart-a-node), for up to 60 s. It then stops admitting writes, waits up to 2 s for its followers, and exits.
- `control_address` serves `/metrics`, `/healthz` (the event loop responds), `/readyz` (the node is [healthy](../docs/how-to/node-failure.md#slow-nodes), and a controller has registered it) and `/debug/pprof/`.
- It locks its data directory, and refuses one that belongs to another node or cluster.
- It replaces a store only if its index or metadata fails a checksum repeatedly, and keeps the old one for you to delete. The [runbook](../docs/how-to/node-failure.md#a-disk-fails) covers each kind of disk failure.
- It runs with `GOGC=200` and a `GOMEMLIMIT` of 1792 MiB plus 1.5 times its [index memory](../docs/how-to/size.md#memory), or 512 MiB below a lower memory cap, unless the environment sets them. The node deducts its clients' socket buffers from the default limit. Its caches and buffers shrink with that limit. It may open as many files as its hard limit allows.
- It needs a filesystem with `fallocate`; ext4, XFS and Btrfs were checked.
- It reads with Linux AIO, and takes at most 256 events of `fs.aio-max-nr`. If `io_setup` fails, for example at that limit, it logs a warning and uses a thread for each read.
- It commits with io_uring on Linux 5.12 or later. Where io_uring is not permitted, as in many containers, it logs that and uses a thread for each commit.
- It asks for BBR between regions. To permit that, load the `tcp_bbr` module, which the package does at boot, and add `bbr` to `net.ipv4.tcp_allowed_congestion_control`. Otherwise it logs a warning.
- Its connections between regions fail after 20 s without an acknowledgement. From Linux 6.15 on, it limits TCP's retransmission timeout to 1 s on those and on every connection that it opens. So do `attach`, `bench` and the Go client.
- It compresses traffic between regions while a link is saturated. `--compression always` also saves bytes below that, at a cost in CPU time.
