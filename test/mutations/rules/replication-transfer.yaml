- name: hole-closes-early
  rule: A hole closes only when the follower holds what overwrote its versions during the scan
  test: TestHoleStaysOpenUntilOverwritesArrive
  edits:
    - file: internal/replication/transfer/backfill.go
      old: "hole.RequiredEnd = max(hole.RequiredEnd, result.Horizon)"
      new: ""
- name: fetch-discards-versions
  rule: A fetch only adds data; it does not treat its fork as final
  test: TestSeeds
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "\t\t\treturn err\n\t\t}\n\t}\n\treturn nil\n}\n\n// fetchNextRange"
      new: "\t\t\treturn err\n\t\t}\n\t}\n\tg.replica.RaiseHorizon(store.Sequence(fetch.Fork))\n\treturn nil\n}\n\n// fetchNextRange"
- name: mirror-closes-hole-against-volatile
  rule: Only stored records count toward closing a mirror's hole
  package: ./internal/replication
  test: TestMirrorClosesHoleOnlyWithStoredRecords
  edits:
    - file: internal/replication/transfer/backfill.go
      old: "state.End < requiredEnd"
      new: "state.End < requiredEnd && (!g.replica.GetState().IsMirror || len(g.replica.GetTailRecords(store.Range{Start: requiredEnd - 1, End: requiredEnd}, 1)) == 0)"
- name: fetch-omits-mirror-tail
  rule: A fetch stores the tail of a mirror
  package: ./internal/replication
  test: TestFetchStoresTheTailOfAMirror
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "g.replica.StoreMirrorTail()"
      new: ""
- name: fetch-not-durable
  rule: The candidate's fetched records are durable before the commit
  test: TestSeeds
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "\tm.node.AwaitDurable(task)\n"
      new: ""
- name: fetch-without-pin
  rule: A fetch pins the end of the range that it fills
  package: ./internal/replication/transfer
  test: TestVerificationDoesNotReleaseThePinOfAFetch
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "return g.replica.AddPin(end, math.MaxInt64)"
      new: "return &Pin{Sequence: end, Expiry: math.MaxInt64}, nil"
- name: unsealed-follower-takes-tail
  rule: Only a sealed follower stores a mirror's tail of its own epoch
  test: TestUnsealedFollowerRefusesTheTailOfAMirror
  edits:
    - file: internal/replication/transfer/tail_fetch.go
      old: "storeRecords = r.bufferTailRecords"
      new: "storeRecords = r.storeTailRecords"
- name: late-tail-counts-as-timely
  rule: A tail that arrives after the loss window is a breach
  test: TestTailThatArrivesLateCountsAsABreach
  edits:
    - file: internal/replication/transfer/tail_fetch.go
      old: "if r.manager.getTime() < time.Duration("
      new: "if r.manager.getTime() != time.Duration("
- name: tail-fetch-restarts-record
  rule: A tail's fetch continues a partly sent record
  test: TestPartlySentWriteContinuesAfterTheOwnersCrash
  edits:
    - file: internal/replication/transfer/tail_fetch.go
      old: "if len(prefix) > 0 {"
      new: "if false {"
- name: fill-frees-nothing
  rule: A fill frees its source's replaced blocks as it advances
  test: TestFillEndsAlthoughItsSourceIsOverwritten
  edits:
    - file: internal/replication/transfer/base_fill.go
      old: "\tm.store.NoteBaseProgress(g.id, cursor)\n"
      new: ""
- name: uncompared-owner-resets-copies
  rule: An owner that took over before its comparison discards no other copy
  test: TestUncomparedOwnerDiscardsNoCopyAfterSecondRegionFailure
  edits:
    - file: internal/replication/transfer/verify.go
      old: "g.getRecord().GetReferenceCopy() != nil"
      new: "false"
- name: placeholder-without-wait
  rule: A copy waits for a silent replica that may hold a corrupt block
  test: TestBackfillWaitsForAbsentCopyOfCorruptBlock
  edits:
    - file: internal/replication/transfer/repair.go
      old: "return now-w.startTime >= repairTimeout"
      new: "return true"
- name: repair-stops-at-first-block
  rule: A read repairs every corrupt block that it meets
  test: TestReadRepairsTheBlocksAfterAnUnrepairableOne
  edits:
    - file: internal/replication/transfer/repair.go
      old: "slices.Clone(corruptions), func"
      new: "slices.Clone(corruptions[:1]), func"
- name: fetch-ignores-horizon
  rule: A fetch refuses a source that no longer has the state at the end of the scan
  package: ./internal/replication/transfer
  test: TestFetchRefusesASourceWhoseHorizonHasPassedTheFork
  edits:
    - file: internal/replication/transfer/fetch_versions.go
      old: "case !g.canCloseHole(hole, result.Horizon):"
      new: "case false:"
- name: prefix-scan-covers-hole
  rule: The blocks before the cursor of a prefix scan still need the rest of the hole
  package: ./internal/replication/transfer
  test: TestRecoveryFetchesNoVersionThatTheRelayHasReceived
  edits:
    - file: internal/replication/transfer/hole_progress.go
      old: "return []*wire.Hole{prefix, rest}"
      new: "return []*wire.Hole{prefix}"
- name: relay-beside-stream
  rule: A relayed record is dropped if the owner's stream has delivered it
  test: TestRelayedRecordArrivesAfterTheOwnersStream
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "case end > g.replica.GetState().Horizon:"
      new: "case false:"
- name: scan-without-receipts
  rule: A scan copies the receipts of its hole
  package: ./internal/replication/transfer
  test: TestScannedVersionsKeepTheirReceipts
  edits:
    - file: internal/replication/transfer/backfill.go
      old: "g.manager.store.MergeReceipts(g.id, new(receipts.CopyRange(hole.Start, hole.End)))"
      new: "_ = receipts"
- name: fetch-without-receipts
  rule: Records that are fetched into a hole keep their receipts
  package: ./internal/replication/transfer
  test: TestRecordsFetchedIntoAHoleKeepTheirReceipts
  edits:
    - file: internal/replication/transfer/fetch.go
      old: "g.manager.store.MergeReceipts(g.id, &receipts)"
      new: "_ = receipts"
- name: full-standby-keeps-pins
  rule: A standby without space for its holes unpins its ranges
  test: TestFreedSpaceReachesAFullStandby
  edits:
    - file: internal/replication/transfer/unpinning.go
      old: "g.manager.store.UnpinRanges(g.id)"
      new: ""
- name: exposed-standby-unpins
  rule: The only remote state of a group stays pinned
  test: TestExposedGroupRegainsProtectionOnANearlyFullStandby
  edits:
    - file: internal/replication/transfer/unpinning.go
      old: "case owner.Protection == wire.Protection_PROTECTION_EXPOSED && g.getCompleteEnd() > 0:"
      new: "case false:"
- name: catch-up-not-admitted
  rule: No fill limit applies to a catch-up whose result fits
  test: TestFullStandbyCatchesUpOnMissedOverwrites
  edits:
    - file: internal/replication/transfer/unpinning.go
      old: "g.backfill.admittedThrough = end"
      new: ""
- name: rebuilt-standby-never-unpins
  rule: A complete rebuilt standby catches up in place
  test: TestFullRebuiltStandbyCatchesUpInPlace
  edits:
    - file: internal/replication/transfer/unpinning.go
      old: "OptionalCopy != nil && g.getCompleteEnd() == 0"
      new: "OptionalCopy != nil"
- name: transfer-omits-horizon
  rule: A fetch carries the source's horizon
  test: TestSeeds
  edits:
    - file: internal/replication/transfer/fetch_versions.go
      old: "\tg.replica.RaiseHorizon(span.End)\n"
      new: ""
    - file: internal/replication/transfer/fetch_versions.go
      old: "\tg.adoptSourceHorizon(hole, store.Sequence(hole.RequiredEnd))\n"
      new: ""
- name: backfill-omits-horizon
  rule: A backfill carries the source's horizon
  test: TestBackfillCarriesHorizonToMirror
  edits:
    - file: internal/replication/transfer/backfill.go
      old: "\tg.adoptSourceHorizon(g.getHoles()[0], requiredEnd)\n"
      new: ""
- name: pin-outlives-its-state
  rule: Closing a hole removes the pins whose state its source may have discarded
  test: TestVerificationRefusesStateThatTheRelayOmitted
  edits:
    - file: internal/replication/transfer/fetch_versions.go
      old: "End: horizon})"
      new: "End: store.Sequence(hole.End)})"
- name: verification-releases-any-pin
  rule: A verification reads and releases only the pins that an owner has requested
  package: ./internal/replication/transfer
  test: TestVerificationDoesNotReleaseThePinOfAFetch
  edits:
    - file: internal/replication/transfer/verify.go
      old: " && pin.isForDigest"
      new: ""
- name: fetch-is-never-urgent
  rule: A recovery's fetch has its own part of each commit
  package: ./internal/replication/transfer
  test: TestRecoveryFetchDoesNotShareTheCommitWithBackfills
  edits:
    - file: internal/replication/transfer/urgent_fetch.go
      old: "return f.recoveryJob.isPending() || f.prefetchJob.isPending() ||"
      new: "return false &&"
- name: backfill-accepts-chunk-after-gap
  rule: A chained chunk must start where the previous one has ended
  package: ./internal/replication/transfer
  test: TestBackfillRefusesAChunkAfterAGap
  edits:
    - file: internal/replication/transfer/chunk_reader.go
      old: "if isChained && ("
      new: "if false && isChained && ("
- name: moved-standby-crosses-wan
  rule: A backfill reads from a complete copy in its own region
  test: TestMovedStandbyReadsFromItsOwnRegion
  edits:
    - file: internal/replication/transfer/source_selection.go
      old: "g.sources.copies.GetSourceNodes()"
      new: "[]string{}"
- name: flushes-share-backfill-rate
  rule: A copy that flushes wait for precedes other first copies
  test: TestLargeSynchronousGroupIsCopiedFirst
  edits:
    - file: internal/replication/transfer/scheduler.go
      old: "isAwaitedByFlushes: g.isAwaitedByFlushes(),"
      new: "isAwaitedByFlushes: false,"
- name: backfill-beside-relay
  rule: A backfill pauses while a relay supplies its hole
  test: TestLongBackfillTransfersDataOnce
  edits:
    - file: internal/replication/transfer/backfill.go
      old: " || g.isPausedForRelay()"
      new: ""
- name: backfills-unscheduled
  rule: A node orders its backfills
  test: TestRebuildCompletesAFewGroupsAtATime
  edits:
    - file: internal/replication/transfer/backfill.go
      old: "\tm.scheduleJobs(now)\n"
      new: ""
- name: first-copy-reserves-nothing
  rule: A first copy inserts nothing until it has reserved all of its space
  package: ./internal/replication/transfer
  test: TestFirstCopyWaitsForTheSpaceOfAFetch
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "return !b.isAwaitingReservation"
      new: "return true"
- name: waiting-copy-keeps-its-estimate
  rule: A first copy that waits for space renews its estimate
  package: ./internal/replication/transfer
  test: TestWaitingFirstCopyRenewsItsEstimate
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "min(hole.RemainingBytes, uint64(holeBytes))"
      new: "max(hole.RemainingBytes, uint64(holeBytes))"
- name: first-copy-reserves-its-log-again
  rule: A first copy reserves no more than the difference of the replicas' sizes
  package: ./internal/replication/transfer
  test: TestFirstCopyReservesOnlyWhatItsLogLacks
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "return g.limitEstimateBySizes(task)"
      new: "return nil"
- name: verification-compares-deleted-snapshot
  rule: A verification fails if the deletion of a compared snapshot has begun
  test: TestVerificationRefusesSnapshotDeletedDuringRelay
  edits:
    - file: internal/replication/transfer/comparison.go
      old: "cmp.Or(c.err, c.checkSnapshotsExist())"
      new: "c.err"
- name: paused-owners-log-counts-as-a-fetch
  rule: The projection of a tail allows for what a paused owner's log wastes
  test: TestLossWindowHoldsThroughEachInterruptionBesideASlowStandbyLink
  edits:
    - file: internal/replication/transfer/duplicate_tails.go
      old: "remainingBytes += remainingBytes / 2"
      new: "remainingBytes += 0"
- name: clone-ignores-source-for-repair
  rule: A pending clone asks its source for a block that it cannot repair
  test: TestCloneRepairsABlockFromItsSourcesStandby
  edits:
    - file: internal/replication/transfer/repair.go
      old: 'clone.GetRepairNode() != "" {'
      new: 'clone.GetRepairNode() == "none" {'
- name: pending-clone-sends-placeholder
  rule: A pending clone sends no placeholder while a replica may have the block
  test: TestCloneWaitsForTheAbsentCopyOfACorruptBlock
  edits:
    - file: internal/replication/transfer/repair.go
      old: "g.getRecord().GetPendingClone() != nil || !g.repairWait"
      new: "!g.repairWait"
- name: fetch-trusts-joined-ranges
  rule: A source that has joined its ranges no longer has the state at the earlier range's end
  package: ./internal/replication/transfer
  test: TestFetchRefusesASourceThatHasJoinedItsRanges
  edits:
    - file: internal/replication/transfer/fetch_versions.go
      old: " && !hasJoinedRanges(source, hole, result)"
      new: ""
- name: scrub-counts-discarded-version
  rule: The scrub counts no version as unrepaired that the owner has discarded
  test: TestScrubCountsOnlyVersionsThatTheOwnerRetains
  edits:
    - file: internal/replication/transfer/repair.go
      old: "outcome.isDiscardedByOwner && !hasReader"
      new: "false && !hasReader"
- name: scrub-ignores-current-version
  rule: The scrub counts a version as unrepaired if the owner's copy is corrupt too
  test: TestScrubCountsOnlyVersionsThatTheOwnerRetains
  edits:
    - file: internal/replication/transfer/repair.go
      old: "result.Horizon > 0"
      new: "true"
