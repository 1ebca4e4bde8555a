# An owner that is restored after its region's crash

## Problem

A region is cut off, its owner acknowledges a write, and every process stops. The owner returns with its disk of 0.5 s earlier, before any failover. No running process has heard the later state, so the restart counted as lossless. The mirror had stored the owner's position, but only the itemization of a report read it.

`TestOwnerRestoredAfterRegionCrashIsReported` failed in all eight cases. Six lost the write silently. In two, a full mirror answered the seal in time and gave the write back, but nothing noticed the restore. On real processes, both kinds of mirror left generation 1 and no report.

## Options

| Option | Result |
|---|---|
| Compare the stored positions when the node registers | Built. The disk gets a new store ID. It works only if the mirror answers first. |
| Delay the registration until the mirror answers | Rejected by reasoning. If the owner is the first node of its region to return, the wait lets `region_timeout` pass, and causes a lossy failover of an intact disk. |
| Register, and delay each group's recovery until its mirror answers | Built. An owner below a stored position is not intact. The wait ends after `node_timeout`. |

The price: if owner and mirror stop together and only the owner returns, its volumes wait 30 s longer.

A registered store advances, so a second restart during the wait would hide the restore. The node therefore stores where its last four incarnations ended, beside the positions that it has heard.

A restarted mirror cannot prove that it has every write. So a recognized restore has a report and a new generation, even if the mirror gives everything back.

Mirrors now store the position from log batches too, at most every 20 ms, with their next delayed commit. The position after an owner's last write may arrive only with a lease request, up to 200 ms later. The cost of these commits on a node with only tail-only mirrors was not measured.

## What went wrong

With a tail-only mirror, the first version lost three writes instead of one. The recovery began as soon as the new store ID was committed, before the restored node could answer a seal, so its valid prefix was not used. It now waits for that node to serve.

Remote followers store no position. Their log's end is their evidence.

## The rule at e91757d

A restore is recognized if a remote follower, the mirror or a reporting client has seen a later state. The mirror saves the owner's position within about 60 ms while it receives writes, and 0.25 s after the last one, so that it survives a power loss of the region. A block-level snapshot that is newer than all that they saw cannot be told from a crash; see [restored disks](../docs/reference/guarantees.md#limits).
