# Review of the tests that changed after d70e919

A reviewer who wrote none of the changes compared each changed test with its released form.

| Change | Verdict |
|---|---|
| The forced promotion waits for advice that names `--force` | Stricter |
| `TestCorruptStoreIsReplaced` was deleted | It required the fault itself: a second corrupt store deleted the first. `TestEveryCorruptStoreIsReplacedAndSaved` replaces it |
| The corrupt-block test lost its EIO case | `TestCollectionKeepsAnUnreadableBlock` has every assertion, and also requires the data to return |
| A missing segment is `ErrInconsistent` | As strict. The node now exits instead of rebuilding itself, which the runbook says |
| The prefetch tests became relay tests | Each of the three has a successor |
| Two witness tests block the relay | As strict: the relay would remove the state that they test |
| `compareRange` reads an unpinned range at the horizon | That is all which such a range promises. Pinned ranges, snapshots and the horizon are compared as before |
| The rebuild scenario's filler fell from 53% to 47% | No product fault. The filler overshot to 60.9% on one seed, and with a copy of 27.3% that exceeds the limit of 88%. The scenario now also requires the eviction |
| The deletion check ignores replies on a closed connection | Correct: the NBD server stops a connection before it closes the export, and drops every later reply |
| `requireStableRecord` permits two changes of `holds_copy` | Weaker: it accepted a slow oscillation. The record must now stay unchanged for 20 s after them |
| The large-backlog scenario writes every 2 ms instead of 3 | It still failed on one seed, since the budget at 11.9 MB/s is just below the 2 MiB that it required. It now requires more than `flow.MinBudgetBytes`, the threshold of the rule that it tests |

## Seed 502061

At 7f3ee44 it failed with "the lost writes were saved on node west-1, whose store is lost". A drain had moved the list from
the old owner to west-1, which got an empty disk a second later. The product's answer was right. The check excused only a lost
disk of the old owner. It now excuses only that of the list's present holder, and `TestLossOfArchiveHolderKeepsTheCountAndNamesTheNode`
failed before that change. A list of lost writes still has one copy.

## A quorum rebuild restored a deleted volume

A node that is down during a deletion keeps the group's record, and a rebuild took that for a live group.

| Option | Result |
|---|---|
| Infer the deletion from a named node that has a later revision and no replica | Rejected on paper. A node that was merely dropped from the record looks the same, and a wrong guess destroys a volume |
| Let each node keep the IDs of its last 2,048 deleted groups | Chosen. A missing tombstone gives the old behavior, so the fields are safe between versions |

A node gets tombstones only in incremental assignments. If every node of a group misses that one, the volume can still reappear.

## Drills

A relay round begins an empty range at its end, so the standby looked incomplete and refused a drill. The drill now pins the end of
the first range. Its time is then unknown. Otherwise the standby converts the time to its own clock, through the last lease request.

## Unchanged tests that stopped testing

The mutations showed two. The mirror's copy repaired the block of `TestBackfillWaitsForAbsentCopyOfCorruptBlock`, and the relay filled
the hole of `TestBackfillOfIdleGroupResumesAfterPowerLoss`. Each now excludes that source, and fails again under its mutation.
