# Limits that lose data: what could be removed

A review of the manual's inherent limits named four that seemed to have a fix or a smaller form. The evidence here is from the simulation. Rejected options were reasoned about, not built.

| Limit | Result |
|---|---|
| A synchronous flush relies on a lost disk | [Smaller](bugs/synchronous-volume-loses-second-copy.md): a full node no longer takes the default's second copy |
| A standby is promoted before its comparison | [Smaller](bugs/uncompared-standby-takes-over-silently.md): only without a compared copy, and never by itself under the old export name |
| A mirror's crash and a disk loss after a failover need `--force` | [Fixed](bugs/disk-loss-after-failover-needs-force.md#the-mirrors-crash) |
| A restore that a peer had seen goes unnoticed | [Smaller](bugs/last-heard-position-not-saved.md): the peer must fail within about 0.3 s too |

## A flush with one remote copy

A standby's node is down. In one history its disk is intact, and in the other it is destroyed. No running process can tell them apart, so a flush either succeeds in both, or waits in both.

| Option | Result |
|---|---|
| Hold flushes while the standby is down | Rejected. Each reboot would stop the volume, and no data is saved: if the home region is lost next, the blocks that were flushed earlier are gone too. Only a copy saves them |
| Start the witness's whole copy after `node_timeout` instead of `rebuild_delay` | Rejected. It shortens the exposure by 9.5 minutes, and copies every such volume at each slow reboot. The operator has declined that copy, or no node has room for it. `rebuild_delay` already makes that choice |
| Refuse `--remote-copies 1` for synchronous volumes | Rejected. It is released, and a new or changed volume still has one copy until the second is complete |
| **Never drop the second copy for space** | Chosen |

## A standby that no owner can be compared with

A standby that differs from its owner passes all of its own checksums, or a read would show the difference. Once the owner's region is gone, nothing reachable has the right blocks, so no design can serve them. The choice is to serve the standby or to wait.

| Option | Result |
|---|---|
| A digest of the whole volume in the log | Rejected. Keeping it current needs the overwritten block's checksum, which is an index read for each write. A periodic one needs a pinned state and a scan of the index. It would detect the difference sooner, and repair nothing |
| Wait after a region's loss too | Rejected. The volume would miss its recovery time until an operator promotes the same copy. The failover already has a report and a new export name |
| **Wait after a node's failure** | Chosen. That disk usually returns, and the export name would not have changed |
| **Prefer a compared copy** | Chosen. It existed for two remote copies, and missed the rebuilt standby |

## A restore

[Two histories](bugs/unrecognized-restore.md#what-nothing-can-recognize) show that no rule recognizes a snapshot whose later states no other node has heard. A node that has heard one and loses power before its next commit leaves the same disks, so the argument covers it too. The only remedy is to commit each heard position before the peer may acknowledge the write, which is a synchronous commit on a second node for each reply.

A node that shares no group with the restored one is not awaited beyond [a new controller's first poll](bugs/last-heard-position-not-saved.md#a-former-follower). If such a node has the only evidence and is unreachable then, the restore goes unnoticed.
