# Who gets the space of a filling node

Two faults gave `ENOSPC` to writes that had room. All figures are from local clusters on one shared
32-core machine, with stores in `/dev/shm`, or from the simulation.

## Thresholds
Six fill thresholds were constants in three packages, and nothing checked their order. The critical
alert needed 95% although writes failed at 94%. They are now in `capacity`, with a test of the order
and one that compares the alert rules with them. A class of replica is a parameter of its functions.

## The rebuild took the witness's space
Three nodes of 207 MiB were 70% full with 24 volumes of 9 MiB. East was killed. After `rebuild_delay`
each survivor rebuilt four of the eight copies that it lacked, and stood at 180 MiB (87%). Then 4 MiB of
every volume were overwritten, and 28 of the 96 writes failed.

The suspects were retained versions and the pins of open holes, but the sizes explain the fault without them. A volume
that is not rebuilt has only its witness, which stores every overwritten block and stops at 91%. The
rebuild had left those logs 4 points of the 21 that they had before.

| Option | Result |
|---|---|
| Start a rebuild only below 70% | Not built. Any fixed margin is too small for some load, and an idle cluster stays degraded for nothing. |
| Rebuild only if all of the node's witnesses fit as copies | Not built. It is safe for overwrites, but a growing volume still fails because of a copy. |
| The coordinator undoes a rebuild | Not built. Freeing space would need the quorum, on which no write may depend. |
| Discard the whole rebuilt replica | Wrong: it holds the only remote copy of the writes since the outage. |
| **The node drops the prefix that it backfilled, at 89%** | Chosen. No write failed, and both nodes ended at 177 MiB. |

An evicted standby holds what the witness would have held. The coordinator then swaps the roles back, so
`rebuild_delay` and the test for room are also the back-off. Writes that do not fit wait for the eviction.

Eviction is safe only while the former standby keeps its copy. Clearing a mark in the record is not enough:
the node could evict under the old record while the owner releases the former standby under the new one.
So the standby's confirmations carry the mark, and nothing is released until one arrives without it.

The cost: in that run seven of the eight rebuilt volumes became `degraded` again, and their transfer was wasted.

## A trim did not reach a full standby
There were three causes.

1. A standby stored records until its store was 100% full, and the node's own volumes stopped at 94%.
2. The owner restarted a stopped stream only if the follower reported free space, so the trim was never sent.
3. A replica pins the end of each range. A trim or an overwrite after a hole frees nothing until the hole
   closes, and the hole needs space first. This also stopped a standby at 75% whose volume (40% of the node) was
   overwritten during an outage: it never completed.

| Option for the first cause | Result |
|---|---|
| Standbys stop at 91%, owners at 94% | Not built. A cluster that only overwrites at 92% worked, and would fail. |
| The owner stops the stream | Not built. The bytes in flight can exceed the margin of a small store. |
| **The standby refuses at 94%, and owners continue to 97%** | Chosen. Own volumes alone still stop at 94%, which leaves followers 3%. |

A standby that is the only follower must store what its owner has admitted, or the loss window breaks. The
start of a stream therefore names a sequence through which the limit does not apply.

| Option for the third cause | Result |
|---|---|
| Let a catch-up exceed the limit | Not built. It fails when more was overwritten than the margin. |
| Discard the standby and copy again | Wrong: the loss of the owner's region meanwhile loses the volume. |
| Rebuild on the witness | It still happens after `rebuild_delay`, but needs room for the whole volume. |
| **Unpin the ranges, and apply the holes' trims before their data** | Chosen. The catch-up needs only the space of its result. |

The pins served one purpose: a forced promotion could return to the state before the hole. Every other fork is
at or above the standby's horizon, where the unpinned ranges and the witness's combine as before. So the standby gives up
that stale state, but only when it is out of space, and not while the group is `exposed`.

Wrong guesses:
- One flag for "no pins" was not enough. A later hole can contain a snapshot that the standby does not know yet, so
  ranges after a later hole are pinned until the next scan has delivered the snapshots.
- Fetching an unpinned range first would leave a wrong range on the candidate after an interruption. It is fetched last.
- "Full" first meant that a catch-up was paused. A seal lifts that pause, so the coordinator chose the full standby
  as the candidate, and its fetch filled the store.
- The relay's pin kept trimmed data on a restarted witness for as long as the standby was full. An unused pin now follows the horizon.
- Once a trim had restarted the full standby's stream, that standby counted as current, and later trims missed the witness. The
  witness now keeps the log while the standby is out of space.

## What remains
- An `exposed` group whose standby lacks room for both versions waits for space, or for the rebuild.
- A witness that holds several ranges keeps their pins, so a trim frees its older ranges only when they are released.

## A standby at its limit beside a full witness
One of about 10,000 random seeds on full nodes kept an acknowledged write in one region for over 5 s. The standby reached its
limit after the write was admitted, and left the write to the witness, whose store was full. A standby goes beyond its limit
only if the witness is unresponsive, and the witness looked responsive whenever both streams were retried in one tick.
The witness now counts only if it has also reported space for the unconfirmed log. Remembering that the witness had refused
would have needed another state of the stream. A scripted scenario did not reproduce the fault, probably since its two streams were
retried in different ticks, so the regression test is a unit test.
The next section replaces that rule and its test.

## The reserve of a follower
Seed 41030044 on full nodes again kept an acknowledged write in one region for over 5 s. The witness kept restarting, and
the standby took four records at every second retry of its stream. The first guess was that the owner had again misjudged the
witness. It had not: each retry required the whole log. The standby's store was 100% full.
There were two causes.

1. The owner acknowledged on the witness's budget, and never asked whether the standby could take over. The standby's node was at 98.6%.
2. A required stream started at the standby's end. Eleven records that the witness had already confirmed came first, and two more filled the store.

| Option | Result |
|---|---|
| Acknowledge only what the link's own follower has room for | That was already the rule. The witness had room, and then failed. |
| A standby takes every acknowledged record | Not built. Nearly every record is acknowledged before it is sent, so the limit would mean nothing. |
| Wait for the confirmation whenever a follower is at its limit | Not built. Every write would take a round trip between regions from 94% on. |
| **Acknowledge only what fits in each follower's reserve, and keep the reserve for overdue records** | Chosen. |

The reserve is the space between the standbys' limit and a full store, 3 to 6%. Each follower reports it, and each node counts on
an equal share. The owner no longer predicts whether the witness can confirm. It requires the acknowledged records of the standby
once the oldest has waited 1 s, and all admitted records once nothing has been confirmed for 1 s. Requiring all admitted records
in both cases would let the queue of a slow witness fill the standby. Each cause has a scenario that failed before.

The costs:
- While a reachable follower has no reserve left, its groups' writes wait for the other follower's confirmation.
- A standby that skips the confirmed records has a hole, which it can fill only when it has space again.

The reserve is reported, not allocated. A recovery's fetch has no limit and can take it after an acknowledgement,
and so can another group's admitted records. Both now wait 3 s, in which the acknowledged records become overdue and are stored:
- Before a fetch enters the reserve, its node reports none. That adds 3 s to a failover onto a node that is over 94% full.
  Refusing the fetch instead would block the failover.
- Stalled records without an acknowledgement are required after 1 s only if all of the node's pending records fit in its share.
  Never requiring them would block every later trim. A third node can still acknowledge a write just before they arrive.

After the change, 40,000 seeds on full nodes passed (from 60,000,000). That says little by itself, since the check of the loss
window exempts a follower whose store is full at the moment of the check. Seed 41030044 failed only because the store was
briefly not full. Without the exemption, 18 of 10,000 seeds (from 60,020,000) failed before the change, and 3 after it:
60023808, 60024806 and 60029908. In each, the simulation's filler, which obeys no class's limit, took the only reachable follower
from 92% to 101% within 200 ms of the acknowledgement. The exemption stays for that case.

## The resulting rules at e91757d

The package `capacity` holds every fill threshold. Each is a part of the usable space, which is 85% of the configured `capacity`. As a node fills, the classes of replica stop in this order (`replication/space_classes.go`).

| Class | Limit | At the limit |
|---|---|---|
| Mirror's full copy | 87% | The node drops it, and keeps the tail |
| Optional copy | 89% | The node evicts it |
| First copy | 91% | Its backfill pauses |
| Witness | 91% | The owners admit no write that only the witness could store |
| Standby | 94% | It refuses data, and the witness takes the log |
| Owner | 97% | Writes fail. 3 of the 97 points are reserved for followers |

Between 91% and those limits, a writer may add new blocks only while more of that space is free than its share of the node's recent growth (`growth_shares.go`, `growth_admission.go`). Only a write beyond that point is looked up in the index, and it is admitted if it is an overwrite.

A standby that is rebuilt while the former one is unreachable is an **optional copy** (`replication/rebuilt_eviction.go`). To evict it, the node drops what it has backfilled and keeps the log since the outage, which needs no quorum. The coordinator then restores the two roles (`coordinator/optional_copies.go`). The former standby keeps its copy until the new one confirms that it is no longer optional.

A replica keeps the state at the end of each range, so a trim or an overwrite after a hole frees nothing. A standby without space for its holes therefore **unpins** its ranges, and applies the holes' trims before their data (`transfer/unpinning.go`). Its catch-up then needs only the space of the result. A failover combines unpinned ranges with the witness's as usual, but a forced promotion without the witness cannot use them. A standby does not unpin while its group is `exposed`.
