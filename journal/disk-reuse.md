# Reusing a disk that returns

## Problem

The record dropped an absent mirror within a second, and replaced an absent standby after `node_timeout`. Another node began a full copy, and the returning node deleted its own. In the simulation, a 2-minute reboot failed for all three roles, with two and with three nodes a region.

## Decisions

**An absent mirror or old owner stays as a retired mirror.** The counted mirror holds only the tail until `rebuild_delay`. The returning node is a learner until it is complete. If no other node holds the tail, it is counted at once, because its tail protects writes before its copy is complete. The price is that the region has one full copy for up to 10 minutes.

**The witness takes an absent standby's tail,** as it did before. A second tail on another node of the standby's region would double the WAN traffic. An absent standby that stayed counted would block the mirror's promotion for 10 minutes, so it is retired after `node_timeout`, like one in a failed region. If the witness cannot take the tail, the rebuild starts at `node_timeout`.

**After `rebuild_delay`, both nodes catch up and the first to be complete stays.** The alternative was to compare estimates. The coordinator knows neither a retired replica's end nor how many distinct blocks follow it, and a wrong estimate costs a full copy. At equal rates, the wasted transfer is at most what the first one lacked. A witness cannot backfill, so for a rebuild in the third region an estimate decides: the old standby lacks the data that is outside its replacement's backfill.

**A former mirror waits for the failback** without a time limit, unless its node is drained or above the fill limit for mirror copies.

Only these options were built; the others were rejected by reasoning. The time of a mirror's absence is in the coordinator's memory, so a new leader or epoch starts `rebuild_delay` again.

## Measurement

One run each, on real processes: three nodes a region, default timeouts and emulated links, stores of 1 GiB on tmpfs. `epochvol bench` ran the database mix for 160 s at 400 blocks/s on 12 prefilled volumes, 384 MiB in all. One node was killed for 120 s. "Changed" is the distinct blocks of that node's volumes that the history shows as written in that time.

| Node | Version | Changed blocks | Copied blocks | Factor | Copied across the WAN |
|---|---|---|---|---|---|
| 4 owners and 4 mirrors | Before | 23,103 | 118,891 | 5.15 | 0 |
| | After | 17,886 | 17,782 | 0.99 | 0 |
| 4 standbys | Before | 13,340 | 40,578 | 3.04 | All |
| | After | 8,500 | 8,448 | 0.99 | All |

The node had complete copies again 3 s after its start, and every history passed `epochvol check`. "Before" already had full mirrors and their promotion; its factor grows with the stored data. The machine's 32 cores were shared, with a load average of about 100 during the later runs, which completed fewer writes.

## What went wrong

- A retired standby was replaced as a missing follower, which ignores whether the copy fits. It now waits for room, as a counted one does.
- The first test of the third region blocked only the owner's backfill. The rebuilt standby still received all 32 blocks, over its sessions with the returning node.
- With `rebuild_delay` near `node_timeout`, the move to the third region came before the rebuild in the standby's own region. It now yields whenever that region has room.

## A mirror's delay across leaders and epochs
The start of a mirror's absence was in the coordinator's memory. With a `rebuild_delay` of 40 s, an election or an owner's restart after
20 s delayed the rebuild to 57 and 61 s. Storing the start's wall-clock time was worse, 88 s, because the controllers' clocks differed.
The record now gets the elapsed time ten times in each delay, so an election costs at most a tenth of it.
