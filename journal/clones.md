# Clones read through to their source inside the store

## Problem

A copy of a volume took `nbdcopy` through a client, and then the standby's copy across the WAN: an estimated 21 minutes for a staging database. A clone should be writable and protected at once, and must outlive its source.

## Decision

A clone is a new group whose sequence 1 writes a snapshot of the source. Its volumes keep the source's IDs. Its first record has fork 1 and floor 1, and claims no remote copy: it is the record of a group whose standby has lost its disk. Every rule for that state applies unchanged, so a follower that has nothing is backfilled.

A node that holds the snapshot skips that backfill. `AttachBase` gives its replica the range (0, 1], and the store answers reads, scans, digests and block status from the source's tree for each block that the replica lacks. Replication and recovery see a complete replica. The fill is a scan of (0, 1] that the replica inserts into itself.

| Rule | Without it |
|---|---|
| The store keeps a tree that a base refers to, through a cut to 0 and the deletion of a volume or a replica. The sweep of a dropped prefix waits. | A follower loses a confirmed range without a lost disk. |
| A cut below a base's state empties the source's replica. Such a source does not unpin its ranges, so no fork needs that cut. | One tree would hold two histories with the same sequences. |
| A pin is a base only in the source's epoch of the clone's record, or a later one. | A lossless recovery can cut a pending marker, and log it again with the same sequence. |
| A pin is a base only if no node has supplied the replica with a later record than the last one known to list the snapshot (`copied_record_version`). | That node may have deleted the snapshot, and the pin then lacks blocks. |
| A copy that awaits a comparison is no base, and a group with a reference copy is no source. | The clone would inherit a difference without the mark. |
| A pending clone serves no client. It is complete once the remote prefix is whole and the owner has stored the record. | See below. |
| A pending clone has no failover with a loss. A blocked recovery deletes it. | A forced promotion serves an empty volume. |

The source's record has no reference to its clones. A deletion therefore waits only while a clone is [pending](bugs/clone-inherits-repairable-corrupt-block.md). The snapshot that a request takes of a live volume stays only while a clone is pending, so that a lagging standby can still attach it.

The scenarios for the two rules about epochs and records show that the node refuses the pin. Neither produces wrong data without its rule.

A clone of an unfilled clone gets the layers of both, so it does not wait for a fill.

## Options

Only the first was built. The others were rejected from the code, without a measurement.

- **Detach the source's tree in the store.** One place sees every removal. Garbage collection must then look up a block in two trees, and skips its fast path for those volumes.
- **Cut the source to the pin instead of emptying it.** A valid prefix is always a legal replica, and the store would not change. But a release, a reset, an eviction, a removal and a forced promotion each need their own exception, and the last two cannot keep the prefix.
- **Let scans and digests wait for the fill.** That is less code in the store. A node without room for the fill could then never supply the move that would relieve it.
- **Prepare the bases first, and commit the record afterwards.** A controller that fails in between leaves bases without a record, and no timeout for them is safe.
- **Share blocks for good.** A clone would take no space. The log names one group for each block, and garbage collection assumes one reference.

## Spreading

The balancer moves owners and standbys only for space, so a hundred small clones would stay on three nodes. Each clone therefore passes once through `SpreadStep`: the mirror, the owner, the former owner and the standby. A step for the full witness was removed: the owner fills its replacement, so 40 synchronous clones of 4 MiB sent 72 MiB across the WAN. A role leaves if its node has 4 more than its share. The owner only exchanges roles with the mirror, because a drain would drop and rebuild that copy in a region of two nodes. No node fills a clone before the last step.

In four runs of the simulation with 100 clones and 4 nodes in each region, each node ended with 20 to 29 owners, standbys and mirrors.

## Wrong guesses

The simulation found these in the first 7,000 seeds with clones.

- **A remote confirmation implies that the owner's disk has the sequence.** That holds for records, which the owner ships after its commit. A follower attaches a base by itself. With the owner's disk stalled, a clone was completed, and a power loss then caused a failover with a new generation. Completion now needs the owner's durable record.
- **A pending clone can fail over like any group.** If the owner had never received the record, the report blamed a restored disk. Nothing can be lost before the first client, so the clone is deleted instead.
- **A base arrives with the first record or in a tick.** A later record also attaches it, and that path sent no confirmation. An idle clone then stayed pending.

Tests on real processes found these.

- **A request can take its snapshot again if the first has disappeared.** A lossy failover removes a pending snapshot, and the second one lacked acknowledged writes. No controller remembers a request between attempts, so the client now lists the source first, and sends its IDs and generations. That also keeps a delayed attempt from following a reused name.
- **The owner's measurement tells placement the size of a clone.** It takes 2 s, and eight overlapping commands each counted the same free space. The first record now has the size, and a request reserves it while its transactions are in flight.
- **Only a snapshot makes an overwrite grow the store.** A base pins the source too. Its overwrites were admitted as free, and took the reserve of a full node. A fill also reserved the blocks that the clone had replaced, so a trim did not help it. After a refused estimate, it now counts the index.
- **The rules for an absent follower suit a pending clone.** They assume that the group serves meanwhile. A dead standby blocked a clone for `rebuild_delay`, and a witness behind a cut link until the link returned.
- **A move that has begun continues.** It was cancelled unless another destination remained, and a mirror's learner took the only one in a region of three nodes. The simulation's copies ended before the next plan, so only real processes left a hundred clones on two nodes. The balancer had the same bug.

At first a fill freed none of the source's replaced blocks before its end, so a source that was overwritten whole needed three times its size. It [now frees them](bugs/fill-waits-for-its-own-end.md) as its cursor advances.

## Measurements

[The manual](measurements-0.5.0.md#clones) has the times. They pass in the listing of the source, and in the polls and commits of the snapshot, the record and its completion, whatever the size. Before the command listed its source, it took 0.65 to 1.02 s; those runs were on another occasion. The fills of 2.5 GiB ran at about 570 MB/s on each of two nodes.

A fill slows the clone's client. fio ran 500 random 4 KiB reads and 500 writes a second for 3 s on a clone of 1 GiB, during its fill and after it, three times each. The whole cluster shared three cores and one disk, so both fills used that disk.

| Median and 99th percentile | During the fill | Afterwards |
|---|---|---|
| Read | 0.7 to 0.8 ms, 2.5 to 4.0 ms | 0.4 to 0.5 ms, 1.5 to 2.5 ms |
| Write | 3.2 to 5.1 ms, 7.2 to 16 ms | 0.9 to 1.1 ms, 3.2 to 4.6 ms |

Not measured, for lack of disk space: a source of more than 6 GiB, and a fill of more than 2.5 GiB.
