# Review of the tests that changed after d70e919

Each review compared the changed tests with their released form. It was made by a model that wrote none of those changes.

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

## Second review, at 7f24abc

| Change | Verdict |
|---|---|
| The large-backlog scenario allows for one partly received record | The reason is right: on one of four seeds 15,680 exposed bytes are neither in flight nor unsent. But it also accepted a whole unsent record, as on the first seed under the mutation `window-holds-exposed-bytes`. It now requires that the new gauge `peer_unsent_bytes` is 0 |
| bba9c5c: fills that derive from a threshold, in the unit tests, the end-to-end test and four scenarios | As strict. Each keeps its relation to the threshold that it tests |
| bba9c5c: `TestNothingMovesInRegionWithoutRoom` fills 88% instead of 86% | Weaker. That exceeds `CopyStartLimit`, which alone forbids every copy. It now fills 87%. Two of its four seeds stay below that limit, and the filler overshoots it on the others |
| bba9c5c: the drain in a full region removes the mirror's copy by command | A valid case, but the drain after an eviction in the whole region was gone. It is back, at a fill of 85%. A first attempt at 86% timed out on one seed, presumably because the filler's overshoot and the copy exceeded 88%, where a drain waits by design |
| `priority_test.go` replaces `sender_test.go` | Stricter. It has all five cases and two more, and computes the backlog from real streams. It calls `ShouldYield` directly, so it lost the sender's use of the result, which `TestYieldingLinkAcknowledgesNoWrite` now covers |
| The reactor's tests use handlers instead of fibers | As strict, except that the test of blocking work discarded its reader's error. It now requires EOF. The test of a reused descriptor reads the flag that caused the extra reads |
| The allocation test needs one good burst of 128 | Weaker, and it hid a fault. See below |
| `health.Baseline` | Correct and bounded. It only raises a peer's probe time, so it causes no new verdict of a slow disk. After a slow period of the peers it delays one by seven samples. Nothing tested that bound, and a test now does |

### The allocation test hid a fault of the pool

Under the race detector, with poisoning and two threads, the median burst of partial writes allocated 5,800 to 6,200 bytes
for each request in three runs of 128 bursts. The limit is 4,096. The profile showed 62 MB of new buffers of one size, 160 KiB.
A full pool dropped a buffer of its fullest class. Buffers of unused classes therefore stayed for ever, and the class
in use kept no more than any of them. The quarantine of poisoning makes that worse.

The pool now drops its oldest free buffer. `TestUnusedClassesDoNotDisplaceTheWorkingSet` missed 50 of 50 buffers before, and misses none.
The median fell to about 2,000 bytes in three runs of 64 bursts. About a third of the bursts still exceed the limit; they were not profiled.
The allocation test again requires over a quarter of at least 33 bursts, and counts every burst that it measures.

### The race check of the end-to-end tests could not fire

They searched the logs for race reports, but built the binary without the detector. Ten tests now use a binary with it, and
found no race. A race that was added on purpose to `node` and `attach` failed the test for each process.

### All 264 mutations at 7f24abc

A test caught 262, and two survived. Six of the 262 were caught only by another test than the one that their entry named.

| Mutation | Result | Change |
|---|---|---|
| `successor-copy-evicted` | Survived. Since bba9c5c no drain ran above the limit of mirror copies | The restored drain catches it, and so does a new unit test |
| `fetch-ignores-horizon` | Survived. `TestRelayRefusesWitnessThatHasLostTheOfferedState` passes without the rule | A new unit test. The scenario is unchanged |
| `skip-slow-mirror-before-record` | Its scenario only delayed the mirror | It now also pauses the mirror, and fails again |
| `scan-without-receipts` | `TestResentWritesThatOnlyTheWitnessHoldsTakeEffectOnce` passes without the rule | A new unit test. Blocking the relay in the scenario did not help, so it is unchanged |
| `unsynchronized-mirror`, `restored-disk-trusted` | Their random seeds no longer catch them | New unit tests |
| `fetch-without-pin`, `learner-confirms` | The same | The entries name the directed scenarios that do |

## Third review: e455725 and 3c40932

| Change | As strict as before? | Repair |
|---|---|---|
| `TestLimitsOfTheClasses`: 85 became 87 | Yes. It follows the constant | None |
| The test of a store that is 70% full checks the start limit | Stricter, since that limit is the lower one | None |
| `TestThresholdsAscend` lost `UrgentRebalancing` | No. Only its definition kept it in order | A test of its two neighbours |
| `fillStore` fills to 89% in the tests that must keep a copy | Stricter, since eviction is urgent there | None |
| The same in `TestMirrorWithoutSpaceFallsBackToItsTail` | No. It passed if only urgent eviction worked | It fills to 88% |
| `TestEvictionCountsTheBytesThatAreBeingFreed` fills 1 point above the limit instead of 2 | Yes. At 2 points the rule no longer applies | None |
| The drain in a region too full for copies fills to 85% | Yes. That is the limit that now has this effect | None |
| The drain after an eviction fills to 87% | No. Owners leave a node from 87%, and the nodes filled one by one. In 16 of 30 seeds the owner had moved by the time the drain was requested, twice in two of them. In five more a fault of the product prevented the eviction (`lost-copies.md`) | All nodes reach 86% first, and the owner must not have moved before the drain |
| The drain with a mirror that has no room also fills the third node | No. The new case is harder, but the case with a free third node was gone | That case is added |
| `TestStandbyMustStoreTheLogForWhichTheWitnessHasNoSpace` was replaced | No. Its rule was rightly deleted, but the new scenarios only cut the witness's power, and none fills it | `TestStandbyStoresTheWriteThatAFullWitnessRefuses` |

## Review of the peak budget's tests

The review then replaced the rule ([load-budget.md](load-budget.md)).

| Change | Verdict |
|---|---|
| Percentiles of drain times replaced the node limit's test | Weaker: it accepted a breach in one fall of 100, and no time for resends in 20. The exact test is back, with a large write before it. The peak budget fails it with 8.1 s. Every seed of the model must now drain in 4.6 s |
| The burst test fell to a sixteenth of 1.5 times the load | Weaker than the promise. It now falls to a sixteenth of the load, in six cases, which the peak budget all fails |
| Light groups kept an eighth of the minimum budget | Weaker. They keep a third again |
| The in-flight test of one link permitted 3 MiB instead of 0.37 | Weaker. It now requires a stop at 1 MiB. The old figure cannot return, since the minimum budget now governs sending too |
| The in-flight test of a node used twice the average budget | Weaker. It now uses seven eighths of it, and the original is back with 2.125 MiB in flight instead of 2 |
| `witness-stops-with-backlog` removes two terms | Justified: for an active witness, the lag term implies the other. But no mutation removed either alone. Each now has one, and a unit test |

That replacement changed these tests, which nobody else has reviewed yet.

| Change | Reason |
|---|---|
| The healthy mix may throttle 0.2% instead of 0.03%, and 10% in a burst's first second instead of 0.5% | A 3x burst has 285 ms of the earlier load in flight, which a safe budget cannot cover. Small writes have a new limit of 0.05% |
| Both models' senders hold back unacknowledged bytes, and the mix takes turns | The product's sender does so |
| A drain time counts a backlog only while a write is exposed | Without one there is no lag |
| The large-backlog scenario writes for 7 s before its stall, instead of 3 | The slower average needs that time to permit the backlog that the scenario requires. It still catches both of its mutations |
| The link beside a silent one must first deliver a batch | That is the new rule; the test also requires a refusal before it |
| Three tests and three mutations of the peak were deleted | The peak is gone |

## Review of the mode for each operation (bbd2762, cbb673e)

**They are as strict as before for every history that was possible before. The check of the new
histories had one gap, which is mended.**

| Case | Verdict |
|---|---|
| `isSynchronous`, mode never changed | As strict. The mode is set when the creation commits, before any operation. `mayEvadeFence` excuses only a volume that has been asynchronous |
| `checkFlushClaims`, mode never changed | As strict: the claim is still required or forbidden |
| The epoch in which the quorum is rebuilt | The expectation is reversed, not relaxed. The product now withholds the claim, and the check forbids it |
| A volume that is created in that epoch | bbd2762 wrongly forbade the claim. cbb673e requires it again |
| A volume that became synchronous | The claim is optional, and `TestUpdateMakesOpenConnectionSynchronous` requires it once. Its truth was compared only with the last epoch's flushes |

An asynchronous flush, an update, a restart of the owner and a region's loss therefore passed with a false claim. With
`LastAsyncSequence` reset at each epoch, the 300 seeds and the scenarios for updates passed, and so did a new scenario with those steps.
The check now includes the flushes that an epoch inherits, and that scenario fails for the mutation `new-epoch-forgets-async-flushes`.

## Changes for exclusive attachments (not yet reviewed)

| Test | Change |
|---|---|
| Three in `handover_test.go`, two in `maintenance_test.go`, one in `quorum_rebuild_test.go` | They read the attached volume through `attach`, which has no cache, since the owner refuses a direct connection |
| The random simulation | Deletions are forced. Clients of an attached volume mostly use its attachment, and an excluded session is replaced. A settled record must have no unfinished fence |

## Fourth review: dbbd4b7, 202114a, 027888d and 2d38ab0

Each repair was run against the fault in the last column, and failed.

| Change | As strict as before? | Repair | Injected fault |
|---|---|---|---|
| `TestExhaustedPool...` and `TestHeavyConnections...` became `TestBusyVolumeLeavesMemoryToOthers` | No. It adds tenants, but each busy connection has one request, none has the largest size, and no waiting write is ever completed | `TestPipelinedWritesWaitForMemoryAndLeaveSomeToOthers` | Only a connection's first request is checked against its share. A later unit test of the budget catches that too |
| `TestConnectionLimits` lost its limit for a client | No. `TestTenantLeavesConnectionsToOthers` uses one volume, so it passes with no limit for a tenant at all. It never reuses a closed connection's share | `TestTenantsConnectionShareCoversAllItsVolumes` | Only volumes have a share of the connections |
| `TestTLSIsForced...` no longer counts two certificates of one tenant together | No. The account is now rightly the export's tenant, but no unit test checked that a node supplies it | `TestNameSelectsTarget` checks the tenant and the volume | The tenant is empty |
| The drain after an eviction fills in three steps | Stricter: the owner must not have moved before the drain. It passes 30 seeds, as does the new case with a third node | None | |
| `TestMirrorWithoutSpaceFallsBackToItsTail` fills to 88% instead of 89% | Stricter, since it is nearer to the limit | None | |
| The fixture of `TestReplyIsImmediateOnlyIfNothingHoldsIt` has a group | Yes. No assertion changed | None | |
| The fixture of `TestStandbyMustStoreOnlyOverdueRecordsBeyondItsLimit` has a peer | No. The case "stalled" had unconfirmed records and no pending byte, which cannot happen | It has a pending byte and a reserve | Any pending byte exceeds the share |

## Review of overlapped collection: f3a9a0d, f79ffd7 and 1110f65

| Change | As strict as before? | Repair |
|---|---|---|
| The model tests leave the second stage pending in some steps | Stricter. The number of steps is the same, whole steps remain, and checks and crashes now meet pending copies | None |
| `TestNearlyFullStoreMatchesModel` takes a slot writer as proof of reuse | No. The writer now exists once slots are assigned, before any copy is written | Its segment must also have a table, which the installation of copies sets |
| Two collectors in the concurrent tests | Stricter. The single collector is still in every sequential test | None |
| A second collector in the benchmark and the full-size fixture | Yes. It follows the product, and the exclusive lock pauses both | None |
| `TestBitmapDetectsAMisreadCopy` runs the stages separately | Yes. The fault covers the first read of the blocks, and the assertions are the same | None |
| `TestTableListsKeptAndAddedBlocks` encodes and then writes | Yes. The checks are the same | None |
| The tests of slot reuse and long reads | Yes. The second commit undoes the renaming of the first | None |
| `IsCollected` is set at selection | No. `TestCollectionKeepsAnUnreadableBlock` passed with a collector that was changed to retry the unreadable block forever | The victim must be finished and listed as unreadable. That changed collector now fails the test |
| The two new tests | They only add checks | None |

## Review of the load budget, exclusive attachments and event readers

| Change | As strict as before? | Repair |
|---|---|---|
| 7d3fd7f: the healthy mix may throttle 0.2%, and 10% in a burst | No. The product does throttle more, for the sake of the loss window, and the manual says so. But the worst rate's limits applied to every rate, with up to 70 times the measured share | Each rate has its own limits. The old ones are back at 1.7 MB/s, and the old steady one at 34 MB/s. The target of 0.1% is still missed at 6 and 8.5 MB/s, by up to 0.065 points |
| 7d3fd7f: both sender models | Yes. They follow `appendReadyEntries`, which has its own test. The mix's quantum is fixed, and the product's is not | None |
| 7d3fd7f: the large-backlog scenario writes for 7 s instead of 3 | Yes. That only reaches a precondition, which the test asserts | None |
| 7d3fd7f: the drain test warms up for 12 s instead of 4, which its author did not list | **No.** With 4 s, 38 of 700 falls exceed its 4.6 s, and three exceed the loss window: 5.06, 5.15 and 5.16 s. All have a burst, at 34 MB/s or on the link that is 67% loaded. A node that catches up sends more than is offered, and the budget remembers that | A test with 4 s is back, but for a sixteenth of the busiest second's rate, where 4.6 s holds. The guarantee now names that rate. **The product is unchanged:** not raising the long average at once cured only the loaded link, and failed another test |
| ff6650b: six tests read through `attach` | No. `attach` caches nothing, so the data is still checked. But none read at the listed URI any more, which a handover or a rebuild could leave wrong | They now detach and read there too |
| 204b491: random deletions are forced | Yes. The flag only skips `checkDeletable`, whose refusal has a scenario and an end-to-end test | None |
| 204b491 and d4b0a1d: excluded sessions end, and the final checks connect as the holder | Yes. Each volume must still serve at the end, and no fence may be unfinished. 3b8e1e4 changed no test | None |
| a522940: an event replaces frequent polls | No. The old test had a silent and a disconnected owner, and the new one only the first. Nothing tested the polls that remain during an upgrade | Both owners, with only events and with only listings; and an idle device without events |
| 98480bb: the standby is filled exactly | Yes. It still holds more than 97%, and only the overshoot is gone. The test catches its mutation | None |

452a941 raised the connections from one address from 2,048 to 12,288. A controller with 12,286 idle TLS connections had 12,323 descriptors, of the unit's 524,288.
Its resident memory rose from 44 to 529 MiB, or 40 KiB for each, and the unit has no memory limit. So one address is within the limits.
No limit covers all addresses together: 43 full ones would use up the descriptors, instead of 256. A node's control port has the same limit, and admits no tenant.

## Second review of d4b0a1d

**It is as strict as before.** Only the liveness phase sets `clients.isStopped`, so the fault phase still opens some connections without an attachment, and the others as a random holder.
The final checks of writes and contents are unchanged. They could already pass only on an admitted connection, and were repeated until one was.
They now always use the first attachment, so a node that wrongly refuses that one fails the check, where a retry with another could hide it.

## Review of the quarantine, the flush claims and an export's tenant

| Change | As strict as before? | Repair |
|---|---|---|
| f1f2ef3: the allocation test suspends the quarantine | Its limits are, and it still catches `request-keeps-its-payload`. But with the build tag `poison`, its bursts no longer ran with the quarantine, which exposes a use after a release | Each kind of request first warms up with the quarantine, and each read burst of a warm-up is compared |
| 1a8ffb5: the model of flush claims after a rebuild | Yes. For a volume that was always synchronous, a missing claim fails as a false one does. The model derives its bound from the forks, and does not read the product's field | None. The new mutation `rebuild-trusts-earlier-flushes` is caught |
| 345938b: `TestNameSelectsTarget` omits the tenant | **No.** It checked the tenant of a volume, a snapshot and a drill. The new scenario checks only a snapshot, after a change of tenant | The simulation checks each export that it opens, and catches `export-without-tenant` |

The test of b6225b6 catches the new mutation `host-serves-ended-generation`. That is the first mutation with an end-to-end test, whose own `go build` did not get the overlay.
The overlay is now in `GOFLAGS`. The mutation still passed until its paths were absolute, because that build runs in another directory.

## Review of the leadership test and of the detection on saturated machines

| Change | As strict as it can be? | Repair |
|---|---|---|
| 4d25781: `TestLeadershipEndsWithoutAMajority` waits on every member | As strict as before. Only the choice of the leader changed, and no document promises that the first leader stays. It fails if a leadership never ends, or is always confirmed. But it passed with the confirmation's expiry removed, since Raft ends the leadership within the same 2 s. The commit did not cause that gap | `TestConfirmationExpiresBeforeLeadershipEnds` fails without the expiry |
| f1f2d87: `TestFaultsOfSaturatedMachinesAreDetected` allows 8% of late disk verdicts | No. An allowance is needed, because the product misses the target: 81 of 1,132 trials exceed 13 s. But 8% allowed 90, set no limit on the delay, and included wrong causes. It passed with `maxSchedulingDelay` at 0, which calls slow disks `network_slow` | A wrong cause always fails, so that mutation is caught. The replay is deterministic, so the limits are its results: 81 late trials and 33 s, and 5 s for the network and the CPU. A new case with disk times multiplied by 20 allows 11 s. slow-nodes.md now states the delay |

In 12 of the 81 trials the recording ends without a verdict, 14 to 21 s after the fault, so their delay is unknown. With a factor of 15, five trials are late. **The product is unchanged.**

## Review of 52786ae

A large write may now wait for one commit of small writes, and both tests allow exactly that. Neither needed a repair.

| Test | Verdict |
|---|---|
| `TestSmallWriteSharesEverySecondCommitWithOneLargeWrite` | As strict. Each small write must still be in the next commit, and each commit's count of large writes is exact. It fails if a large write is always deferred, or never |
| `TestWriteAboveCommitLimitIsNotStarved` | Weaker by the one commit that the product now takes. A second small write competes for the second commit, so the test fails if the deferral repeats |

The fixture now calls the product's `resetForStart`. Neither test measures what the additional commits cost the large writes.

## Tests of full nodes

An independent review found that two tests had lost coverage.

- `TestFailureOfAnyOperation` let the store continue after `ENOSPC` from any open, allocation or sync of a directory. It now accepts that only during the creation of a segment.
- `unpinStandby` no longer left a standby that stays full and unpinned. `TestFailoverReadsTheUnpinnedRangesOfAFullStandby` and `TestForcedPromotionDoesNotServeAStalledCatchUp` have one again.

## Advice after a forced promotion

An independent review found that `TestPromotionIsNotAdvisedWithoutNodeInSecondRegion` had come to check the blocked reason only once after the promotion. It again checks every 100 ms for 10 s that no promotion is advised. It first waits for the text about the lease instead of "recovery waits", because the working owner no longer times out, so no recovery starts.

## Padded heartbeats

`TestRebootCopiesOnlyChangedBlocks` allows a rebooted owner or mirror 0.1 of the changed bytes from other regions, for handshakes and heartbeats. That limit is older than the padding of heartbeats,
which alone takes at least 0.053. The factor was 0.056 to 0.078 in six loaded runs, and 0.109 in one that failed. The limit now adds that minimum.
An independent review found the margin no larger than at a044907. A [slow start](bugs/padded-heartbeats-to-a-starting-node.md) could still exceed it. After that fix, the factor was 0.028 in two runs, and the limit is unchanged.

## Review of all changes since a044907

An independent review ran the earlier form of each test that had lost lines, and restored nine checks. `requireCause` keeps its wait of 1 s, because a node really learns its verdict after the controller.
Four new exemptions of the simulation remain. Without them, 1 to 14 of 300 seeds fail. [The leads](open-leads.md) list the other tests that remain less strict.

## Snapshot names

Every new snapshot needs its ID, so `TestPlainNameDoesNotReachSnapshotOfRecreatedVolume` expects a refusal of the first plain name too, and other tests use the printed URI or expect the new refusal's text.
`TestRelayReachesOnlyItsExport` expects a refusal of the empty name. The two tests of the list of recent names were deleted with the list.

## Generations of an uncompared owner

A lossless fork now begins a generation if the group has a reference copy and its content may change. The simulation's checks took `is_loss_possible` to mean a lossy fork. For such a report (`hasOnlyContentChanged`), they accept a node's loss or a mirror's promotion, and require no time bounds. A new check requires that it loses no acknowledged write.
`TestDrainOfAbsentReferenceNodeUnblocksFailback` and `TestDrainReplacesReferenceMirrorOfGroupWithOneLocalCopy` drain with `force`, which abandoning a reference now needs.
`checkCompletedReport` accepts too low a count in a scenario that sets `hasHiddenOwnerRestore`, which no random seed does. The only evidence of that restore is on an absent mirror, and the scenario checks the list after its return.

## The manual's takeover script

The script in docs/how-to/attach.md now uses `attachment add --device`, and the test machines have no nbd driver. `scripts/postgres-takeover` replaces that one line with the nbdfuse and loop commands that the manual had. Its workload and checks are unchanged, and `TestKernelDeviceFailsAndNeverReconnects` runs `--device --takeover` in a guest.

## Advice to force a promotion

`TestBlockedReasonNamesAbsentOwnerAfterStandbyIsEmptied` waited for advice to force a promotion that would have emptied the volume. It waits for the warning that replaces the advice, and checks the same node name.

## `TestDrillCountsTheWritesOfAWipedWitness`

An emptied witness now [backfills the hole](remote-prefix.md) that its lost disk left, so the two writes that the drill must count as lost came back. The test now also blocks the owner's bulk sessions. Its assertions are unchanged.

## Tail offers

`blockRemoteLog` keeps unconfirmed writes in their region. A stopped owner now has a second path for them, so that fault also loses the tail offers. `TestReportListsWritesOfEarlierEpoch` uses it instead of its own filter. No assertion changed.
`checkShipped` is stricter: it no longer exempts sealed or ended epochs.

## A draining node that becomes the reference copy

Its drain waits for `node drain --force`, by design. The simulation's operator did not give that command, so seed 159 never settled once the tail offers had changed its timing. `forceReferenceDrains` gives it after `operatorDelay`, and only for such a node. The checks are unchanged.

## Closed clients

- The kernel now confirms a local TCP client, so the tests of probes and of the write order use a listener whose clients appear remote. So does `TestAbruptCloseClosesExportWithPendingRequests`, whose closed clients must keep their requests. The assertions are unchanged.
- `TestDisconnectKeepsLimitedWrites` and `TestReconnectionKeepsUnreadWrites` relied on the reconnection that canceled a prepayment before a `DISC`. That prepayment now stays.
  The first test resumes it, and the second causes the reconnection itself.
- `TestLimitedWriteOfClosedClientHoldsNoMemory` waited 20 s for the memory to be taken. It now checks the memory while the limit delays each of two writes.
  `TestFailedReplyKeepsUnreadWrites` likewise waits until the proxy has read the `DISC`, instead of 20 s.
- `TestClosedClientsWriteDoesNotFollowLaterConnectionsWrite` read the memory once, which could precede the release of the successor's own write. It now waits until no byte is held.
- Three tests of owners and proxies without the forwarding option are deleted with that support. The mock controllers, including that of `TestWaitUntilMovedOmitsDeletedVolume`, now obey `omits_unknown_names`.

## The chosen standby region

A standby now returns to its chosen region, so a former owner keeps its copy only after a switchover to that region. `TestSnapshotReaderOfFormerOwnerSharesTheLimits` therefore moves to north instead of west, and still shows its known issue.
That return also reverts the move of `TestAbandonedMoveRestoresProtectionDuringDrainOfFormerStandby`, which is now an assertion. Its expected failure remains, on a volume without a chosen region.

## Renaming a controller

An edit that renames a voter is now refused. `TestConfigurationThatRenamesTwoVoters`, `TestOmittedLeaderWithOutdatedAddressIsReplaced`, `TestOldConfigurationRecoversFromStoppingBothOmittedVoters` and the expected failure `TestVoterWithNewAddressStartsWhileOnlyLeaderIsRenamed` went with the feature. `TestConfigurationThatOmitsAVoterMayChangeNoOtherController` checks the refusal, and the return to the old file.
`TestRenamedControllerLeavesNoVoterBehind` became `TestControllerIsRemovedAndAddedUnderAnotherName`. `TestRunningLeaderIsRemovedFromTheConfiguration` and `TestAddressesOfOmittedVotersSurviveSecondRestart` now omit voters instead of renaming them.

## Hole chunks and the empty export name

`TestIncrementalBackupOfPostgres` required the proxy to send at least the changed bytes. A changed block of zeros is now a hole chunk, so the lower bound is the data that the increment stores.
Its upper bound and its comparison of the images are unchanged. Two tests of `attach` that use the empty export name now listen on a socket called `db`, since no other address accepts that name.

## Mirrors after a burst

`TestMirrorKeepsItsCopyThroughABurstAboveItsDiskRate` was expected to fail, and required a complete copy from a disk that stores nothing, which bounded memory rules out. The tests in `mirror_burst_test.go` and `TestMirrorTakesOverAfterItsOwnerIsKilledInABurst` replace it. The mutation `sealed-mirror-drops-tail` follows its rule to `canDropMirrorBacklog`.

## Two remote copies by default

A synchronous volume now defaults to two remote copies. The simulation's scenario volume and that of `TestWitnessCoversAndThenReplacesAFullStandby` ask for one, so that they test what they did before. `checkStores` expects a whole copy on the witness of a group with two.

## Review of all changes since 91abe14

The review covered the diff of each test, script and mutation that was changed or deleted. No repair exposed a bug in the product.

| Change | As strict as before? | Repair |
|---|---|---|
| `TestAddressesOfOmittedVotersSurviveSecondRestart` omits voters | **No.** It passed when the member saved none of their addresses | It requires both peers after the second start, and catches `omitted-addresses-not-saved` |
| `TestSnapshotIsComparedWithOutdatedStandby` is deleted | **No.** It also compared the snapshots of a current standby, at three horizons | That half is `TestComparisonCoversSnapshotsAtEveryHorizon` |
| `checkCompletedReport` accepts any low count with `hasHiddenOwnerRestore` | **No.** Two older scenarios set that flag too, and the new one got three other exemptions with it | `hiddenLostWriteCount` lowers the bound by exactly the writes that the backup lacks |
| `forceReferenceDrains` | **No.** It would hide a draining reference that is still counted and never compared | It forces only a node that is no counted standby or mirror |
| The tests of abrupt closes and pipelined writes use remote clients | **No.** Local clients now take another path, which lost both checks | Both cover local clients again |
| Plain snapshot names are refused | **No.** An earlier release's snapshot keeps its plain name, and the fixtures' test did not use it | It opens that name in fixtures 1 to 3 |
| `hasOnlyContentChanged` | Yes. Only a lossless fork's report is complete at its commit, and a new check forbids a lost write there | None |
| `blockRemoteLog` loses tail offers, and the wiped witness's drill blocks its backfill | Yes. Both only restore a precondition, and `checkShipped` lost two exemptions | None |
| Scenarios and the test of a full standby ask for one remote copy | Yes. That is the layout that they had | None |
| The mirror's burst, the snapshot reader's region, the forced drains, and the prepayments | Yes. They keep their assertions, or turn expected failures into assertions | None |
| The tests of mixed operation with d70e919 and a044907, of renamed voters and of remembered snapshot names are deleted | They went with their features. The refusals that replace those have tests and mutations | None |
| `TestTenantsAccessToReportOfFormatVersion2` no longer lowers the cluster's version | Yes. It writes the same record, and no running cluster has that version now | None |
| `scripts/postgres-takeover` replaces one line of the manual's script | No. PostgreSQL's takeover does not run on the documented `--device` | None: it needs the nbd driver |
| `.ci/run`, `scripts/test` and `-short` | Each step's failure still fails the run, and CI does not pass `-short`. The simulation, which has one thread, no longer runs under the race detector | None |

### Random faults on unpinned ranges

`TestRandomFaultsOnFullNodes -seeds 3000` failed at 91abe14 too, because no seed reached "ranges unpinned". The default run does not require that path.
By the code, the cause is 3f58d176: a standby now unpins only if its catch-up then fits with 512 KiB to spare, and a random volume has at most 96 KiB. That was not bisected.
`TestRandomFaultsOnUnpinnedStandby` starts its random faults once a large group's standby has unpinned. 245 of 300 seeds check a replica in that state, and every run requires the path.

## The reconciler

Three tests called functions of the deleted planner. `TestLearnerIsRetiredWhenTheStandbyChangesRegion` moved to package `reconciler`, and asserts the whole plan. `TestUnreachableSuccessorThatIsNoPartnerIsRetriedLater` adds its successor with an action, and asserts that it is a learner instead of calling `canSucceed`. One line of `deleted_group_test.go` edits its record without `editFollower`.

The expected failures `TestBlockedDrainOfWitnessDoesNotNameUnrelatedMove` and `TestAbandonedMoveWithoutChosenRegionRestoresProtectionDuringDrain` are now assertions.

An independent review found these tests as strict as before. It ran each mutation that moved to the reconciler, and its named test caught it.

## One remote copy in the end-to-end tests

Three tests in `standby_outage_test.go` and `TestResynchronizationTransfersOnlyWhatChanged` ask for one remote copy. An independent review found them as strict as at 91abe14, whose layout that is. They do not cover a standby's outage with two copies.
`TestQemuAndLibnbdConnectOverTLSOnlyAsTheTenant` uses the snapshot's printed URI. That keeps it strict, since the plain name is now refused for every certificate.

## The rebuilt standby stays in the third region

A standby now returns to its chosen region, so `TestStandbyIsRebuiltInTheThirdRegionAfterRebuildDelay` failed over to west, and no longer used the rebuilt copies. It now runs `volume update --standby north` before west returns. Its faults and assertions are unchanged.

## A deletion skips a waiting FUA write

2 of 24,000 seeds reported an acknowledgement out of order. In both, a FUA write waited for a remote copy, and its volume's deletion ended it with the connection. The next write was then acknowledged. The check for synchronous replies forbids acknowledging the first, and the group's other volumes must continue. The order check therefore exempts exactly such a write, which stays in the log.

## Review of the changes from 36113815 to 787a7c3c

Two were weaker than necessary, and are repaired.

| Change | Verdict |
|---|---|
| `needsAcknowledgement` | The old check was wrong, since it required a reply that the check for synchronous replies forbids. But the exemption also covered an asynchronous volume, whose FUA writes wait for no remote copy. It now requires a volume that has been synchronous. The two seeds were not rerun, and no directed scenario covers the exemption |
| `TestStandbyIsRebuiltInTheThirdRegionAfterRebuildDelay` chooses north | As strict, by reading. The update follows the assertions about the automatic rebuild, and the failover must still use the rebuilt copies. `TestStandbyReturnsToChosenRegionAfterSubstitution` covers the return |
| The path `is_full_witness becomes ...` also counted a change of role or state | Weaker. An exchange of roles satisfied the tests that require a dropped copy. The earlier condition is restored, and those tests pass with it |
| The reconciler's eviction case sets `IsEvictingWitnesses` instead of `IsFull` | As strict. It follows the rule's new input, and expects the same plan |
| The other four files | They only gain tests |

## A host's next run

`TestKilledHostNoticesLossWithinGeneration` models a kill by undoing a stop. It now restores the position files too, kills both runs, and also requires that a lossless fork is served.
`TestKernelDeviceIsProtectedWhileMounted` reaches its fenced state with `--takeover`, after it has checked the refusal and the resumption.

A model that wrote none of these changes has reviewed them:

| Change | Verdict |
|---|---|
| `TestKilledHostNoticesLossWithinGeneration` | Stricter. It asserts the exact failure, and none after a lossless fork. It copies the files before the stop, so it depends on nothing that a stop saves |
| `TestKernelDeviceIsProtectedWhileMounted` | Stricter. It asserts the refusal and a write after the resumption, and keeps its later checks |
| `TestExclusiveAttachmentWaitsForWritesBeforeDisconnection` | Stricter. The expected failure is an assertion, with the same workload |

## The search for leftover devices

`TestKernelDeviceAdministration` searched `/dev` for leftover links, and found the running host's directory in `/dev/shm`. The search now stays on the filesystem of `/dev`, which holds the links.

## Unequal controllers and the output of `init`

A model that wrote none of these changes compared each with its earlier form.

| Change | Verdict |
|---|---|
| `TestLoadNamesTheCauseOfEachError` expects another message for 3, 1 and 1 controllers | As strict: the same input is refused. No case covered the limit of three in a region, so one with four is added |
| `TestInitRejectsBadInputWithoutWriting` expects another message for 2, 1 and 1 controllers | As strict: the same input is refused |
| `TestInitAssignsFailureDomains` expects the list of domains instead of `--bootstrap` | As strict: `init_test.go` still requires `--bootstrap`, with the controller's name |

## The default of `backfill_rate`

`TestLoadAppliesDefaultsAndResolvesPaths` expects no limit, which is the new default.

## The order in which archive holders are wiped

`wipeArchiveHolders` wipes the same two stores, but the group's owner last. If the other holder was the witness and the standby was down, the earlier order destroyed the owner's and the witness's stores within one recovery, which rightly needs a forced promotion. Which node held the second copy depended on the seed.

## A report that waits for its mirror

`TestMirrorRepairsLostWriteAfterRebuildDelay` waited for a `complete` report while the old owner had restarted and its mirror was down. That answer is wrong if the owner's disk was restored, which only the mirror can tell. The test now waits for the same facts in the record: the whole list and its second copy. It also requires `open` until the mirror returns, and `complete` afterwards.

## The allocator's limits

A rebuilt standby is now evicted at 94% instead of 89%. These changes have had no independent review.

| Test | Change |
|---|---|
| `TestEvictedCopyLeavesTheVolumeDegraded` | Grows the node to 96% instead of 92%, and still requires the eviction |
| `TestRebuiltCopyIsKeptOnceItHasTheOnlyRemoteCopyOfARange`, `TestRebuiltCopyIsKeptWhileItsOwnerIsSilent` | Fill the node to 95% instead of 90%. At 90% they would pass without their rules |
| `TestOverwritesSucceedAfterEviction` | Is `TestOverwritesSucceedOnNearlyFullRebuiltStandby`, with the same workload, and requires success |
| `TestFastWriterGetsTheSpaceOfAWitnessCopy` | Requires the success of every write, and so repeats none |
| The mutation `first-copy-resumes-at-once` | Names the new `TestPausedBackfillResumesOnlyWhenAReplyFits`. Its scenario is unchanged, but that copy now waits for a reservation and never reaches the rule |
| `TestUnpinnedCandidateAppliesItsTrimsFirstAndReservesTheirSpace` | Reads the same sum from the allocator |
| The record of `startTestMirror` | Has a standby. Without one the mirror's copy is the group's second, which stays up to 89% |

## Statistics of volumes

| Change | Reason |
|---|---|
| `TestMonitorReachesOnlyStatusAndListings` permits `GetVolumeCounters` | The new call changes nothing, and a monitor reads the same counters at `/metrics/volumes`. Every other method keeps its expectation |
| `TestMetricsReferenceIsCurrent` also scrapes `/metrics/volumes` | The reference covers the new path |

## Admission

| Change | Reason |
|---|---|
| The fixture `sharedNode.startNextCommit` ends a bulk pause | Its loop runs no timer, so a paced write would wait forever. No expectation changed |
| The expected defaults of `Replication` have a fifth field, 0 | `guaranteed_bandwidth` is new |
| `TestStatusWarnsOfALinkBelowTheGuarantee` submits more writes when the link falls | It timed out for one seed, presumably because the first burst ended too soon. An idle link causes no warning. With the load, the warning takes 3 to 20 s |
| The tests of `flow` call `addSample` without its queue delay | Each passed 0 |

## Replicas while a region is down

These follow from the [replica policy](replica-policy.md), and have had no independent review.

| Test | Change |
|---|---|
| `checkFollowers`, and the reconciler's `checkTransaction` | Two counted followers may share a region while the third is not active. The final check now requires separate regions |
| `checkRecordSettled` | A group need not have returned to a node that was slow, if `rebuild_delay` exceeds the timeout. Two scenarios of slow nodes shorten that delay, and so still require the return |
| `failOverWithoutFormerOwner` | The corrupted owner's new mirror may hold the same wrong block |
| `TestFailbackReusesFormerMirror` | Permits one copy for the mirrors of the failover's region |
| `TestFailbackCancelsReturnToAnotherRegion` | Uses one local copy, since a full mirror would take over |
| `TestDrainOfWitnessDuringOutageNamesItsReason` | Blocks backfills, so that no new standby ends the drain |
| `TestMirrorSharesItsOwnersDomainOnlyWithoutAnAlternative` | Replaces the test that required no mirror in that case |
| `TestUnreachableSuccessorThatIsNoPartnerIsRetriedLater` | Has six nodes in the domain, so that two still exchange no heartbeats |
| The reconciler's transitions with a failed region | Also add a witness or a spare |

## Reviews of the entries from "A host's next run" on

Two models that wrote none of the changes compared these entries with their diffs. They found each test as strict as before, or justified by a documented change, with these exceptions:

| Change | Verdict |
|---|---|
| `checkTransaction` | It also let a mirror share a region with a remote follower. That exemption is removed |
| `checkRecordSettled` | Weaker: with a long `rebuild_delay`, no run requires the return to a node that was slow. Two scenarios with a short delay require it |
| `TestSaturatedLinkKeepsTheGuaranteeForLightGroups` | Weaker than `TestSaturatedLinkKeepsItsMeasuredBudget`, which it replaced: it no longer bounds a heavy group's exposed bytes. Repaired below |
| `TestStatusWarnsOfALinkBelowTheGuarantee` | Its workload changed after a timeout whose cause is only presumed |
| The tests of the Kubernetes driver, the store's fixture writer and its deferring filesystem | Reviewed below |

## The documented disk size

| Test | Change |
|---|---|
| `TestRegionLossAtTheDocumentedDiskSize` | For a while it only logged refused overwrites and missing copies. It is again what it was before, byte for byte |
| `checkRetention` of the simulation | A follower could drop its data only once another was complete through its end. Now it also may if a follower of the same region has confirmed one range that contains all of it. The rule between regions is unchanged. The mutation `witness-released-beside-a-hole` fails the new rule |
| `fillNodeExactly` | After `fillNodeUntil` it overwrote that filler, so a part of its fill was garbage, which a node now frees. It writes another volume, and reaches the same fill with live data |
| `TestWritesWaitOnlyWhileAMirrorCopyGivesWay` | It runs no tick, so it marks its filler as measured. The assertions are the same |
| `TestRebuiltStandbyOfVolumeWithFullMirrorIsEvicted` | It was an expected failure, and is an assertion |

## Claims by clones

| Test | Change |
|---|---|
| `TestCSIDeletesRestoreOfDeletedSnapshot` | Its claim joins an existing group, since any other is now a clone. Its assertions are the same |
| The writers of the format 4 fixtures | They add unfilled clones. The store's writer makes a third small commit, so that the last has a frame copy wherever a segment begins |

## A failover without a reachable full copy

`TestRegionFailsOverWhileAbsentStandbyIsReplaced` expected a failover that no system could perform. `TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable` replaces it, keeps its assertions, and adds the return of each copy ([why](bugs/failover-waits-for-former-standby.md)).

The simulation's `checkRecoveryWithinRegion` required every promotion of a mirror to be lossless. It now permits a loss if the report's reason is `region_loss`. Its other rules, and the checks of the loss window and of the report, apply to that promotion too.

## Review of the remaining entries, and of the guarantees

A model that wrote none of the changes read every hunk of the diff from 91abe14 that removes a line from a test. No restored fault test failed.

| Change | As strict as before? | Repair |
|---|---|---|
| `TestSaturatedLinkKeepsTheGuaranteeForLightGroups` | No | Two tests bound the exposed bytes: a heavy group's by the measured budget, and light groups' by the share |
| `checkRecordSettled` | No | `waitUntilReturned` waits for the probation's end, and requires the return. 6 of 1,500 seeds wait there. A new scenario has the default delay |
| `TestStatusWarnsOfALinkBelowTheGuarantee` | Yes, and the presumed cause is right. With the old workload, seed 1 had 101 writes left a second after the fall, and none after 3 s, which is one sample | It asserts the documented 20 s. The four seeds take 3 to 9 s |
| The scenario `TestCopyOfUnheardFullWitnessCounts` became a unit test, without an entry | No | It is back as `TestVolumeIsDegradedAfterFailoverToFullWitness` |
| `TestWriteThatWasFirstSentWithoutItsNumberTakesEffectOnce` is deleted | No. The client now refuses such a node, but nothing tested that | `TestDialFailsIfServerRefusesWriteNumbers` |
| `client/upgrade_test.go` is deleted | No. The settings that a controller of 91abe14 ignores had guards, and no test | `TestSettingsThatAnEarlierControllerIgnoresAreErrors`. The Go client and `create --no-wait` do not notice an ignored `remote_copies`; the upgrade steps put clients last |
| `fork_confirmation_test.go` | Stricter. Its three expected failures are assertions, two of them in `remote_hole_test.go` | None |
| The simulation's `upgrade_test.go` | Yes. The features that it refused are in every live format now, and three other files test the gates of format 4 | None |
| `TestBudgetFollowsALoadFromIdleWithinASecondAndAHalf` requires 75% instead of 80%, without an entry | The code gives 77%, and has not changed since the test was written. It is no fault test, and its upper bound is the same | None |
| The scaled exposures of `guaranteed_bandwidth_test.go` | Yes. They follow `guaranteeTime`, and the bound that protects the loss window is lower | None |
| The Kubernetes driver's tests | Yes. Each keeps its cases and assertions, and the sanity test gains encryption | None |
| The fixture writers and the deferring filesystem | Yes. They only add content, and no released fixture changed. The channel holds two writes because a commit starts two | None |
| `TestRandomFaultsOnUnpinnedStandby` | Stricter. Every run requires the path, instead of only a long one | None |
| The search for leftover devices, the statistics, and the renamed thresholds | Yes | None |
| `TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable`, and `checkRecoveryWithinRegion` | Yes. The first keeps each assertion. The second excuses only a region's loss, which the other checks bound | None |

Three sentences of the guarantees were narrower than at 91abe14. That release's code kept none of the wider promises.

| Sentence | At 91abe14 | Achievable? | Result |
|---|---|---|---|
| A flush waits only once a copy's loss is known | It never waited | No. A node that is down without its disk looks like one with it. Data is lost if the home region is lost too | An inherent limit, with an expected failure. The sentence omitted that a controller must register the node |
| A draining, replaced reference is not compared | The drain discarded it | Yes. A divergent copy kept its export name, although the correct one was up | [Fixed](bugs/uncompared-copy-becomes-reference.md) |
| A lost reference keeps the export name | The name stayed, and the report was `complete` | Yes. A divergent copy kept its name permanently | Fixed, in the same entry |

Those fixes changed two checks of the simulation. `forceReferenceDrains` is deleted, which is stricter.
`hasOnlyContentChanged` also accepts the epoch that follows a lossless report whose comparison has become impossible.
`TestEachNodeFailsInTurnWhileRegionIsDown` also stops each node cleanly, between the kills and the wipes. Its limits are unchanged.

## Overwrites on full nodes

A standby at its limit now [stores overwrites](bugs/provisioned-ranges-get-enospc.md), so some scenarios no longer reached their state.

| Test | Change |
|---|---|
| `fillStandbyAndStopItsStream`, `TestTrimRestartsTheStreamOfAFullStandby` | Stops the stream with a new block instead of an overwrite |
| `TestOverwritesThatFillAFollowerAreRefusedFirst/witness` | Fills the standby to 107% instead of 97%, so that the overwrites still go to the witness |
| `TestOverwriteSucceedsWhileBothFollowersAreAtTheirLimit` | An expected failure, replaced by the assertions of `TestOverwritesSucceedOnFullNodes` |
| `TestProvisionedRangesAreWritableOnFullNode` | Divided into one test for each rule. The allocated range is no longer under a snapshot, where `ENOSPC` is an inherent limit. It is overwritten four times, and must succeed |
| `TestOnlyListingsOfContextsAcceptWildcards` | Also expects `x-epochvol:copy-on-write` |

## Review of the changes from 54ff5ce4 on

A model that wrote none of them read every removed line. Two checks were weaker than necessary.

| Change | As strict as before? | Repair |
|---|---|---|
| `checkRecoveryWithinRegion` | No. The product keeps its promises: the region is lost, the owner is out of reach, and the loss is within the window and reported. But the check excused every mirror after a region's loss | The mirror must have a copy, no running owner or remote follower may have sealed one, and every remotely confirmed write must survive. It catches the mutation `returned-mirror-preferred-to-standby` |
| `checkRetention` | No. The release is safe only while the other follower keeps the ranges. The check compared ends, so it missed an eviction, also of a complete copy | `checkInheritedRanges`. It catches the mutation `eviction-drops-released-log` |
| `hasOnlyContentChanged` | Yes. The new case is one epoch, whose generation promise 6 requires, and `checkNewEpoch` forbids any lost write there | None |
| `TestRegionFailsOverWhileAbsentStandbyIsReplaced` | Stricter. It was an expected failure. Its successor keeps its assertions, and proves that no running node has the first write | None |
| The overwrite under a snapshot in `provisioning_test.go` | Yes. It was an expected failure, which required only the error `ENOSPC`. `TestOverwritesUnderASnapshotObeyTheLimits` requires that too | None |
| `fillNodeExactly` | Stricter. All of its fill is now live | None |
| The scenarios that stop a full standby's stream | Yes. Each reaches its earlier state, and `TestOverwritesSucceedOnFullNodes` has the earlier workload | None |
| `TestRegionLossAtTheDocumentedDiskSize`, the expected failures that became assertions, `checkLiveness`, the clean stops and the warning's delay | Stricter | None |
| The clones in the model and the fixtures, the restore into a group, the new NBD context, and the measured filler of `TestWritesWaitOnlyWhileAMirrorCopyGivesWay` | Yes. No assertion is removed | None |

## Review of the changes from fd778b46 on

Models that wrote none of the changes compared the tests with that commit. These were weaker, and are repaired as far as the product passes.

| Test | What it had lost | Repair | No longer checked |
|---|---|---|---|
| `TestFleetStaysEvenThroughFailoverAndFailback` | Groups that had moved for load were exempt from the count of peers, and any number of `hot_node` moves from the count of pauses | No group may be exempt before the failback. After it, at most 8 are, with at most 8 such moves. The model has 4 and 3 | That a failback pauses only its own volumes, and leaves an owner at most 16 peers. A moved group keeps its former owner's standby, so one owner has 18 |
| `TestOverfullNodeShedsStandbysToFewPeers` | It shares that count of peers | No group may be exempt | Nothing |
| `TestNodeWithSaturatedCPUsShedsOnlyItsExcess` | The case without reads, and a delay that outlasts the shedding | The first is back, and the node must never be declared slow. `TestLastingSaturationShedsEveryGroupWithoutAVerdict` has the second | That a delayed node keeps its share. Without reads it kept all 36 volumes, and now keeps 19. Under a lasting delay it kept at least 18, and now has none after 12 s, or 24 s with reads. [Long delays](../docs/how-to/node-failure.md#slow-nodes) now shed load by design |
| `TestLinksCarryTheLoadToLateFollowers`, `TestTimelyWitnessHidesALateStandby` | They required 99% of all submissions, but not replies to 85% of each volume's load | At the old tests' delay of 200 ms, and behind a timely witness, each volume needs 85% again, from the old warm-up of 3 s on. At 400 ms it needs 75% | The replies are counted over 7 s instead of 2. In the old 2 s the worst volume has exactly 85% at 200 ms, which leaves no margin. If all followers' machines are 400 ms late, it has only 18% to 37% there, and 80% to 85% over 7 s. A node has 8 volumes instead of 4 |
| `TestFullStoreKeepsWorkingAndRecovers` | Its bound on the empty store's size came from the product's count of spare files | The constant of 6 segments is back for 4 and 16 MiB | The store of 2 MiB may take 7. It takes 6.5, since its half-full log segment requires a third spare file |

| Change | As strict as before? |
|---|---|
| 3e02c918: `checkSpaceRefusal` | Slightly weaker, with reason. An owner decides on a follower's last report, so the check accepts a refusal after the follower has regained space. It requires both that report and a fill above the limit within the last 5 s, which it measures itself. The owner's own fill gets no such allowance |
| c239de9a: `TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent` | Weaker. It now hides the record only at a new revision. The other case is an open bug, with the expected failure `TestRecordLostAtTheNodesRevisionIsNotReportedAsAbsent`. The record also returns at a new revision, although the four seeds pass without that. 6da493d7 only added a test |
| 38b5fa99: the mutation `no-lease-wait` names a scenario instead of the random seeds | Yes. The edit is the same, and the scenario's first seed fails with a read after the fence |
| `TestSmallWriteOvertakesABulkWriteThatWaitsForTheBudget` | Slightly weaker: it runs without injected pauses |
| `TestRestoredOwnerSuppliesItsPrefixWithoutAController` | Slightly weaker: it waits for one round of leases |
| `hasOnlyContentChanged` | Slightly weaker: it also accepts the reason `disk_loss` |
| The collector's expected failure became assertions | Slightly weaker. Collection still waits for the index if the victim holds index pages, or if 8 relocations are queued |

## Review of the changes from b501b836 on

A model that wrote none of the changes compared every changed or deleted test, model and mutation with that commit. These were weaker, and are repaired.

| Test | What it had lost | Repair |
|---|---|---|
| `TestTakeoverDoesNotWaitForAStalledFollower` | The mirror's case, and its known issue. Its replacement allows `node_timeout` | The old case still fails, with 19 s against 6 s. It is the expected failure `TestTakeoverDoesNotWaitForAStalledMirror` |
| `TestSecondRemoteCopyKeepsUpBesideSaturatedLinks` | Half of its 10 s of samples, and the injected faults of calls | Both are back, and it passes |
| `TestOutageFollowersReturnToSeparateFailureDomains` | It polled for up to two minutes more | The old delay is back |
| `TestClonesAreFilledAfterNodeFailureDuringTheirSpreading` | The case of 6 clones | Back beside those of 26 |
| `TestRebuiltCopyIsKeptWhileItsOwnerIsSilent` | The complete copy, and any look at the store | It checks the fill, and `TestCompleteRebuiltCopyIsKeptWhileItsOwnerIsSilent` is the old test |
| `TestRebuiltCopyIsKeptOnceItHasTheOnlyRemoteCopyOfARange` | Unchanged, but it no longer caught its mutation, since no complete copy is evicted | It requires that the copy stops being optional, and catches the mutation again |
| `TestRebuiltStandbyOfVolumeWithFullMirrorIsKept` | The check that the absent standby is not counted | Back, with one of the rebuilt store |
| `TestEvictedCopyLeavesTheVolumeDegraded` | Its mutation survived, since the controller now corrects the owner's state | It also reads the owner's state |
| `mayRetainOverwrittenBlocks` | A clone's base on any standby excused `ENOSPC` | Only that on a full standby does |
| `requireCorruptBlockCount` | It took an unknown count for 0 | It requires a count |
| `TestNewCopyEvictsOnlyFurtherCopies` | The case with transient bytes | Back |

| Accepted change | Reason |
|---|---|
| Tests that required the eviction of a complete rebuilt standby, or one for a reservation | They required the bugs. The eviction of an incomplete copy is still tested |
| `TestOverwritesSucceedOnNearlyFullRebuiltStandby` uses a filler | The overwrites and the fill are the same. With the old growth, one seed gets `ENOSPC` at 91%, which is the documented cost of keeping the copy |
| The mutation `eviction-drops-released-log` is deleted, and `former-standby-dropped` names a unit test | Both need the eviction of a complete copy, which only 77829a80 does. `retainWitnessLog` now has no mutation |
| `clone-without-remote-copy`, `retire-slow-mirror-of-crashed-owner` and `rebuilt-standby-evicted-early` name other scenarios | Their edits are the same |
| `loseEveryFullCopy` waits `node_timeout` | That was its old duration. Without the wait, its assertion reads the incidents in another order |
| `TestLossWindowHoldsIfACrashDiscardsReorderedLog` exposes the arrived blocks | The real transport does so. With 576 KiB unreadable instead of 64, as for compressed chunks on four stripes, the worst lag is 4.85 s |
| The model accepts a seal from memory | It raises no floor, and the checks of leases, stale reads and confirmed writes are unchanged |
| A `disk_slow` mirror stays counted, a silent standby is suspended, and an evicted mirror moves | The old expectations were the bugs. The limits of latency are unchanged |
| `TestNewLeaderKeepsANodeThatOtherRegionsHeardRecently` reads the incidents | The suspension no longer shows a false timeout |
| Two scenarios pause the former mirror during a failback | The move would otherwise compare it first, which has its own test |
| Fills follow `MirrorCopyLimit` | The limit itself moved by one point |
| `checkMinFullCopyCount` allows an unknown count for 2 s | The lower bound must hold in every listing |
| `TestRecoveryIsBoundedAfterAnOutageOfTheStandbysRegion` | It now asserts the bound. The case that remains is a new expected failure |

The review ends at cc144191, whose later changes only add cases. Of 26 mutations that name these tests or their neighbours, three survive the named test, and did so at b501b836 too: `owner-releases-reference-copy`, `region-ignores-returning-standby` and `region-ignores-unreached-former-standby`. The whole package was not run against them.

Two later changes were read by someone who had not written them. `TestWitnessKeepsRelayedRangesThatARepairAwaits` gives its witness the lease that a discard now needs, and `TestFillEndsAlthoughItsSourceIsOverwritten` uses shared helpers. Both keep their assertions.

## Review of the changes from cc144191 on

A model that wrote none of the changes compared every changed or deleted test, model and mutation with that commit. These were weaker, and are repaired.

| Test | What it had lost | Repair |
|---|---|---|
| `TestVolumeSurvivesOwnerCrashAfterDelayedMirror` | The idle volume whose owner crashes 2 s after the verdict, and the injected faults of calls | That case is `TestIdleVolumeSurvivesOwnerCrashJustAfterVerdictOfDelayedMirror` |
| `TestDrillRefusesEmptyStandbyWhileOwnerIsSilent` | The refusal, since the drill now opens on the witness | `TestDrillRefusesEmptyStandbyWhileOwnerAndWitnessAreSilent` requires it |
| `TestDrillRefusesStandbyThatHasReceivedNothing` | It accepted a refusal or a drill at both delays | After 10 s it requires the drill. At once, the result depends on the seed |
| `TestKernelDeviceSurvivesKillDuringResize` | The killed process had 5 minutes for its exit instead of 20 s | The 20 s are back, and it passes |
| `TestDeviceServerHasItsOwnPod` | It accepted a Deployment | It requires a DaemonSet |

| Accepted change | Reason |
|---|---|
| Nine expected failures became assertions | Each keeps its fault, and its limit or a lower one |
| The tests of a host's journal lose a write in every run | Stricter: a skip is gone |
| `TestKernelDeviceSurvivesKillDuringResize` looks for the freeze in the root cgroup | The child runs there now. The kill still waits for the freeze. The test repeats a resize whose freeze it has missed, and fails after four |
| 7678f7c4 admits any number of children before the one that sends the reply | A repeated drain starts more of them. The instant of the kill and the assertions are unchanged |
| `TestLossWindowHoldsThroughARestartOfBothNodesDuringBursts` runs 8 seeds, where the expected failure searched 200 | They include seed 0, which failed. `-all-interruptions` runs 72, and a directed test covers the main cause |
| The expected failure of a shared uplink has bursts instead of a restart, and accepts up to 10 s | The restart is now an assertion, and the row gives the new figure |
| The fixture `newLaggingOwner` has a confirmed fork | So has every owner with an acknowledged write. No assertion changed |
| The fake kernel withholds a read instead of a trim, and `TestOnlyOneSmallReadIsWithheld` replaces the test of flushes | No flush is withheld any more. The test of the wait also detects a repeated reply |
| The simulation's `editResponse` and `editGrant` | They are unset by default, and the model inspects a response before its edit. They only remove fields, and so cannot show another difference of 77829a80 |
| `TestRunningOwnerWaitsForAFollowerAfterUnfencedRebuild` has a node that ignores the fence | The assertions are the same. The fenced case is served, and `rebuild_fence_test.go` checks that no missed epoch serves. Its mutation replaces that of a forced rebuild, whose test remains |
| `TestEarlierReleaseIsNotRegisteredAfterAVolatileSeal` is deleted with its rule | Its replacement checks the promise itself: the old owner answers no read |
| `TestDrainOfFirstOwnerEndsWhileHoldersRegionIsFailed` no longer restores the region | It requires the drain's end before that |
| `hasOnlyContentChanged` also accepts a promotion after the loss of the owner's store | See below. The report's bounds and its claims of flushes are then unchecked, but `checkNewEpoch` requires that such an epoch has lost no write |

Seeds 9512020 and 9519061 failed at c1ab2b4f, since a report had no `acknowledged_until_time`. The owner's disk was lost, and an operator's promotion of an uncompared standby preceded the automatic recovery. The fork was lossless, so the complete report has no lost write to bound, and only the content may have changed. The check already allowed that for the reason `disk_loss`. It now also does for a promotion after the owner's store was lost.

Eight mutations that name these tests or the three earlier survivors were run again, and each was caught.

### The list of bugs

| Finding | Change |
|---|---|
| The busy volume with a slow mirror had become a limit, although [a fix with a cost exists](bugs/owner-crash-after-slow-mirror.md) | It is a bug again |
| A rebuild beside nodes of 77829a80, and an incident during an election, were only caveats of the manual | Each is a bug with a test. The first shows a stale read |
| A takeover after a switchover, new data without a controller, a host's unreadable certificate and the cancelled drain of a down node were only in the journal | Each is a bug with a test |
| Two bugs had no test | Both have one. The restart during bursts was worse than listed: up to 6.04 s instead of 5.3 s |

The review ends at 00934876.

## The backup recipe's tests

[`epochvol backup`](backups.md) replaced the recipe, and so its four tests.

| Removed | Replacement |
|---|---|
| `TestIncrementalBackupOfPostgres` | `TestBackupOfPostgresSurvivesFaultsAndTheClustersLoss` |
| `TestIncrementalBackupOfZerosAndResize`, `TestIncrementalBackupChain` | `TestBackupChainRestoresAtEveryKeptPoint`, `TestChainOf200BackupsRestoresAtEveryKeptPoint` |
| `TestBackupRecipeRefusesToBreakItsChain` | None: the command names its own objects, and overwrites none |
