# Allocated and preallocated ranges got ENOSPC

**Found by** a comparison with the NBD specification, `doc/proto.md`.

**The rules.** A write to an extent without `NBD_STATE_HOLE` "MUST NOT fail with `NBD_ENOSPC` unless for reasons specified in the definition of another context".
After write-zeroes with `NO_HOLE`, the area "MUST be fully provisioned".

**Wrong guess.** The first rule seemed to break only under a snapshot. But a full store of 64 MiB refused the first overwrite both with and without one.
A database on a full node could not even rewrite its log.

## Overwrites

The log needs new space for every write, but an overwrite needs it only until a follower has confirmed it and the index has freed the older version.
The store compresses nothing, so both versions have the same size.

| Rule | Code | Without it |
|---|---|---|
| A write that a limit would refuse is looked up. An overwrite may use the space up to 100% and half of the store's overshoot. Growth leaves that overshoot alone | `space_admission.go` | The owner refuses |
| A follower near its limit looks the record up in its own index, since its pins and ranges can differ. It reports the space as `overwrite_bytes`, which 91abe14 leaves 0 | `received_effects.go` | The standby refuses, and the witness fills |
| An overwrite that finds no space waits 3 s before the first refusal | `space_admission.go` | The versions that other overwrites retain for a moment cause `ENOSPC` |
| New blocks go to the witness of a whole standby only if the whole group fits there | `whole_standby.go` | See below |
| If it does not fit, the standby stores a refused record in its reserve | `whole_standby.go` | One record that two owners admitted for the same space ends all overwrites |
| It gets that record again at once | `stream.go` | After the usual second, the witness's relay had opened a hole, which the full standby could not fill |
| One write may cross the limit of such a standby, as on an owner | `whole_standby.go` | New data fails although `status` calls no node full |
| An overwrite that the standby will take is acknowledged before its confirmation, if it fits in both followers' reserves | `space.go` | 27 writes/s at depth 1, instead of 1,900 |

The first three rules passed the simulation and failed on the simplest real cluster: one volume on equal nodes. Owner and standby filled together, and the last 1 MiB went to the witness.
The standby could then take no later record. Each overwrite was new data on the witness, which filled after one pass.

| Option for that | Result |
|---|---|
| Stay with the standby if at most 3% of growth remains | It fixed that cluster. With three volumes that filled three nodes at once, one still left its standby for a witness that could not hold it |
| **Stay unless the whole group fits in the witness** | Chosen. All three volumes kept their overwrites |
| Raise the standby's limit | Not built. It moves the problem to the new limit, and takes the space of the node's own volumes |
| Let the standby overwrite in place across its hole | Not built. It would have [no state of its own](full-standby-gives-up-its-state.md) for as long as it is full |

**Cost.** A group that does not fit in its witness gets `ENOSPC` for new blocks as soon as its standby is full. It used to continue until the witness was full too, and then lost every write.
Above a limit, each write costs a lookup on the owner and one on the standby, and a group does one at a time.

**Measured** with fio's NBD engine on three nodes of 512 MiB in `/dev/shm`, after three volumes had filled two of them. The round trips were 40 to 80 ms, and each run took 8 s.
All processes shared four cores with other tests, so the figures are lower bounds from one run. No overwrite failed.

| Random overwrites | For each volume |
|---|---|
| 4 KiB at depth 1 | 2,490 to 2,570 writes/s |
| 4 KiB at depth 32 | 3,970 to 4,230 writes/s |
| 1 MiB at depth 8 | 22 to 102 MiB/s |

**Tests.** `TestAllocatedRangesAreWritableOnFullNodes` uses real processes. `test/simulation/full_overwrites_test.go` has the scenarios.

## What no design removes

1. **A snapshot holds the block.** A volume of size S with a snapshot needs 2S once it is overwritten. To promise that, a node must reserve the volume's data again for each snapshot, and refuse
   the snapshot otherwise. Snapshots would no longer be thin. The only other source of space is to delete the snapshot, which loses data.
2. **No follower holds the block.** An acknowledged write must reach another region. A standby that is away cannot store it, and one that lacks space for the new blocks that it has missed cannot become whole again.
   The witness never had the older version. So the write adds a block somewhere, and only a third whole copy, reserved in advance and never evicted, would guarantee room.
3. **The node has less space than its data and the write.** Overwriting in place would destroy the older version before the newer one is durable and confirmed.

Two ways into the second case could be removed:

- A group that fits in its witness leaves a full standby, and other data then fills that witness. Refusing all such growth would end that, but would also refuse new data while a witness has ample room.
- A full standby misses only overwrites, as during a restart. It could catch up in place, but it [unpins](full-standby-gives-up-its-state.md) only if the result fits below its limit. That bug was [fixed later](full-standby-never-catches-up.md), as
  `TestFullStandbyCatchesUpOnMissedOverwrites` shows. A fix had to let the backfill and the live log of an unpinned standby use the space for overwrites. It also needed the owner's exact size under load,
  since a standby that unpins and then stalls has no state of its own.

| Reply in those cases | Why not |
|---|---|
| Report the data as a hole that is not zero | The specification makes the content of such an extent undefined, so a backup could skip it |
| `EIO` | It hides the cause, and QEMU by default pauses a guest only for `ENOSPC` |
| None until space is free | It would also hold the group's trims, which are the way out |
| Offer no `base:allocation` | Every sparse copy would cost the volume's size |

The reply stays `ENOSPC`, and the context `x-epochvol:copy-on-write` defines the three reasons, as the specification demands. That conforms in letter: no known client reads it.
Its answer is constant, because a snapshot or an outage can begin right after any reply.

## NO_HOLE

**Not fixed.** `TestPreallocatedRangeIsWritableOnFullNodes` is marked as expected to fail. Storing blocks of zeros would now conform, but QEMU sets the flag unless it may unmap,
so its zeroing would fill three copies and the WAN.

The design that would conform is a zeroed run with a flag, which counts toward the limits of the classes but takes no segment. A write to it is then an overwrite. It needs all of these:

| Part | Reason |
|---|---|
| A record kind, a flag in the index's runs and in scanned versions, and a count in each summary | Every replica must keep the reservation through merges, restarts and backfills |
| Its size in the tail, in the owner's pending bytes and in the estimates of copies | Those now count data. One request of 32 bytes can reserve 4 GiB, so a burst would overcommit a follower before its next report |
| An exact count when the run replaces data or another reservation | The index finds that only at a merge. Until then, `blkdiscard -z` would double a volume's size and cause evictions |
| A block status of zero without hole, also through proxies | The range must stay allocated |

It would also make `blkdiscard -z` fail on a volume that is larger than its node's free space.

### Prototypes

Both designs were prototyped, without persistence, and discarded. Two nodes of 512 MiB in each region were 59% full with owners and mirrors. `qemu-io` 7.2 then ran `write -z`, which sets the flag. Each row is one run, with round trips of 40 ms.

| Design | Zeroing 160 MiB, which fits without mirrors' copies | With FAST_ZERO | Zeroing a thin volume of 1 GiB |
|---|---|---|---|
| Today: a hole | 0.01 s, no eviction | Succeeds | Succeeds |
| Store blocks of zeros | 1.59 s, 3 of 8 copies evicted | Must be refused | `ENOSPC` after 3.8 s, and 8 more evictions |
| A reservation that counts as live data | 0.01 s, 4 of 8 copies evicted | Succeeds | 4 more evictions. Parallel requests took the nodes to 302%, since the prototype did not count them in flight |
| A reservation that only limits admission, and evicts once data arrives | 0.01 s, no eviction | Succeeds | `ENOSPC` at once, no eviction |

Stored zeros and the first reservation fail the requirement that QEMU's zeroing evicts no copy. The last design meets it, and keeps FAST_ZERO true, so a fix is possible. Its prototype kept one counter in memory, and did not yet let a write use the reserved space. A real one needs every part of the table above, and therefore new formats of the store and of the messages, which 77829a80 could not read. It would also refuse the zeroing of a thin volume, which succeeds today.

### A full attempt

The last design was then built in full, with store and cluster format 5. It passed its scenarios, random faults and a rolling upgrade from 77829a80. It is not part of the product, because of the cost and the cases below. Its code is commit 55865843, which was only compiled after its merge with the later fixes.

| Part | Without it |
|---|---|
| A provisioned range is a zeroed run with a flag. Each summary counts the blocks whose newest version has it | Restarts, merges, snapshots and backfills would each need their own code |
| Those blocks count toward each limit of growth, minus the copies that the node can evict. A write to them is an overwrite | Other data takes the space |
| A run that has not reached a leaf counts as pending, so it delays a write and refuses none | Zeroing over data counts twice until its merge |
| The owner looks the range up, and charges only holes and data that a snapshot holds | A repeated request fails on a full node |
| Each full copy holds the added bytes before the record gets a sequence. A remote one is not asked within the node's share of its reserve | Two owners provision the same space of one standby |
| Data and reservations of all copies stay below 96%. Beyond 97%, the node evicts a copy | See the first two wrong guesses |
| A remote copy's catch-up counts a filled reservation as freed | A full standby never catches up on writes to its own reservation |
| A node that only reservations fill may take over | A mirror's copies stop being evictable when their owner falls silent, which could make the node full just then |

**Wrong guesses.**

- The owner and the standby seemed to be enough, as in the prototype. Two volumes on two nodes of 218 MiB each provisioned 140 MiB. After a takeover, the volume that had not moved could write only 81 MiB of its range.
- Holding the space on the mirror too seemed to repair that. But a reservation that counts on an evictable copy loses that space when the copy takes over. A zeroing can therefore have only two of three properties: it evicts nothing, it succeeds wherever a write would, and it survives a takeover. The attempt gave up the second.
- A witness seemed to need no reservation. A synchronous volume's witness then refused writes to the range while the standby was down.
- The group's size, which is measured once a second, seemed recent enough. A volume that filled its standby within that second left it for a witness without room for the reservation.
- The prototype's table says that a thin volume gets `ENOSPC` at once. QEMU sends 32 MiB at a time, so the earlier requests succeed and keep their space.

#### Cost

Each figure is from real processes with round trips of 40 to 80 ms, on tmpfs and four cores of a machine with a load of about 60. Rows without a range are one run.

| Case | Before | After |
|---|---|---|
| Random 4 KiB overwrites at depth 32, without reservations, three alternating runs of 6 s | 23,500 to 29,600 writes/s, 69 to 81 µs of CPU time | 25,800 to 27,700 writes/s, 73 to 75 µs |
| Zeroings of 64 KiB with the flag, at depth 1 | 1,785 a second | 1,395 a second |
| `qemu-io write -z` of 7 GiB on nodes of 16 GiB | 0.12 s | 8.5 s. Another volume's slowest write took 6 ms in both runs |
| The prototypes' 160 MiB, with and without FAST_ZERO | 0.01 s | 0.65 s, no eviction |
| `qemu-io write -z 0 1G` on an empty node of 218 MiB | Succeeds. Another volume then writes all of 150 MiB | `ENOSPC` after 192 MiB, which stay reserved. **Another volume then gets `ENOSPC` after 10 MiB**, and `status` names the cause |

A leaf's reference in memory grows from 48 to 56 bytes. A zeroing can fail where a write would evict a copy and succeed.
Reservations can also stop new data after a takeover: with 70 MiB of data and 136 MiB reserved, a node of 218 MiB took every write to the range and none outside it.

**What remained.**

- A standby that was unreachable takes a reservation that it has no room for. To refuse it would leave the volume without a remote copy. Its node then refuses new data, and after a failover the range can get `ENOSPC` at 100%.
- A trim of part of a block releases that whole block, as it does for a block of zeros.
- The controller places a clone as if it inherited its source's reservations.
