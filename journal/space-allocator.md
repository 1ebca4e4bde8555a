# One allocator for a node's space

## Problem

Copies counted their space separately, and a first copy not at all. Any number of first copies could run until the node
was 91% full, and then all of them paused incomplete. With 1.4 times the written data in each region, a region's loss
ended in `ENOSPC` for plain overwrites after about 170 s.

## Decision

Each copy reserves all that it will add from its node's `capacity.Allocator`. A reservation has a class. It may count on
the space of lower classes, which are then evicted or paused. Client writes reserve nothing, and no reservation limits them.
Reservations are in memory, and the copies make them again after a start.

| Class, ascending | Reserves up to | Gives way |
|---|---|---|
| Further copy: a mirror's or a witness's, beside a complete standby | 87% | To all data and reservations |
| First remote copy | 90% | A rebuilt one, only to writes |
| Second copy: a mirror's, without a complete standby | 87% | To writes from 89% |
| A witness's log, a standby's catch-up, a recovery's fetch | The limit of their writes | Never |

A second copy becomes a further copy once its group has a remote one. Two regions that are full of second copies would
therefore wait for each other. One remote copy at a time may count on their space.

## The thresholds

The plan was three levels, 85%, 88% and 91%, since overwritten blocks inflate the live bytes by up to 3%. That failed:

| Attempt | Result |
|---|---|
| Evict mirrors at 88%, the limit of a new copy | A region that had evicted its mirrors' copies had no node below 88%, so no drain could finish |
| Start mirrors at 85% and evict them at 87%, without a lower limit after an eviction | Not built. The inflation alone would evict and rebuild a copy with each change of load |
| Start them at 84% | A store that holds 70% of its capacity, the documented fill, would get no mirrors |

The levels remain, and each eviction starts 1% before the level that it protects. Only 70% and 85% are chosen numbers.
The others are derived, but the node still has seven distinct fills from 84% to 91% at which something changes, and an alert at 86%.

## A rebuilt standby

It was evicted at 89%, one point above the fill that the rebuild could reach. That helped nobody under overwrites:
the witness that remains stores each overwritten block again, and is refused 3% earlier than a standby.

| Option | Result |
|---|---|
| Let a witness take overwrites up to 94% | Not built. The logs would take the margin of the node's standbys, and every volume would fail |
| Never evict a complete copy | Not built. A growing volume would fail because of a copy |
| Evict at 93% | A write of 1% of the store fitted neither below 94% nor started the eviction, and failed |
| **Evict at 94%, and raise the standbys' limit by the evictable bytes, to at most 97%** | Chosen |

While the eviction would take the node below 88%, it refuses no growth. Otherwise it evicts from 89%, so that the
growth reserve is whole before any write is refused. [Transient bytes](transient-space.md) cause no eviction.

## A witness's copy

Only the controller evicts it, so a fast writer filled the node first and got `ENOSPC`. Such a write now waits, for up to
15 s after the last eviction.

## Fetches and catch-ups

A recovery's fetch, an unpinned catch-up and a witness's backfill had two counters, and neither saw the other or a first copy.
All of them now hold reservations (`transfer/reservation.go`). Only the fetch's limit comes from the controller.

A first copy that waits for its reservation asks for a new estimate every 10 s. The live log overwrites the blocks of its
hole, so its first estimate would otherwise wait for space that it no longer needs.

## The documented size

Six nodes of 512 MiB on four shared cores held 96 volumes with 731 MiB, which is 1.4 times the data in each region and 84% of
its usable space. East was killed under 4,000 overwritten blocks/s, with a `rebuild_delay` of 60 s. Overwritten blocks
raised the measured size to 768 MiB, or 88%, so the inflation was 5% and not the expected 3%. Each row is one run of 200 s.

| Change | `ENOSPC` | Volumes without a standby, of 108 |
|---|---|---|
| None | After about 170 s | 18 to 22 were evicted |
| The allocator, and eviction at 94% | None | 14 |
| The witness's node as a last resort, if its assigned copies stay within 88% | None | 2 |
| The witness's node before any node above 85%, up to 90% | None | 0 |

The controller added a group's whole size to the live bytes of its witness's node, which already included most of it as log.
It then either found no node, or chose another one while the witness kept its log, which took one node to 91%.
It now plans such a copy without the node's `witness_log_bytes`, and leaves the measurement to the node's reservation.
The first version took all unassigned live bytes for logs, and planned a copy on a node that other data had filled.
