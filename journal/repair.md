# Scheduling, sources and speed of backfills

## Problem

- A node copied 64 groups at once. When their home region was lost at 60% of a rebuild, 0 of 16 volumes recovered.
- Each group had one request in flight, and the node waited for a commit after each 512 KiB. Random data crossed 80 ms at 100 MB/s.
- Only the owner supplied a hole, so a standby's move within its region crossed the WAN.
- `backfill_rate` was a fixed 256 MiB/s.
- A verification walked the index once for each snapshot.

## Order

`transfer/scheduler.go` sorts the backfills at each tick. [Repair](../docs/how-to/node-failure.md#repair) has the rules.

A fixed count of jobs was rejected without a trial: thousands of small holes would each cost a round trip in turn, and a silent source would hold the slots. Every job therefore reads one chunk at once, and a source admits jobs until they fill its window.

Wrong guess: that the window alone measures what a source delivers. Under `backfill_rate` every reply is prompt, so all small groups were admitted, and 0 of 9 were complete after two thirds of the rebuild. The limit now bounds that window.

## Pipeline

The reader cannot know where a chunk ends, since volumes are sparse.

| Option | Result |
|---|---|
| The reader requests block ranges, and stores a list of pending chunks | Not built. It must predict the density, and changes the stored `Hole` |
| The source starts each chunk where the previous one has ended | Chosen. One cursor remains the durable progress. A source of 91abe14 omits `chunk_start`, and gets one request at a time |

Each step, in MB/s, from single runs with one volume of random data and no rate limit:

| Step | Mirror | Standby at 80 ms |
|---|---|---|
| Before | 239 | 124 |
| Chained chunks, and commits of 4 MiB that overlap the insertion | 242 | 238 |
| Up to four overlapped reads at the source | Not run alone | 335 |

Wrong guess: that the destination's serial commits were the limit within a region. Eight times larger commits gained nothing, because the source walked its index, read and checked each chunk on one thread. The next cursor is known after the walk, so the next chunk now starts then. A repeated read can end elsewhere. The reader detects that from `chunk_start`, and resumes at its own cursor.

The result was 47 to 66% of the disk's random reads, against a target of 80%. All nodes shared four cores of a busy machine, and one disk.

That disk read 504 MB/s at random, but only 374 MB/s beside 419 MB/s of sequential writes. A mirror's 329 to 416 MB/s were therefore at the limit of a shared disk. With the new copy in memory, in three rounds:

| The disk's random reads, just before | Mirror | Standby at 80 ms |
|---|---|---|
| 731 MB/s | 388 (53%) | 370 (51%) |
| 482 MB/s | 396 (82%) | 367 (76%) |
| 509 MB/s | 404 (79%) | 502 (99%) |

The disk varied too much to call the target met. The source uses one core, and half of that submits reads to the kernel. Twelve overlapped reads instead of four gave 357 to 392 MB/s against 329 to 416, and were not kept.

On a quiet machine, `scripts/measure-rebuild` with 16 volumes at 80 ms gave 287 to 301 MB/s, against 243 to 264 MB/s for 91abe14. That release's default limit is 268 MB/s, so this comparison mostly shows the limit's removal.

## Share of clients

A node with clients reads one chunk at a time for each backfill, and adds 512 KiB to a commit. The target is a commit p99 of at most twice its earlier value. Each row has three runs at 1,000 commits/s, with the new copy in memory. The first four rows alternated.

| Chunk with clients | Copy | MB/s | Factor of the commit median | Factor of p99 |
|---|---|---|---|---|
| 512 KiB | Mirror | 181 to 218 | 2.3 to 3.3 | 2.5 to 3.4 |
| 512 KiB | Standby | 179 to 215 | 2.7 to 3.3 | 3.4 to 7.7 |
| 128 KiB | Mirror | 131 to 147 | 1.5 to 1.7 | 0.9 to 2.2 |
| 128 KiB | Standby | 68 to 127 | 0.7 to 1.2 | 0.5 to 1.1 |
| 128 KiB, and requests of at most twice the last reply (chosen) | Standby | 131 to 142 | 1.2 to 1.5 | 0.1 to 2.2 |

The reader had counted 2 MiB of its window for each small reply, so only 32 were in flight. A factor below 1 means that other load on the machine disturbed the run before the rebuild, so the p99 figures need a quiet machine.

Wrong guess: that a standby with clients was limited to 40 MB/s. The script had raised the round trip from 1 to 80 ms on a running cluster. The owner took that for a queue, and paced the backfill. It now starts with the final round trip.

## The nodes that rebuild a lost one

A lost node's copies are not confined to its own partners. Each group chooses among the partners of its owner, and those owners differ. With 16 nodes in a region, 14 or 15 receive mirrors, but only 6 receive standbys.

The fleet model sums the bytes that each disk reads and writes. The busiest disk then bounds the rebuild. These are three lost nodes, with 83 skewed volumes for each owner:

| Destination of a standby | Rate in disks, 4 nodes | 16 nodes | Nodes that receive standbys | Most peers of an owner |
|---|---|---|---|---|
| A partner of the owner (chosen) | 1.56 to 1.79 | 5.50 to 6.25 | 6 | 16 before the loss |
| Any node, once a partner has a twelfth of the copies | 1.56 to 1.74 | 5.62 to 6.46 | 11 or 12 | 23 or 24 |

Wrong guess: that those 6 nodes limit the rebuild. The other destinations also read and write the mirrors, so the mean fell from 6.0 to 5.9 disks, and the extra peers would have stayed. The commit "Try rebuilding a lost node's standbys beyond the owners' partners" has that variant. `TestLostNodeIsRebuiltByManyNodes` requires a factor of three from 4 to 16 nodes.

The factor has not been measured on processes. A local cluster with 48 nodes overloaded its four cores, and gave no result.

## Verification

The steps of the first snapshot also sum every later pinned state at or below the horizon (`digest_pass.go`). Each version is hashed once. A request that lists all states was rejected, since the cached sums need no new message and also serve an owner of 91abe14. A verification that reads the data still walks the index for each state. The gain in CPU time was not measured.

## What remains separate

The relay and a recovery's fetch share `scanHole` and the hole's cursor with the backfill, so a seal keeps the progress. The relay and the backfill [take turns](bugs/relay-repeats-backfill.md), which replaced `isRelayEnding` and `StopRelayBesideBackfill`. One job for all three was planned, and would have deleted the following. Each has a task that a list of chunks would not take over:

| Code | Why it stays |
|---|---|
| `interim_fetch.go` | A fetch combines partial sources, and must read the last range first, so that a hole below it can close. A backfill reads only from complete copies |
| `hedge.go` | A failover must not wait for a slow optional source. It switches after 100 ms, where a backfill can afford seconds |
| `witness_backfill.go` | It transfers nothing. It decides which gaps of a witness are holes, and whether they fit |
| `isSuppliedByOwner` | Something must choose between the owner's and the witness's link, and the writers' throttle needs the same answer |
| `saveScanProgress` | A witness can offer a prefix of a hole. Chunks with fixed sequences would express that, but change the stored `Hole` |

Merging them would rewrite the path of every failover, and was not attempted.

## Against 91abe14

The runs of [the manual](measurements-0.5.0.md#repair) alternated with runs of 91abe14, with one volume of 1 GiB and default settings.

| MB/s | 91abe14 | With pipelined backfills |
|---|---|---|
| A mirror | 153 to 179 | 280 to 377 |
| A standby across 80 ms | 101 to 116 | 361 to 393 |
