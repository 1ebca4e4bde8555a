# Transient bytes, and logs that are stored twice

## Problem

With 1.4 times the written data in each region, a region's loss ended in `ENOSPC` for overwrites, or in copies that waited for good.
`TestRegionLossAtTheDocumentedDiskSize` showed it in four of four concurrent runs on five cores.

The factor is sufficient. The data takes 1 / (1.4 x 0.85) = 84% of the usable bytes, and the lowest refusal is at 90%.
Each node logged its bytes by role twice a second, which showed what took the other 6%:

| Part | Seen | Lasts until |
|---|---|---|
| Overwritten versions, above a horizon or in the index's buffers | 4 to 7% | The confirmation and a merge |
| Dropped mirrors and released logs | Not separated | The index has freed them |
| A witness's log for a slow standby in the same region | Up to 13% in the simulation | The standby has caught up |
| A witness's log on another node than the group's new copy | 7 to 25% | The copy is complete, or for good beside an optional copy |

The first three pass. But the controller and the nodes took lasting decisions from one sample that included them: all
witnesses of a node moved to their spares, a copy went to the node without the log, a rebuilt standby was evicted. Each of
those produced the fourth part. Two nodes then held each other's logs, and neither had room to complete a copy.

Garbage collection was the first suspect, and was not the cause: no store was short of segments in these runs.

## Decision

1. A node measures its transient bytes (`transient_space.go`). They delay writes and copies, and decide nothing else.
2. The controller plans a group whose standby is absent on its witness's node, with its whole size (`witness_logs.go`).
3. A witness beside its standby keeps only what the standby lacks (`witness_release.go`).

The measurement is a lower bound of the settled bytes, since a buffered write may be new data. It errs toward waiting.
Above 88% the node merges its buffers, which makes it exact. A timeout instead would fail on any disk that is slow enough.

## Steps

`TestRegionLossAtTheDocumentedSize` runs the same cluster in the simulation, at an eighth of the size. Its writers keep a tenth of each
store in flight, far more than a real node can. The rows are cumulative. Each counts the runs that passed, of four kinds of disk, three
loads and up to four seeds. All include the admission of overwrites beyond the limits.

| Change | Passed |
|---|---|
| Transient bytes, and the release of a witness beside a complete optional copy | 9 of 24 |
| Witnesses move by planned size | 13 of 24 |
| A group's size omits its writes in flight; groups of twice the size | 27 of 36 |
| Release beside an incomplete standby; discarded data is transient; handovers by the successor's path leave room | 29 of 36 |
| Slow owners leave room too; an empty hole closes at any fill; no eviction that frees nothing | 31 of 36 |
| Writers wait for a standby that has stopped; no bypass of a slow standby on a short node | 47 of 48 |

With groups of random sizes under continuous load, 13 of 16 runs passed, and 15 once an owner's log was limited to 1/64 of its store.

## Wrong guesses

| Guess | Result |
|---|---|
| A witness's log for a running standby always drains | Two nodes at 96% held the logs that the other's catch-ups needed, and writes waited for good. A catch-up now uses all space during a transient shortage, and logs count as settled after 30 s |
| Count a log, then read the live bytes | A log that was released in between counted as settled. The store now measures both under one lock |
| Buffered updates are transient at any fill | Below 88% nothing merges them, and a copy was planned on a node without room |
| An unavailable standby is absent | A slow node is unavailable, so its groups were planned twice |

## Moving a witness

A log does not follow the role. Moving a witness with a large log frees nothing, and its next overwrites are stored twice.

| State of the witness's node | It moves if |
|---|---|
| Planned above 89%, and less than half of its logs exist | The spare's node can hold all its own logs and this one within 88% |
| Settled above 89% | The same, or both nodes together are too small and the spare's is below 88% |

## A rebuilt standby beside a full mirror

A complete mirror suspends the absent standby, and only the replacement of a counted standby was optional. Now either is.
After an eviction the absent standby stays uncounted, since it would block the mirror's takeover.

An optional copy used to keep its witness's log for the whole outage. It now lowers the end of its optional part to the start of
that log, and the witness is released. Making such a copy permanent was the alternative, and would fail growing volumes.

## The estimate of a large copy

An estimate reads the leaves of 8,192 blocks, and counts each further subtree whole. With six volumes of 60 MiB under random overwrites,
each copy asked for 31 MiB although its log lacked far less, and none got a reservation. A waiting copy now reserves at most the
difference between the owner's size and its own.

## Open

A retired witness keeps its log beside an optional copy, since it cannot tell the owner. That needs a third node or a slow one.
A slow node takes no new copy other than from its own logs, so its region can lack room until it recovers.

With one slow disk in each surviving region, overwrites still get `ENOSPC`: 312 and 528 in two runs with 200 IOPS for 60 s, most of
them after the disks had recovered. In the simulation, 1 s for each disk step fails in 6 of 6 runs, and 400 ms in none of 6.
The suspected cause is that witnesses leave a slow node for their spares while their logs stay. It was not traced.

## Growth that counted as transient
The first version let a standby store any record beyond its limit during a transient shortage. What was added since the last measurement counts as transient, so one fast-growing volume filled the node, and the node's own volumes got `ENOSPC`. `TestFreedSpaceReachesAFullStandby` failed in 6 of 6 runs.

The exception now applies only if the witness is in the standby's region, where a refusal would save that region no space. Fast growth during a region's outage can therefore still take the space of a node's owners. That case was not run.
