- name: sealed-owner-answers
  rule: A sealed owner answers nothing
  test: TestSeeds
  edits:
    - file: internal/replication/seal.go
      old: "g.changeCount++\n\tg.stopOwner()"
      new: "g.changeCount++"
- name: seal-of-unknown-epoch
  rule: A follower stores the seal of a group or epoch that it does not know yet
  test: TestSealOfUnknownGroupHolds
  edits:
    - file: internal/replication/seal.go
      old: "\t\tg := e.adoptRecord(record)\n"
      new: "\t\tif known := e.groups[store.GroupID(record.Id)]; known == nil || known.getEpoch() < store.Epoch(record.Epoch) {\n\t\t\tresults[index] = &wire.SealResult{Ranges: []*wire.SequenceRange{{}}}\n\t\t\tcontinue\n\t\t}\n\t\tg := e.adoptRecord(record)\n"
- name: discard-above-confirmed
  rule: Only versions overwritten at or below `confirmed` are discarded
  test: TestSeeds
  edits:
    - file: internal/replication/owner.go
      old: "o.group.raiseHorizon(newStart)"
      new: "o.group.raiseHorizon(o.acknowledged)"
- name: sealed-replica-discards
  rule: A sealed replica discards nothing, because its stream has ended
  test: TestSeeds
  edits:
    - file: internal/replication/seal.go
      old: "\tg.inbound = inboundStream{}\n"
      new: ""
- name: trim-is-no-version
  rule: A trim is a version, which backfill sends
  test: TestSeeds
  edits:
    - file: internal/replication/transfer_node.go
      old: "for _, version := range result.DecodedVersions {\n"
      new: "for _, version := range result.DecodedVersions {\n\t\t\tif version.Data == nil {\n\t\t\t\tcontinue\n\t\t\t}\n"
- name: backfill-newest-only
  rule: Backfill sends every retained version of a hole, not only each block's newest
  test: TestSeeds
  edits:
    - file: internal/replication/transfer_node.go
      old: "for _, version := range result.DecodedVersions {\n"
      new: "for _, version := range result.DecodedVersions {\n\t\t\tisOverwritten := false\n\t\t\tfor _, other := range result.DecodedVersions {\n\t\t\t\tisOverwritten = isOverwritten || other.Volume == version.Volume && other.Sequence > version.Sequence &&\n\t\t\t\t\tother.Block <= version.Block && other.Block+other.BlockCount >= version.Block+version.BlockCount\n\t\t\t}\n\t\t\tif isOverwritten {\n\t\t\t\tcontinue\n\t\t\t}\n"
- name: witness-drops-early
  rule: The witness drops only what the standby has reported complete and durable
  test: TestSeeds
  edits:
    - file: internal/replication/witness_release.go
      old: "isRedundant := store.Sequence(held.End) >= witness.end && containsRanges(held, witness.listRanges())"
      new: "isRedundant := store.Sequence(held.End) >= 0"
    - file: internal/replication/witness_release.go
      old: "ReleaseThrough: held.End"
      new: "ReleaseThrough: uint64(witness.end)"
- name: release-never-expires
  rule: A witness ignores a release that arrives after the standby's lease has expired
  test: TestWitnessIgnoresADelayedRelease
  edits:
    - file: internal/replication/receiver.go
      old: "isRedundant && !isExpired &&"
      new: "isRedundant && (isExpired || !isExpired) &&"
- name: relayed-log-dropped-without-lease
  rule: A witness drops relayed ranges only under a lease from the standby
  test: TestWitnessKeepsRelayedRangesAfterADelayedHeartbeat
  edits:
    - file: internal/replication/discard.go
      old: "e.hasLeaseFromStore(standby)"
      new: "!e.isStoreLost(standby)"
- name: retired-follower-discards
  rule: A removed follower keeps its ranges
  test: TestSeeds
  edits:
    - file: internal/replication/discard_permit.go
      old: "entry != nil && !g.isMirrorCopyObsolete(entry)"
      new: "entry != nil && g.membership != nil && !g.isMirrorCopyObsolete(entry)"
- name: cut-to-last-fork-only
  rule: A write is invalid beyond the fork of any later epoch
  test: TestAbsentFirstOwnerKeepsLostWrites
  edits:
    - file: internal/replication/group.go
      old: "if store.Epoch(entry.Epoch) <= adoptedEpoch {"
      new: "if entry.Epoch != record.Epoch {"
- name: cut-before-commit
  rule: A replica is cut when it adopts a committed epoch, never earlier
  test: TestSeeds
  edits:
    - file: internal/replication/seal.go
      old: "g.changeCount++\n\tg.stopOwner()"
      new: "g.changeCount++\n\tif o := g.owner; o != nil {\n\t\tg.stopOwner()\n\t\tg.cutAfter(o.confirmed, 0)\n\t}"
- name: no-cut
  rule: Every replica is cut when it adopts a committed epoch
  test: TestSeeds
  edits:
    - file: internal/replication/group.go
      old: "g.cutToHistory(store.Epoch(previous.GetEpoch()), record)"
      new: ""
- name: no-seal
  rule: A follower seals the epoch before it describes its replica
  test: TestSeeds
  edits:
    - file: internal/replication/seal.go
      old: "if !request.IsPreview {"
      new: "if !request.IsPreview && g.isNamedOwner() {"
- name: sealed-follower-restarts-stream
  rule: A sealed follower refuses a new stream
  test: TestSeeds
  edits:
    - file: internal/replication/receiver.go
      old: " && !g.isSealed()"
      new: ""
- name: grant-without-seal
  rule: A lease grant carries every unacknowledged seal
  test: TestSeeds
  edits:
    - file: internal/replication/lease.go
      old: "e.applySeal(store.GroupID(seal.GroupId), store.Epoch(seal.Epoch))"
      new: "_ = store.Epoch(seal.Epoch)"
- name: seal-not-durable
  rule: A seal is durable before it is answered
  test: TestSeeds
  edits:
    - file: internal/replication/seal.go
      old: "e.callWhenDurable(func() { reply(&wire.NodeResponse{Seals: results, StorePosition: uint64(e.commit.durablePosition)}) })"
      new: "reply(&wire.NodeResponse{Seals: results})"
- name: seal-dies-with-replica
  rule: A seal outlives its replica
  test: TestSealOutlivesDeletedReplica
  edits:
    - file: internal/replication/group.go
      old: "\tg.unregisterVolumes(g.metadata.Record)\n"
      new: "\tg.unregisterVolumes(g.metadata.Record)\n\tg.metadata.PendingSeals = nil\n\tfor _, p := range g.engine.peerList {\n\t\tp.seals = slices.DeleteFunc(p.seals, func(pending pendingSeal) bool { return pending.group == g })\n\t}\n"
- name: restarted-mirror-synchronized
  rule: A restarted mirror is not synchronized until it reaches the owner's end
  package: ./internal/replication
  test: TestRestartedMirrorKeepsItsCopyAndIsNotSynchronized
  edits:
    - file: internal/replication/mirror.go
      old: "max(g.end, g.mirror.getEnd()) >= target.ownerEnd"
      new: "true"
- name: mirror-synchronized-without-start
  rule: A restarted mirror is not synchronized before its owner starts the stream
  package: ./internal/replication
  test: TestRestartedMirrorKeepsItsCopyAndIsNotSynchronized
  edits:
    - file: internal/replication/mirror.go
      old: "target.epoch == g.getEpoch() && target.followerNumber == g.membership.Number &&"
      new: "true &&"
- name: mirror-target-is-acknowledged
  rule: A mirror synchronizes to the owner's last assigned sequence
  test: TestSeeds
  edits:
    - file: internal/replication/stream.go
      old: "OwnerEnd: uint64(o.appended)"
      new: "OwnerEnd: uint64(o.acknowledged)"
- name: acknowledge-before-mirror-learner
  rule: A write waits for the mirror's learner, which stays synchronized when it is counted
  test: TestOwnerWaitsForMirrorLearner
  edits:
    - file: internal/replication/owner.go
      old: "limit = min(limit, max(o.confirmed, o.mirrorLearner.end))"
      new: ""
- name: restarted-former-owner-synchronized
  rule: Only the process that was the owner is a synchronized mirror from the start of the next epoch
  test: TestRestartedFormerOwnerIsNotSynchronized
  edits:
    - file: internal/replication/mirror.go
      old: "g.engine.isOwnerIn(previous)"
      new: "previous.GetOwner().GetNode() == g.engine.options.NodeName"
- name: mirror-drops-unconfirmed
  rule: A mirror short of memory drops only confirmed records
  package: ./internal/replication
  test: TestMirrorWithHungDiskKeepsItsPrefixAndBoundsItsMemory
  edits:
    - file: internal/replication/mirror_copy.go
      old: "newStart := m.horizon"
      new: "newStart := m.getEnd()"
- name: mirror-evicts-unconfirmed
  rule: A mirror short of space drops only confirmed records
  package: ./internal/replication
  test: TestMirrorDoesNotEvictUnconfirmedRecords
  edits:
    - file: internal/replication/discard.go
      old: "g.end <= coveredEnd"
      new: "coveredEnd > 0"
- name: sealed-mirror-evicts
  rule: A sealed mirror does not drop its copy for space
  package: ./internal/replication
  test: TestSealedMirrorKeepsItsCopy
  edits:
    - file: internal/replication/discard.go
      old: " || g.isSealed():"
      new: ":"
- name: sealed-mirror-drops-tail
  rule: A sealed mirror does not drop records for memory
  package: ./internal/replication
  test: TestSealedMirrorKeepsTheLargestBacklog
  edits:
    - file: internal/replication/mirror_copy.go
      old: "g.hasMirrorBacklog() && !g.isSealed()"
      new: "g.hasMirrorBacklog()"
- name: seal-claims-unstored-tail
  rule: A seal reports a stored tail only if all of it fitted in the store
  package: ./internal/replication
  test: TestSealReportsStoredTailOnlyIfItSurvivesPowerLoss
  edits:
    - file: internal/replication/seal.go
      old: "IsMirrorTailStored = g.end >= g.mirror.getEnd()"
      new: "IsMirrorTailStored = true"
- name: sealed-mirror-follows-record
  rule: A sealed mirror does not drop its copy for a change of the record
  package: ./internal/replication
  test: TestSealedMirrorKeepsItsCopy
  edits:
    - file: internal/replication/mirror_copy.go
      old: "!record.NeedsMirrorCopy() && !g.isSealed()"
      new: "!record.NeedsMirrorCopy()"
- name: mirror-compacts-against-volatile
  rule: Only a stored record advances a mirror's horizon
  package: ./internal/replication
  test: TestMirrorHorizonFollowsStoredRecords
  edits:
    - file: internal/replication/group.go
      old: "horizon = min(horizon, g.end); horizon > g.horizon"
      new: "horizon > g.horizon"
- name: mirror-tail-unbounded
  rule: A node bounds the memory of its mirrors
  package: ./internal/replication
  test: TestMirrorWithHungDiskKeepsItsPrefixAndBoundsItsMemory
  edits:
    - file: internal/replication/mirror.go
      old: ">= e.options.MaxRetainedBytes &&"
      new: ">= 100*e.options.MaxRetainedBytes &&"
- name: no-drift-margin
  rule: The lease wait is 1.25 times the lease
  test: TestSlowOwnerStopsBeforeFastFollowersFenceIt
  edits:
    - file: internal/replication/limits.go
      old: "LeaseDuration * 5 / 4"
      new: "LeaseDuration"
- name: no-wait-after-start
  rule: A restarted follower assumes that it granted a lease until its start
  test: TestRestartedFollowersWaitForTheirEarlierGrants
  edits:
    - file: internal/replication/peer.go
      old: "grantState{lastGrantTime: e.startTime, earlierGrantTime: e.startTime}"
      new: "grantState{}"
- name: no-lease-check
  rule: An owner answers only under a lease
  test: TestSeeds
  edits:
    - file: internal/replication/stream.go
      old: "now < s.peer.leaseExpiry && "
      new: ""
- name: immediate-reply-without-lease
  rule: A read or a flush that is answered at once also needs a lease
  package: ./internal/replication
  test: TestReplyIsImmediateOnlyIfNothingHoldsIt
  edits:
    - file: internal/replication/owner.go
      old: "check.isReplicated(requiredSequence, volume) && o.canServe(now) {"
      new: "check.isReplicated(requiredSequence, volume) {"
- name: lease-from-receipt
  rule: A lease counts from the sending of its request
  test: TestGrantThatWaitedThroughPauseGivesNoLease
  edits:
    - file: internal/replication/lease.go
      old: "min(sendTime, now) + LeaseDuration"
      new: "now+LeaseDuration"
- name: no-throttle
  rule: An acknowledgement waits for room in the loss window
  test: TestSeeds
  edits:
    - file: internal/replication/owner.go
      old: "isPermitted := o.isWithinLossWindow(sequence, now)"
      new: "isPermitted := true"
- name: no-lag-limit
  rule: A group acknowledges nothing at a lag of 1 s
  test: TestSeeds
  edits:
    - file: internal/replication/budget.go
      old: "case o.getLag(now) >= flow.StallTimeout:"
      new: "case false:"
- name: acknowledge-before-durable
  rule: A write is durable on the owner before it is acknowledged or shipped
  test: TestSeeds
  edits:
    - file: internal/replication/commit.go
      old: "o.isAwaitingCommit, o.committing = false, o.appended"
      new: "o.isAwaitingCommit, o.committing = false, o.appended\n\t\to.finishCommit(o.committing, o.replyLimit.committing)"
- name: confirm-before-durable
  rule: A remote follower confirms only what is durable
  test: TestSeeds
  edits:
    - file: internal/replication/receiver.go
      old: "\tif r.link.peer.isRemote() {\n\t\te.commit.receivers"
      new: "\tif e.callWhenDurable(func() {}); false {\n\t\te.commit.receivers"
- name: flush-before-confirmed
  rule: A synchronous flush waits for a remote follower
  test: TestSeeds
  edits:
    - file: internal/replication/request.go
      old: "o.replyWhenServing(request, o.acknowledged)"
      new: "o.replyWhenServing(request, 0)"
- name: acknowledge-before-mirror
  rule: A write waits for the mirror
  test: TestSeeds
  edits:
    - file: internal/replication/owner.go
      old: "limit = min(limit, max(o.confirmed, o.mirror.end))"
      new: ""
- name: skip-slow-mirror-before-record
  rule: An owner stops waiting for a slow mirror only once the group's record says so
  test: TestOwnerWaitsForSlowMirrorUntilRecordRetiresIt
  edits:
    - file: internal/replication/owner.go
      old: "limit = min(limit, max(o.confirmed, o.mirror.end))"
      new: "if o.mirror.isResponsive(now) && !o.mirror.isSlow() { limit = min(limit, max(o.confirmed, o.mirror.end)) }"
- name: commit-to-missing-files
  rule: A commit counts only if the store's files are still in the data directory
  package: ./internal/node
  edits:
    - file: internal/replication/commit.go
      old: "e.runDiskWork(func() {},"
      new: "e.scheduler.RunBlocking(func() {},"
    - file: internal/replication/commit.go
      old: "e.runDiskWork(func() { _, err"
      new: "e.scheduler.RunBlocking(func() { _, err"
- name: missing-files-end-the-process
  rule: A node whose store fails for missing files goes on reporting them
  test: TestStoreFailureWithMissingFilesKeepsTheNodeReporting
  edits:
    - file: internal/replication/engine.go
      old: "case e.isStopped || e.health.filesError != nil:"
      new: "case e.isStopped:"
    - file: internal/replication/engine.go
      old: "case e.options.Machine.CheckFiles() != nil:"
      new: "case false:"
- name: serve-before-fork-confirmed
  rule: A new owner answers nothing until a remote follower has confirmed the fork
  test: TestSeeds
  edits:
    - file: internal/replication/stream.go
      old: "!o.isForkConfirmed && end >= o.fork"
      new: "!o.isForkConfirmed"
- name: start-advances-position
  rule: A start does not advance the store's position
  test: TestRestoredDiskIsDetectedAfterManyStarts
  edits:
    - file: internal/replication/group.go
      old: "return nil // A start mutates nothing,"
      new: "g.applyPins(); return nil //"
- name: stopped-owner-keeps-tail
  rule: A stopped owner offers its unconfirmed writes to the remote followers
  test: TestSealsKeepNoWriteFromAReachableRegion
  edits:
    - file: internal/replication/owner.go
      old: "o.offerOwnerTail()"
      new: ""
- name: sealed-mirror-keeps-tail
  rule: A sealed mirror offers its unconfirmed writes to the remote followers
  test: TestSealedMirrorSuppliesTheTailOfAnOwnerThatItHears
  edits:
    - file: internal/replication/seal.go
      old: "g.offerMirrorTail(sealedOfferDelay)"
      new: ""
- name: restarted-owner-keeps-tail
  rule: A restarted owner offers its unconfirmed writes before its recovery
  test: TestRestartedOwnerSuppliesItsTailWithoutARecovery
  edits:
    - file: internal/replication/group.go
      old: "g.offerStoredTail()"
      new: ""
- name: silent-owners-mirror-keeps-tail
  rule: The mirror of a silent owner offers its unconfirmed writes without a controller
  test: TestMirrorOffersTheWritesAfterAConfirmedLargeWrite
  edits:
    - file: internal/replication/engine.go
      old: "e.offerTailsOfAbsentOwners(now)"
      new: ""
- name: tail-of-previous-epoch-refused
  rule: A follower takes the tail from a new owner that lacks its record
  test: TestSealsKeepNoWriteFromAReachableRegion
  edits:
    - file: internal/replication/tail_acceptance.go
      old: "if record.Epoch != tail.Epoch && ("
      new: "if record.Epoch != tail.Epoch && (true || "
- name: unregistered-owner-not-contacted
  rule: The followers of a silent owner connect to it, so that it can offer its tail without a controller
  test: TestOwnerWithoutMirrorSuppliesItsTailWithoutAController
  edits:
    - file: internal/replication/unregistered_tail.go
      old: "if !isSilent || !isDue {"
      new: "if true || !isSilent || !isDue {"
- name: unregistered-owner-seals
  rule: The offer of an unregistered store, which may be a copy, seals nothing
  test: TestUnsealedFollowerOnlyBuffersTheTailOfAnUnregisteredOwner
  edits:
    - file: internal/replication/tail_acceptance.go
      old: " && !l.isSourceUnregistered"
      new: ""
- name: restarted-mirror-offers-nothing
  rule: A restarted mirror offers the tail in its store
  test: TestRestartedMirrorSuppliesTheTailOfAnAbsentOwner
  edits:
    - file: internal/replication/tail_offer.go
      old: "return member.GetNode() == e.options.NodeName &&"
      new: "return member == record.GetOwner() && member.GetNode() == e.options.NodeName &&"
- name: unregistered-mirror-not-contacted
  rule: The followers of a silent owner connect to its mirror too
  test: TestRestartedMirrorSuppliesTheTailOfAnAbsentOwner
  edits:
    - file: internal/replication/role_index.go
      old: "{ownerName, mirrorName}"
      new: "{ownerName, mirrorName[:0]}"
- name: tail-stored-before-seal
  rule: A follower saves its seal before a buffered tail
  test: TestFollowerStoresNoBufferedTailBeforeItsSeal
  edits:
    - file: internal/replication/seal.go
      old: "bufferedRecords := g.transfer.TakeTailBuffer()"
      new: "bufferedRecords := g.transfer.TakeTailBuffer()\n\tg.transfer.StoreSealedTail(bufferedRecords)"
- name: late-report-counts-as-timely
  rule: A new owner counts a breach for a tail that a follower has reported as stored only after the loss window
  test: TestSlowTakeoverCountsABreachForALateTail
  edits:
    - file: internal/replication/inherited_lag.go
      old: "report.receiveTime) > LossWindow"
      new: "report.receiveTime) < 0"
- name: old-reply-ends-offer
  rule: Only a reply that covers a tail's end ends its offer
  test: TestReplyToAnOldTailOfferKeepsTheNewOne
  edits:
    - file: internal/replication/tail_offer.go
      old: "getStoredEnd(o.epoch) >= o.span.End"
      new: "getStoredEnd(o.epoch) > 0"
- name: held-large-record-cuts-tail
  rule: A follower fetches the records after a large one that it holds
  test: TestMirrorOffersTheWritesAfterAConfirmedLargeWrite
  edits:
    - file: internal/replication/tail_acceptance.go
      old: "large > uint64(g.end)"
      new: "large > 0"
    - file: internal/replication/tail_offer.go
      old: "large <= held.Start"
      new: "false"
- name: replaced-owner-counts-as-present
  rule: The heartbeats of a later process or another store do not count for the owner
  test: TestEmptiedOwnerDoesNotEndTheTailOffer
  edits:
    - file: internal/replication/suspicion.go
      old: "return process.incarnation != 0 && p.incarnation > process.incarnation || p.record != nil &&"
      new: "return false &&"
- name: held-records-fetched-first
  rule: The records without a reply wait for the answered ones of all groups
  test: TestLossWindowHoldsThroughEachInterruptionOfTheOwner
  edits:
    - file: internal/replication/owner.go
      old: "o.reportHeldReplies(now)"
      new: ""
- name: new-owner-resends-tail
  rule: A new owner's stream waits for a follower's fetch of the tail
  test: TestLossWindowHoldsThroughEachInterruptionOfTheOwner
  edits:
    - file: internal/replication/receiver.go
      old: "if g.transfer.IsFetchingInheritedLog() {"
      new: "if false {"
- name: mirror-seal-not-delivered
  rule: A mirror's seal reaches the owner
  test: TestMirrorSealedAloneEndsTheEpoch
  edits:
    - file: internal/replication/seal.go
      old: "record.Owner.Node != e.options.NodeName"
      new: "record.Owner.Region != e.region"
- name: rebuilt-record-starts-no-stream
  rule: A follower accepts a stream with a record of a rebuilt quorum
  test: TestOwnerShipsToWitnessBetweenRebuildAndNextEpoch
  edits:
    - file: internal/replication/receiver.go
      old: " || record.OwnerIncarnation == 0"
      new: ""
- name: scrub-progress-unsaved
  rule: A scrub continues after a restart
  test: TestScrubFinishesAcrossRestarts
  edits:
    - file: internal/replication/scrub.go
      old: "\te.saveScrubProgress(task)"
      new: ""
- name: started-commit-to-missing-files
  rule: A commit from the loop counts only if the store's files are still in the data directory
  package: ./internal/node
  test: TestNodeWithoutFilesAcknowledgesAndConfirmsNothing
  edits:
    - file: internal/replication/commit.go
      old: "e.health.filesError == nil && e.options.Machine.ConfirmFiles()"
      new: "true"
- name: silent-owners-copy-evicted
  rule: A node evicts no optional copy while its owner is silent
  test: TestRebuiltCopyIsKeptWhileItsOwnerIsSilent
  edits:
    - file: internal/replication/discard.go
      old: " && g.isOwnerProven() && !g.hasLostRemoteStore()"
      new: ""
- name: permanent-witness-copy-gets-no-log
  rule: A permanent second remote copy receives the log at any fill
  test: TestFlushOnFullWitnessNodeDoesNotRelyOnTheStandby
  edits:
    - file: internal/replication/full_witness.go
      old: "s.keepsPermanentCopy()"
      new: "false"
- name: permanent-witness-copy-keeps-both-versions
  rule: A permanent second remote copy catches up in place
  test: TestRestartedWitnessOnFullNodeCatchesUpInPlace
  edits:
    - file: internal/replication/discard.go
      old: "g.isPermanentWitness() &&"
      new: "false &&"
- name: permanent-witness-copy-grows
  rule: A permanent second remote copy obeys its node's growth limit
  test: TestSynchronousVolumeDoesNotGrowBeyondItsWitnessNodesLimit
  edits:
    - file: internal/replication/witness_eviction.go
      old: "!s.keepsPermanentCopy()"
      new: "true"
- name: rebuilt-copy-falls-behind
  rule: A rebuilt copy receives the log until the standby is compared
  test: TestRegionFailoverPrefersRebuiltCopyToUncomparedStandby
  edits:
    - file: internal/replication/full_witness.go
      old: "s.isFullWitness() || s.owner.hasOnlyComparedCopy()"
      new: "s.isFullWitness()"
- name: failover-leaves-mirror-tail-in-memory
  rule: A mirror stores its tail before a failover to another region counts it
  test: TestMirrorCrashAndDiskLossAfterFailoverNeedNoForce
  edits:
    - file: internal/replication/seal.go
      old: "request.StoresMirrorTail && g.mirror != nil"
      new: "request.StoresMirrorTail && results[index].IsMirrorComplete"
- name: last-heard-position-unsaved
  rule: A node saves a peer's last position without a further message
  test: TestLastHeardPositionSurvivesTheObserversRestart
  edits:
    - file: internal/replication/peer.go
      old: "\tp.savePosition()\n\tp.sender"
      new: "\tp.sender"
- name: complete-rebuilt-standby-evicted
  rule: A complete rebuilt standby is never evicted
  test: TestCompleteRebuiltCopyIsKeptWhileTheFormerStandbyIsUnreachable
  edits:
    - file: internal/replication/discard.go
      old: " && g.getCompleteEnd() == 0"
      new: ""
- name: second-log-on-full-witness
  rule: A full witness gets no log for a late standby of its region
  test: TestFullWitnessGetsNoLogBesideALateStandby
  edits:
    - file: internal/replication/witness_release.go
      old: "isTimely = delay < maxLogShortage && s.hasLease(now)"
      new: "_ = isTimely"
- name: follower-base-pin-ignored
  rule: An overwrite of a block that a follower's base retains is new data there
  test: TestUnfilledCloneLeavesRoomForOtherVolumesOfStandbyNode
  edits:
    - file: internal/replication/witness_eviction.go
      old: "progress.BasePin = uint64(pin)"
      new: ""
- name: earlier-release-keeps-mirror-copy
  rule: A mirror's copy of an earlier release's owner gives way beside a complete standby
  package: ./internal/replication
  test: TestMirrorCopyOfAnEarlierReleaseIsEvictedOnlyBesideAHeardStandby
  edits:
    - file: internal/replication/discard.go
      old: "p.heartbeats.omitsRepairState && standby != nil"
      new: "false"
- name: overwrite-awaits-evicted-copies
  rule: An overwrite waits for no eviction of a follower's copies
  test: TestOverwritesDoNotWaitWhileAllRegionsFill
  edits:
    - file: internal/replication/space_classes.go
      old: "space.IsEvictingOnlyCopies = space.IsEvicting &&"
      new: "space.IsEvictingOnlyCopies = false &&"
- name: growth-awaits-finished-eviction
  rule: New data waits only while a witness's copy is left to evict or to free
  test: TestOverwritesDoNotWaitWhileAllRegionsFill
  edits:
    - file: internal/replication/witness_eviction.go
      old: "len(w.copies) > 0 && now < min(w.deadline, w.replaceableTime+reserveReleaseDelay)"
      new: "now < w.deadline"
- name: growth-awaits-irreplaceable-copy
  rule: New data does not wait for the eviction of a copy whose standby is incomplete
  test: TestNewDataDoesNotAwaitTheEvictionOfAnIrreplaceableCopy
  edits:
    - file: internal/replication/witness_eviction.go
      old: "return g.inbound.isStandbyComplete ||"
      new: "return true ||"
- name: brief-log-evicts-mirror
  rule: The log for a briefly absent standby evicts no mirror's copy below 90%
  test: TestBriefAbsenceOfAStandbyEvictsNoMirrorCopy
  edits:
    - file: internal/replication/transient_space.go
      old: "else if g.hasLogOfBriefAbsence()"
      new: "else if false"
- name: eviction-shown-as-exposed
  rule: An unheard standby does not expose a group whose remote prefix is whole
  test: TestEvictedCopyLeavesTheVolumeDegraded
  edits:
    - file: internal/replication/status.go
      old: "(o.standby == nil || !o.standby.hasConfirmation) && "
      new: "o.standby == nil && "
- name: owner-releases-reference-copy
  rule: A witness with the reference copy is not released
  package: ./internal/replication
  test: TestOwnerDoesNotReleaseAWitnessWithTheReferenceCopy
  edits:
    - file: internal/replication/routing.go
      old: "witness.peer.name == o.appliedRecord.GetReferenceCopy().GetNode()"
      new: "false"
- name: witness-released-before-repair
  rule: A witness that may have the last good copy of a block keeps its replica
  test: TestReturnedRegionRepairsPlaceholdersBeforeItDiscardsItsCopy
  edits:
    - file: internal/replication/routing.go
      old: "case witness.isAwaitedForRepair():"
      new: ""
- name: idle-owner-ignores-peers
  rule: A change of a peer's condition activates the idle owners
  test: TestSeeds
  edits:
    - file: internal/replication/idle.go
      old: "isChanged = isChanged || condition != p.condition"
      new: "isChanged = isChanged && condition != p.condition"
- name: idle-mirror-ignores-records
  rule: A mirror whose copy is behind its tail gets ticks
  test: TestSeeds
  edits:
    - file: internal/replication/idle.go
      old: "g.mirrorCopy.isActive = !g.isMirrorIdle()"
      new: "g.mirrorCopy.isActive = false"
- name: incremental-report-after-lost-one
  rule: A report omits groups only if the coordinator has the previous one
  test: TestReportOmitsAnIdleGroupOnlyIfTheCallerHasItsStatus
  edits:
    - file: internal/replication/group_report.go
      old: "baseID != 0 && baseID == e.report.id"
      new: "baseID != 0"
- name: unreachable-link-exposes
  rule: The link to an unreachable follower exposes nothing
  package: ./internal/replication
  test: TestUnreachableFollowerHasNoBudget
  edits:
    - file: internal/replication/budget.go
      old: "!p.isReachable(now) || "
      new: ""
- name: unacknowledged-bytes-exceed-budget
  rule: A link without budget sends only acknowledged bytes
  package: ./internal/replication
  test: TestLinkWithoutBudgetSendsOnlyAcknowledgedBytes
  edits:
    - file: internal/replication/sender.go
      old: "if isOverShare || !s.flow.CanSendUnacknowledged(now)"
      new: "if isOverShare"
- name: heavy-groups-take-space-share
  rule: Heavy groups leave a part of the node's space share to light ones
  package: ./internal/replication
  test: TestHeavyGroupsLeaveSpaceShareToLightGroup
  edits:
    - file: internal/replication/space.go
      old: "if o.mustLeaveSpaceShare(now)"
      new: "if false"
- name: tenant-share-on-each-link
  rule: A tenant has one share of all links to a region
  package: ./internal/replication
  test: TestTenantHasOneShareOfRegion
  edits:
    - file: internal/replication/region_share.go
      old: "float64(sentBytes) / fraction"
      new: "float64(sentBytes) / max(fraction, 1)"
- name: breach-without-lease
  rule: An owner without a lease counts no breach
  test: TestReplacedOwnerCountsNoBreach
  edits:
    - file: internal/replication/lag.go
      old: "o.uncountedLag > 0 && hasLease"
      new: "o.uncountedLag > 0 && (hasLease || true)"
- name: congested-session-is-reopened
  rule: A silent session to a congested region is not reopened
  package: ./internal/replication
  edits:
    - file: internal/replication/sender.go
      old: " && !s.isRegionCongested"
      new: ""
- name: no-hedge
  rule: The witness gets the log as soon as the standby is silent
  test: TestSilentStandbyStallsWritesOnlyBriefly
  edits:
    - file: internal/replication/hedge.go
      old: "return o.standby != nil"
      new: "return false && o.standby != nil"
- name: unanswered-write-is-lag
  rule: An inherited write counts as lag only if it was answered
  test: TestInheritedWriteIsABreachOnlyIfItWasAcknowledged
  edits:
    - file: internal/replication/inherited_lag.go
      old: "entry.record.Sequence <= mark.unansweredEnd"
      new: "false"
- name: rate-before-compression
  rule: The budget follows the rate on the wire
  test: TestLossWindowHoldsWhenWritesBecomeIncompressible
  edits:
    - file: internal/replication/sender.go
      old: "reply.SavedBytes"
      new: "0"
- name: confirmed-log-is-never-skipped
  rule: Late exposed writes do not wait behind confirmed log
  test: TestLossWindowHoldsWhenTheLinksAreCutInTurn
  edits:
    - file: internal/replication/priority.go
      old: "!next.canSkipToHorizon(now)"
      new: "true"
- name: confirmed-log-exceeds-window
  rule: Confirmed log has no priority
  test: TestLossWindowHoldsWhenTheLinksAreCutInTurn
  edits:
    - file: internal/replication/priority.go
      old: "(now) {\n\t\t\treturn true"
      new: "(now) {\n\t\t\treturn false"
- name: unbounded-unconfirmed-log
  rule: A write gets its sequence only if its link has room
  test: TestMirrorTakesOverInTimeBehindQueuedWrites
  edits:
    - file: internal/replication/admission.go
      old: "!o.hasLinkRoom(dataBytes)"
      new: "false"
- name: full-follower-refuses-overdue-write
  rule: A full follower stores an overdue acknowledged write
  test: TestFullFollowerStoresAnAcknowledgedWrite
  edits:
    - file: internal/replication/space_classes.go
      old: "record.Sequence <= g.inbound.overdueThrough"
      new: "false"
- name: session-interleaves-large-records
  rule: A session sends few large records at once
  package: ./internal/replication
  test: TestSessionSendsFewLargeRecordsAtOnceAndAcknowledgesNoneEarly
  edits:
    - file: internal/replication/large_records.go
      old: "totalBytes < maxSessionPartialBytes"
      new: "totalBytes >= 0"
- name: large-record-is-exposed
  rule: A large record is acknowledged only once it is confirmed
  package: ./internal/replication
  test: TestSessionSendsFewLargeRecordsAtOnceAndAcknowledgesNoneEarly
  edits:
    - file: internal/replication/budget.go
      old: "isLargeRecord(&o.getEntry(sequence).record)"
      new: "false"
- name: unbounded-record-assembly
  rule: A follower bounds the large records that it assembles
  package: ./internal/replication
  test: TestFollowerBoundsTheLargeRecordsOfAllOwners
  edits:
    - file: internal/replication/receiver.go
      old: "!g.reserveAssemblyMemory(piece)"
      new: "false"
- name: fenced-reply-lease-is-renewed
  rule: A grant after the fence does not renew a queued reply's lease
  package: ./internal/replication
  test: TestLeaseOfAReplyIsRenewedOnlyUntilTheFence
  edits:
    - file: internal/replication/reply_lease.go
      old: "!o.isFenced && "
      new: ""
- name: restart-hides-breach
  rule: A restarted owner knows which of its overdue writes were answered
  test: TestInheritedWriteIsABreachOnlyIfItWasAcknowledged
  edits:
    - file: internal/replication/lag.go
      old: "o.saveReplyMark(now)"
      new: "_ = o"
- name: registration-advances-position
  rule: A registration does not advance the position that a node reports
  test: TestUncommittedRegistrationsDoNotHideRestore
  edits:
    - file: internal/replication/engine.go
      old: "position <= store.Position(e.identity.RegistrationPosition)"
      new: "false"
- name: session-outlives-incarnation
  rule: A follower's new process confirms its ranges again
  test: TestBackfillOfIdleGroupResumesAfterPowerLoss
  edits:
    - file: internal/replication/lease.go
      old: "\t\tp.engine.closeLink(p.sender.link)\n"
      new: ""
- name: placeholder-as-edge
  rule: A partial write does not complete a placeholder
  test: TestPartialWriteDoesNotCompletePlaceholder
  edits:
    - file: internal/replication/partial.go
      old: "record.Sequence <= o.fork"
      new: "false"
- name: stalled-session-kept
  rule: A stalled log session is reopened within the loss window
  test: TestStalledSessionIsReopenedWithinLossWindow
  edits:
    - file: internal/replication/routing.go
      old: "s.peer.sender.reopenIfStalled(now)"
      new: "_ = s"
- name: no-added-stripe
  rule: A stalled log session first gets another stripe
  test: TestStalledSessionFirstGetsAnotherStripe
  edits:
    - file: internal/replication/sender.go
      old: "s.link.session.AddStripe()"
      new: ""
- name: relay-without-pin
  rule: A witness keeps the state that it has offered
  test: TestRelayReadsTheOfferedStateWhileItIsOverwritten
  edits:
    - file: internal/replication/relay_witness.go
      old: "_ = g.addTemporaryPin(r.pin)"
      new: "g.temporaryPins = append(g.temporaryPins, r.pin)"
- name: relay-discards-unreported
  rule: A witness discards only what the standby has reported
  test: TestWitnessKeepsWhatTheStandbyHasNotReported
  edits:
    - file: internal/replication/relay_witness.go
      old: "end := min(store.Sequence(progress.GetCompleteEnd()), g.horizon)"
      new: "end := g.horizon"
- name: relay-report-of-other-record
  rule: A witness ignores what a standby reported under another record
  package: ./internal/replication
  test: TestRelayProgressCountsOnlyUnderItsRecord
  edits:
    - file: internal/replication/relay_witness.go
      old: "progress.GetVersion() == g.metadata.Record.Version"
      new: "progress != nil"
- name: relay-report-not-durable
  rule: A standby reports only what is durable to its witness
  test: TestRelayReportWaitsForTheStandbysDisk
  edits:
    - file: internal/replication/relay_standby.go
      old: "e.callWhenDurable(func() { l.sendMessage(message, nil) })"
      new: "l.sendMessage(message, nil)"
- name: empty-range-confirms-inherited-log
  rule: Only an owner without unconfirmed records asks for its fork on the lease session
  test: TestRestartedOwnerServesOnlyAfterShippingItsInheritedLog
  edits:
    - file: internal/replication/fork_confirmation.go
      old: " || o.logStart < o.fork"
      new: ""
- name: fork-reply-before-durable
  rule: A follower confirms a fork on the lease session only once it is durable
  test: TestScrubRepairsEachCopyOfALostWrite
  edits:
    - file: internal/replication/fork_confirmation.go
      old: "e.callWhenDurable(func()"
      new: "e.scheduler.PostCallback(func()"
- name: learner-confirms
  rule: A write that only a learner holds is not confirmed
  test: TestLearnerConfirmsNothing
  edits:
    - file: internal/replication/stream.go
      old: " && s != s.owner.learner"
      new: ""
- name: first-copy-resumes-at-once
  rule: A paused first copy resumes only when a whole reply fits
  package: ./internal/replication
  test: TestPausedBackfillResumesOnlyWhenAReplyFits
  edits:
    - file: internal/replication/space_classes.go
      old: " || *isPaused && freeBytes < transfer.BackfillCommitBytes"
      new: ""
- name: witness-fills-its-node
  rule: An owner admits no write that would take the witness's node past its limit
  test: TestWitnessLeavesSpaceForTheStandbysOfItsNode
  edits:
    - file: internal/replication/space.go
      old: "return s.peer.getWitnessFreeBytes()"
      new: "return s.peer.space.GetFreeBytes()"
- name: full-witness-gets-log
  rule: A witness at its limit gets no log that the standby confirms
  test: TestWitnessLeavesSpaceDuringFirstCopy
  edits:
    - file: internal/replication/witness_release.go
      old: "standby.isComplete() || witness.peer.isWitnessFull()"
      new: "standby.isComplete() || witness == nil"
- name: large-backlog-reopened
  rule: A session with a large backlog stays open through a stall
  test: TestLargeBacklogIsSentOnItsSessionThroughAStall
  edits:
    - file: internal/replication/sender.go
      old: "s.flow.GetExposedBytes() <= flow.MinBudgetBytes && "
      new: ""
- name: witness-stops-with-backlog
  rule: The witness gets the log until the writes on its budget are confirmed
  test: TestWitnessGetsTheLogUntilTheWritesOnItsBudgetAreConfirmed
  edits:
    - file: internal/replication/routing.go
      old: " || o.getLag(now) >= witnessLag"
      new: ""
    - file: internal/replication/routing.go
      old: " || witness.isActive && o.isStandbyCatchingUp(now)"
      new: ""
- name: lag-does-not-activate-witness
  rule: A lag alone sends the log to the witness
  package: ./internal/replication
  test: TestLagActivatesTheWitnessBesideACurrentStandby
  edits:
    - file: internal/replication/routing.go
      old: " || o.getLag(now) >= witnessLag"
      new: ""
- name: witness-stops-during-catch-up
  rule: The witness gets the log until the standby has caught up
  package: ./internal/replication
  test: TestWitnessStaysActiveWhileTheStandbyLacksAConfirmedWrite
  edits:
    - file: internal/replication/routing.go
      old: " || witness.isActive && o.isStandbyCatchingUp(now)"
      new: ""
- name: second-copy-loses-backlog
  rule: The log is retained for a second copy that slows the writers
  test: TestSecondCopyOnSlowLinkKeepsUpWithTheLog
  edits:
    - file: internal/replication/owner.go
      old: " || s == o.findSecondCopy(now)"
      new: ""
- name: released-ranges-counted
  rule: A witness counts as empty from the sending of its release on
  test: TestReleasedWitnessCountsAsEmptyBeforeItAnswers
  edits:
    - file: internal/replication/stream.go
      old: "\t\t\ts.forgetRanges()\n"
      new: "\t\t\t_ = s\n"
- name: former-follower-not-counted
  rule: The ranges of a follower that the record still names count for the protection state
  test: TestRetiredWitnessProtectsTheWritesThatTheStandbyLacks
  edits:
    - file: internal/replication/status.go
      old: "range o.formerStreams {"
      new: "range o.formerStreams[:0] {"
- name: lost-former-follower-counted
  rule: A lost store does not count for the protection state
  test: TestLostWitnessStoreExposesTheWritesThatTheStandbyLacks
  edits:
    - file: internal/replication/status.go
      old: "if s.peer.record.GetStoreId() == s.follower.Member.StoreId {"
      new: "if s.peer.record != nil {"
- name: bound-ignores-lag
  rule: A report's lower time bound precedes the oldest unconfirmed write
  test: TestTimeBoundsAreTightForEachVolume
  edits:
    - file: internal/replication/confirmation_bound.go
      old: "int64(float64(lag)*wire.MaxClockRateRatio)"
      new: "int64(0*lag)"
- name: resent-write-applied-again
  rule: A resent write that the log has is answered from its receipt
  test: TestResentWritesTakeEffectOnce
  edits:
    - file: internal/replication/resend.go
      old: "if isInLog {"
      new: "if isInLog && false {"
- name: resent-write-answered-early
  rule: A resent write is answered no earlier than its first attempt would be
  test: TestSeeds
  edits:
    - file: internal/replication/resend.go
      old: "max(o.acknowledged, o.fork)"
      new: "max(o.appended, o.fork)"
- name: evicted-session-accepted
  rule: A session whose receipts may have been evicted cannot resend
  test: TestSessionWithEvictedReceiptsIsRefused
  edits:
    - file: internal/replication/resend.go
      old: "if !isComplete {"
      new: "if !isComplete && false {"
- name: pinned-read-without-lease
  rule: A snapshot or a drill is read only under a lease
  test: TestDeletionFencesDrill
  edits:
    - file: internal/replication/read_lease.go
      old: "return now < e.readLease.expiry"
      new: "return true"
- name: deletion-seal-ends-group
  rule: The seal of a deletion spares the rest of the group
  test: TestDeletionOfOneVolumeSparesItsGroup
  edits:
    - file: internal/replication/deletion.go
      old: "g.addPendingSeal(record.CreateCatalog())"
      new: "g.addPendingSeal(nil)"
- name: read-lease-ahead-of-records
  rule: A read lease counts only for a node that has the records before it
  test: TestReadLeaseNeedsCurrentRecords
  edits:
    - file: internal/replication/read_lease.go
      old: " || lease.RequiredRevision > e.revision"
      new: ""
- name: standby-fills-its-node
  rule: A standby refuses records at its limit
  test: TestFullStandbyLeavesSpaceForTheWritesOfItsNode
  edits:
    - file: internal/replication/space_classes.go
      old: "case g.isStandby() && record.Sequence > g.inbound.requiredThrough:"
      new: "case false:"
- name: only-follower-refuses
  rule: A standby stores an admitted write that no witness can take
  test: TestAdmittedWriteEndsWhenBothFollowersFillUp
  edits:
    - file: internal/replication/receiver.go
      old: "store.Sequence(start.RequiredThrough)"
      new: "0"
- name: trim-not-sent-to-full-standby
  rule: A trim restarts the stream of a full follower
  test: TestTrimRestartsTheStreamOfAFullStandby
  edits:
    - file: internal/replication/space.go
      old: "s.owner.lastTrim > s.end || "
      new: ""
- name: unreachable-witness-covers-holes
  rule: A standby unpins only while a reachable follower holds its holes
  test: TestFullStandbyKeepsItsStateWhileTheWitnessIsDown
  edits:
    - file: internal/replication/transfer_replica.go
      old: "!r.owner.areStandbyHolesReachable(now)"
      new: "false"
- name: acknowledged-write-withheld
  rule: A nearly full witness still gets an acknowledged write at once
  test: TestWitnessBesideAStalledStandbyGetsEachAcknowledgedWriteAtOnce
  edits:
    - file: internal/replication/witness_release.go
      old: "o.acknowledged <= o.confirmed && "
      new: ""
- name: digest-pin-fills-node
  rule: A verification ends before overwrites need the space of its pin
  test: TestVerificationGivesItsSpaceToOverwrites
  edits:
    - file: internal/replication/pin.go
      old: "g.horizon > pin.Sequence &&"
      new: "false &&"
- name: unused-relay-pin
  rule: A witness pins no state that its standby does not fetch
  test: TestTrimFreesTheWitnessOfAFullStandby
  edits:
    - file: internal/replication/relay_witness.go
      old: " || r.progress != nil && !r.progress.IsRelayed"
      new: ""
- name: optional-copy-kept
  rule: A node evicts optional copies before writes fail
  test: TestIncompleteRebuiltCopyGivesItsSpaceToWrites
  edits:
    - file: internal/replication/eviction.go
      old: " (*Engine).appendRebuiltCopies,"
      new: ""
- name: former-standby-released
  rule: An optional copy releases no witness
  test: TestFormerStandbyIsKeptWhileTheCopyCanBeEvicted
  edits:
    - file: internal/replication/routing.go
      old: "case o.isWitnessNeededForEviction():"
      new: "case false:"
- name: fenced-owner-answers
  rule: An owner that is fenced in memory answers nothing
  test: TestSlowOwnerHandoverWaitsForNeitherDiskNorLease
  edits:
    - file: internal/replication/promotion.go
      old: "store.Epoch(record.Epoch))"
      new: "0)"
- name: any-session-is-a-heartbeat
  rule: Only the lease session shows that a node works
  test: TestStandbyReplacesHungOwnerWithoutMirrorCopy
  edits:
    - file: internal/replication/peer.go
      old: "if l.lane == LaneLease {\n\t\tp.noteContact"
      new: "if l.lane <= LaneBulk {\n\t\tp.noteContact"
- name: reference-without-heartbeats
  rule: An owner exchanges heartbeats with the node of its reference copy
  package: ./test/simulation
  test: TestReferenceThatIsNoHeartbeatPeerOfTheOwnerIsCompared
  edits:
    - file: internal/replication/role_index.go
      old: "addName(record.GetReferenceCopy().GetNode())"
      new: ""
- name: successor-copy-evicted
  rule: The copy for a drain is not evicted like that of a mirror
  package: ./internal/replication
  test: TestSuccessorKeepsItsCopyAboveTheMirrorCopyLimit
  edits:
    - file: internal/replication/discard.go
      old: "g.isSuccessor() || "
      new: ""
    - file: internal/replication/role_index.go
      old: "!g.isSuccessor() && "
      new: ""
- name: partial-block-keeps-recycled-bytes
  rule: The buffer of an unaligned write or trim is zeroed
  test: TestSeeds
  edits:
    - file: internal/replication/partial.go
      old: "pool.AllocateBuffer("
      new: "pool.AllocateDirtyBuffer("
- name: log-borrows-payload
  rule: The owner's log has its own reference to a payload
  test: TestSeeds
  edits:
    - file: internal/replication/admission.go
      old: "w.record.RetainRecord()"
      new: "w.record"
    - file: internal/replication/owner.go
      old: "o.log.popFront().record.Buffer.ReleaseBuffer()"
      new: "o.log.popFront()"
- name: standby-refuses-overdue-write
  rule: A standby stores an acknowledged write beyond its limit once the confirmation is overdue
  package: ./internal/replication
  test: TestStandbyMustStoreOnlyOverdueRecordsBeyondItsLimit
  edits:
    - file: internal/replication/space_reserve.go
      old: "return o.acknowledged"
      new: "return 0"
- name: acknowledgement-without-reserve
  rule: An unconfirmed write is acknowledged only if each follower can store it
  test: TestReplyFollowsConfirmationWhileAFollowerHasNoReserve
  edits:
    - file: internal/replication/space_reserve.go
      old: "!s.peer.isWithinReserveShare()"
      new: "false"
- name: confirmed-log-fills-reserve
  rule: A standby stores no confirmed record in its reserve
  test: TestConfirmedLogDoesNotUseTheReserveOfAStandby
  edits:
    - file: internal/replication/stream.go
      old: " || s.mustSkipConfirmedLog(now)"
      new: ""
- name: synchronous-follower-waits
  rule: A synchronous volume's records do not wait for an owner's commit
  package: ./internal/replication
  test: TestSynchronousVolumeDoesNotWaitForOwnerCommit
  edits:
    - file: internal/replication/follower_commit.go
      old: " || f.hasSynchronousRecord"
      new: ""
- name: silent-owner-copy-evicted
  rule: A mirror evicts its copy only just after a heartbeat of the owner
  test: TestMirrorKeepsItsCopyWhileTheOwnerIsSilent
  edits:
    - file: internal/replication/mirror_space.go
      old: "isHeardWithin(maxHeartbeatAge,"
      new: "isHeardWithin(contactTimeout,"
- name: unproven-owner-copy-evicted
  rule: A mirror evicts no copy unless the owner's process is heard
  package: ./internal/replication
  test: TestMirrorCopyIsNeitherEvictedNorFreeableWithoutEachPartOfTheProof
  edits:
    - file: internal/replication/discard.go
      old: "record.Owner.Region && g.isOwnerProven()"
      new: "record.Owner.Region"
- name: unmeasured-copy-evicted
  rule: A mirror evicts no copy of unknown size
  package: ./internal/replication
  test: TestMirrorCopyIsNeitherEvictedNorFreeableWithoutEachPartOfTheProof
  edits:
    - file: internal/replication/mirror_space.go
      old: "g.mirrorCopy.sizeBytes > 0 && "
      new: ""
- name: repair-source-evicted
  rule: A node evicts no copy from which the owner awaits a block
  package: ./internal/replication
  test: TestMirrorCopyIsNeitherEvictedNorFreeableWithoutEachPartOfTheProof
  edits:
    - file: internal/replication/discard.go
      old: " && needsNoRepair"
      new: ""
- name: remote-mirror-copy-evicted
  rule: A node evicts no former mirror's copy outside the owner's region
  package: ./internal/replication
  test: TestMirrorCopyIsNeitherEvictedNorFreeableWithoutEachPartOfTheProof
  edits:
    - file: internal/replication/discard.go
      old: ".Member.Region == record.Owner.Region && g."
      new: " != nil && g."
- name: unheard-standby-proves-copy
  rule: A mirror's copy is a third one only while the standby is heard
  test: TestMirrorBesideAnUnheardStandbyIsASecondCopy
  package: ./internal/replication
  edits:
    - file: internal/replication/discard.go
      old: " && g.engine.isStoreHeard(remote.Member)"
      new: ""
- name: incomplete-standby-proves-copy
  rule: A mirror's copy is a third one only while the standby has no hole
  test: TestMirrorKeepsItsCopyWhileTheStandbyCatchesUp
  edits:
    - file: internal/replication/discard.go
      old: " && g.inbound.isStandbyComplete"
      new: ""
- name: paused-catch-up-removes-copy
  rule: A mirror's paused catch-up does not make the controller remove its copy
  package: ./internal/replication
  test: TestPausedCatchUpIsNotReportedAsAnEviction
  edits:
    - file: internal/replication/mirror_space.go
      old: "progress.IsOutOfSpace = false"
      new: ""
- name: overwrites-evict-copy
  rule: Blocks that are about to be freed cause no eviction
  test: TestOverwritesEvictNoMirrorCopy
  edits:
    - file: internal/replication/eviction.go
      old: "e.getLastingBytes(now)"
      new: "e.store.GetUsage().LiveBytes"
- name: long-fetch-is-protected
  rule: A volume is protected only if it would recover within two minutes
  test: TestProtectedVolumeRecoversInTimeAfterLongStandbyOutage
  edits:
    - file: internal/replication/status.go
      old: " && o.isRecoveryBounded()"
      new: ""
- name: drill-outlives-relayed-prefix
  rule: A witness closes its drills and digests when it drops a relayed prefix
  test: TestDrillClosesWhenItsNodeDropsTheRelayedPrefix
  edits:
    - file: internal/replication/relay_witness.go
      old: "g.closePinnedReaders()"
      new: ""
- name: writers-overtake-mirror
  rule: Replies follow the rate of a mirror that is far behind
  test: TestWritersFollowAMirrorThatOtherRegionsOvertake
  edits:
    - file: internal/replication/mirror_pace.go
      old: "return lag >= maxMirrorLag || lag > 0"
      new: "return false"
- name: mirror-takes-more-than-it-stores
  rule: A mirror whose store is busy holds back its batches
  test: TestWritersFollowAMirrorWhoseStoreIsBusy
  edits:
    - file: internal/replication/mirror_pace.go
      old: "return isStoreWorking &&"
      new: "return false && isStoreWorking &&"
- name: log-not-kept-for-mirror
  rule: A mirror that is briefly behind the standby keeps a complete copy
  test: TestDelayedMirrorKeepsCompleteCopy
  edits:
    - file: internal/replication/stream.go
      old: "(!s.isMirror() || s.follower.HoldsCopy)"
      new: "!s.isMirror()"
- name: any-mirror-backlog-dropped
  rule: A node that is short of memory drops the largest backlog of its mirrors
  package: ./internal/replication
  test: TestMirrorShortOfMemoryDropsOnlyTheLargestBacklog
  edits:
    - file: internal/replication/mirror_copy.go
      old: "largest.dropMirrorBacklog()"
      new: "g.dropMirrorBacklog()"
- name: mirror-commit-share-fixed
  rule: The mirrors' part of a commit grows with their tails
  package: ./internal/replication
  test: TestMirrorKeepsItsCopyThroughABurstThatItsDiskCanStore
  edits:
    - file: internal/replication/mirror_copy.go
      old: "duration < maxBacklogCommitTime"
      new: "false"
- name: tick-ignores-region-backlog
  rule: A link leaves its bandwidth to an older backlog to the same region
  package: ./internal/replication
  test: TestYieldingLinkAcknowledgesNoWrite
  edits:
    - file: internal/replication/sender.go
      old: "s.regionBacklog.ShouldYield(s.overdueAge)"
      new: "false"
- name: pin-limit-refuses-fetch
  rule: The limit of verifications does not refuse the pin of a fetch
  test: TestFailoverWhileDrillsAndVerificationsAreAtTheirLimits
  edits:
    - file: internal/replication/pin.go
      old: "pin.Expiry == math.MaxInt64"
      new: "pin.Expiry == math.MinInt64"
- name: drills-exhaust-digest-pins
  rule: Open drills do not prevent the verification of a returned region
  test: TestFailoverWhileDrillsAndVerificationsAreAtTheirLimits
  edits:
    - file: internal/replication/pin.go
      old: "(held.drillID != 0) == isDrill"
      new: "held != nil"
- name: returning-standby-stops-writers
  rule: Confirmed writes are acknowledged while a standby catches up
  test: TestReturningStandbyStallsWritesOnlyBriefly
  edits:
    - file: internal/replication/budget.go
      old: "!o.isStandbyCatchingUp(now)"
      new: "true"
    - file: internal/replication/hedge.go
      old: "isDelayingWrites && "
      new: "false && isDelayingWrites && "
- name: sealed-catalog-keeps-mode
  rule: A catalog in a lease grant changes the mode of open connections
  test: TestUpdateReachesOwnerThatHearsNoController
  edits:
    - file: internal/replication/deletion.go
      old: "g.applySettings()"
      new: "g.closeInvalidHandles()"
- name: new-connection-ignores-sealed-mode
  rule: A new connection has the mode of the newest catalog
  test: TestUpdateReachesOwnerThatHearsNoController
  edits:
    - file: internal/replication/handle.go
      old: "g.getCatalog().FindVolume(target.Volume.Id).GetIsSynchronous()"
      new: "target.Volume.IsSynchronous"
- name: held-flush-stays-asynchronous
  rule: A flush that waits for a lease follows the mode in that lease
  test: TestFlushThatWaitsForLeaseBecomesSynchronous
  edits:
    - file: internal/replication/settings.go
      old: "g.owner.upgradeHeldFlushes(catalog)"
      new: ""
- name: pending-fua-stays-asynchronous
  rule: An unanswered FUA write follows a change to synchronous mode
  test: TestPendingFUAWriteBecomesSynchronous
  edits:
    - file: internal/replication/settings.go
      old: "entry.needsConfirmation = true"
      new: ""
- name: flush-trusts-confirmed
  rule: A synchronous flush needs a whole copy in other regions
  test: TestFlushWaitsForFirstCopyOfEmptiedStandby
  edits:
    - file: internal/replication/remote_hole.go
      old: "return min(o.confirmed, o.getKnownPrefixEnd())"
      new: "return o.confirmed"
- name: reset-precedes-record
  rule: The record clears is_remote_prefix_whole before a remote copy is reset
  test: TestRecordPrecedesResetOfDivergentStandby
  edits:
    - file: internal/replication/replica_reset.go
      old: "if s.isMirror() {"
      new: "if true {"
- name: asynchronous-volume-waits-for-hole
  rule: An update to asynchronous mode ends the wait for a remote copy
  test: TestUpdateToAsynchronousModeEndsWaitForRemoteCopy
  edits:
    - file: internal/replication/remote_hole.go
      old: " || !o.group.getCatalog().FindVolume(uint32(volume)).GetIsSynchronous()"
      new: ""
- name: unverified-copy-supplies-backfill
  rule: A copy that awaits its comparison supplies no backfill
  package: ./internal/replication
  test: TestDoubtfulCopySuppliesNoBackfill
  edits:
    - file: internal/replication/transfer_sources.go
      old: "record.GetUnverifiedNodes()"
      new: "[]string{}"
- name: backfill-ignores-copy-count
  rule: The group with the fewest copies is repaired first
  test: TestGroupWithTheFewestCopiesIsCopiedFirst
  edits:
    - file: internal/replication/transfer_sources.go
      old: "\t\tcopies.FollowerCount++\n"
      new: ""
- name: full-witness-gets-no-log
  rule: A full witness receives the log beside a current standby
  test: TestLostRemoteDiskHoldsNoFlushWithTwoCopies
  edits:
    - file: internal/replication/full_witness.go
      old: "return s.isFullWitness() || s.owner"
      new: "return s.owner"
- name: returned-witness-copy-not-compared
  rule: A witness copy from a failed region is compared
  test: TestVerificationCoversFullWitness
  edits:
    - file: internal/replication/transfer_replica.go
      old: "coversAllCopies && s.isFullWitness()"
      new: "false && s.isFullWitness()"
- name: deletion-answers-waiting-flush
  rule: The deletion of a volume does not make its waiting flush succeed
  test: TestDeletionDoesNotAnswerRequestsThatWaitForRemoteCopy
  edits:
    - file: internal/replication/remote_hole.go
      old: "if requiredSequence > c.end &&"
      new: "if false &&"
- name: full-witness-paces-writers
  rule: A slow link to a full witness slows no writer at first
  test: TestSlowLinkToFullWitnessSlowsNoWriter
  edits:
    - file: internal/replication/full_witness.go
      old: " && len(s.rangeBounds) >= 2*maxFullWitnessRangeCount"
      new: ""
- name: unheard-witness-copy-ignored
  rule: An unheard second remote copy makes a group degraded and not exposed
  package: ./internal/replication
  test: TestCopyOfUnheardFullWitnessCounts
  edits:
    - file: internal/replication/status.go
      old: "case o.appliedRecord.NeedsWitnessCopy() &&"
      new: "case false &&"
- name: former-tenant-keeps-connection
  rule: A change of tenant closes the former tenant's connections
  test: TestChangeOfTenantFencesItsConnections
  edits:
    - file: internal/replication/deletion.go
      old: "h.clientTenant != catalog.Tenant"
      new: "false"
- name: limit-change-misses-open-connections
  rule: A new limit applies to open connections
  package: ./test/simulation
  test: TestLimitsApplyToAllOpenConnections
  edits:
    - file: internal/replication/settings.go
      old: "\tg.applyLimits()\n"
      new: ""
- name: limit-starves-small-requests
  rule: The connections of a volume share its limits
  test: TestLargeRequestsDoNotStarveOtherConnections
  edits:
    - file: internal/replication/volume_limiter.go
      old: "l.waiting[index].finishTime > request.finishTime"
      new: "false"
- name: read-precedes-fenced-write
  rule: A read after a release waits for the released holder's writes
  test: TestReadAfterReleaseWaitsForFencedWrite
  edits:
    - file: internal/replication/attachments.go
      old: " || !o.canServe(o.engine.getTime())"
      new: ""
- name: attachment-skips-drain
  rule: An exclusive attachment waits for the writes before a direct client's DISC
  package: ./test/e2e
  test: TestExclusiveAttachmentWaitsForWritesBeforeDisconnection
  edits:
    - file: internal/replication/attachments.go
      old: "if !isHeld ||"
      new: "if true || !isHeld ||"
- name: growth-share-ignores-tenant
  rule: A tenant's volumes are refused by their growth together
  package: ./internal/replication
  test: TestSlowGrowthGetsTheReserve
  edits:
    - file: internal/replication/growth_shares.go
      old: "CombineGrowthShares(tenantShare,"
      new: "CombineGrowthShares(0*tenantShare+groupShare,"
- name: overwrites-erase-growth-shares
  rule: Overwrites do not lower another writer's share of the growth
  package: ./internal/replication
  test: TestOverwritesAndBackfillsDoNotChangeTheShares
  edits:
    - file: internal/replication/growth_shares.go
      old: "remainingShare -= returnedShare"
      new: ""
- name: fastest-growth-not-refused
  rule: The fastest growth is refused before any other write
  test: TestFastestGrowthIsRefusedFirst
  edits:
    - file: internal/replication/space_admission.go
      old: "o.findGrowthSpace(w, now), "
      new: ""
- name: full-owner-refuses-overwrite
  rule: An overwrite may use the space beyond the owners' limit
  test: TestOverwritesSucceedOnFullNodes
  edits:
    - file: internal/replication/space_admission.go
      old: "state = o.findLocalOverwriteSpace(dataBytes)"
      new: "_ = dataBytes"
- name: full-standby-refuses-overwrite
  rule: A standby at its limit stores an overwrite
  test: TestOverwritesSucceedOnFullNodes
  edits:
    - file: internal/replication/received_effects.go
      old: " || g.engine.canStoreOverwrite(uint64(len(record.Data)))"
      new: ""
- name: full-standby-stores-growth-as-overwrite
  rule: A standby at its limit stores no block whose older version a snapshot holds
  test: TestOverwritesUnderASnapshotObeyTheLimits
  edits:
    - file: internal/replication/received_effects.go
      old: "pins, ranges := g.listPins(), g.getRanges()"
      new: "pins, ranges := []store.Sequence{}, g.getRanges()"
- name: growth-leaves-standby-behind
  rule: A group that does not fit in its witness stays with its standby
  test: TestGrowthDoesNotLeaveTheStandbyBehind
  edits:
    - file: internal/replication/space.go
      old: "o.mustAwaitStandby(w, now)"
      new: "false"
- name: missed-record-ends-overwrites
  rule: A standby that must stay whole stores a missed record in its reserve
  test: TestStandbyAtItsLimitStoresTheRecordThatItHasMissed
  edits:
    - file: internal/replication/whole_standby.go
      old: "!s.hasRefusedRecord()"
      new: "true"
- name: overwrite-refused-at-once
  rule: An overwrite waits for space that is about to be freed
  test: TestOverwriteWaitsThroughABriefShortage
  edits:
    - file: internal/replication/space_admission.go
      old: "shortage.extendPeriod(now) > 0"
      new: "false"
- name: follower-growth-ignored
  rule: The order of refusal also applies to a follower's space
  test: TestFastestGrowthIsRefusedFirst
  edits:
    - file: internal/replication/growth_admission.go
      old: "space.GetUsableBytes() == 0"
      new: "true"
- name: snapshot-overwrite-is-free
  rule: An overwrite of a block that a snapshot keeps is growth
  test: TestFastestGrowthIsRefusedFirst
  edits:
    - file: internal/replication/growth_admission.go
      old: "oldestSequence > g.getLastSnapshotPin()"
      new: "oldestSequence > 0"
- name: reduction-needs-the-reserve
  rule: A zeroing that frees blocks may use a standby's space for overwrites
  test: TestUnalignedZeroingFreesSpaceBeyondTheUsableSpace
  edits:
    - file: internal/replication/zeroing.go
      old: "effectReduction, oldestSequence: 1"
      new: "effectReduction"
- name: overwrite-fails-behind-refused-record
  rule: An overwrite waits while the standby must still store a refused record
  test: TestOverwriteWaitsForARecordThatTheStandbyHasRefused
  edits:
    - file: internal/replication/space_admission.go
      old: "state == store.SpaceFull && o.standby"
      new: "false && o.standby"
- name: fetch-takes-reserve-at-once
  rule: A fetch uses a follower's reserve only after the owners have stopped counting on it
  package: ./internal/replication
  test: TestFetchUsesTheReserveOnlyAfterItsWithdrawal
  edits:
    - file: internal/replication/space_reserve.go
      old: "if r.isSealed() &&"
      new: "if false &&"
- name: stalled-log-takes-reserve
  rule: Unacknowledged records beyond a node's share of the reserve wait for the acknowledged ones
  package: ./internal/replication
  test: TestStandbyMustStoreOnlyOverdueRecordsBeyondItsLimit
  edits:
    - file: internal/replication/space_reserve.go
      old: "StallTimeout && s.peer.isWithinReserveShare()"
      new: "StallTimeout"
- name: standby-leaves-write-to-full-witness
  rule: A standby at its limit stores an acknowledged write that the witness refuses
  test: TestAdmittedWriteEndsWhenBothFollowersFillUp
  edits:
    - file: internal/replication/space_reserve.go
      old: "case s != o.standby ||"
      new: "case true ||"
- name: witness-released-beside-a-hole
  rule: A witness is released only if one range of the standby has all of its ranges
  test: TestRegionLossAtTheDocumentedSize
  edits:
    - file: internal/replication/witness_release.go
      old: " && containsRanges(held, witness.listRanges())"
      new: ""
    - file: internal/replication/witness_release.go
      old: "ReleaseAfter: held.Start, "
      new: ""
- name: transient-bytes-count-as-settled
  rule: Overwritten versions and redundant logs cause no refusal, eviction or move
  test: TestWriteWaitsForOverwrittenBlocksOnItsWitness
  edits:
    - file: internal/replication/transient_space.go
      old: "\treturn liveBytes - min(liveBytes, s.transientBytes)"
      new: "\treturn liveBytes"
- name: rebuilt-standby-evicted-early
  rule: An incomplete rebuilt standby stays while no write fails because of it
  test: TestIncompleteRebuiltCopyIsKeptWhileNoWriteNeedsItsSpace
  edits:
    - file: internal/capacity/eviction.go
      old: "limit = FollowerLimit"
      new: "limit = LastResortLimit"
- name: takeover-keeps-connections
  rule: A change of attachments closes the connections that it excludes
  test: TestSeeds
  edits:
    - file: internal/replication/deletion.go
      old: "isForeign || isExcluded ||"
      new: "isForeign || isExcluded && false ||"
- name: holder-precedes-fenced-writes
  rule: The next holder connects only once the fenced writes are readable
  test: TestNextHolderWaitsForFencedWrites
  edits:
    - file: internal/replication/group_view.go
      old: "view.FencedSequences = g.owner.attachments.fencedSequences"
      new: ""
- name: fenced-write-delays-group
  rule: A change of attachments delays only the connections of its volume
  test: TestAttachmentDoesNotWaitForWritesOfOtherVolumes
  edits:
    - file: internal/replication/attachments.go
      old: "if catalog.Tenant != a.tenant ||"
      new: "if true ||"
- name: base-of-earlier-epoch
  rule: A pin of an earlier epoch is no base
  test: TestPinOfEarlierEpochIsNoBase
  edits:
    - file: internal/replication/clone.go
      old: "case g.metadata.Record.Epoch < clone.SourceEpoch:"
      new: "case false:"
- name: base-of-later-copy
  rule: A replica that was copied under a later record is no base
  test: TestCopyMadeAfterSnapshotDeletionIsNoBase
  edits:
    - file: internal/replication/clone.go
      old: "case g.metadata.CopiedRecordVersion > g.getLastVersionWithSnapshot(clone):"
      new: "case false:"
- name: pending-clone-served
  rule: A pending clone serves no client
  test: TestLaggingStandbyAttachesBaseLater
  edits:
    - file: internal/replication/group_view.go
      old: " && record.PendingClone == nil"
      new: ""
- name: later-record-refuses-base
  rule: A pin is a base while the source's record lists its snapshot
  test: TestSuccessiveClonesAreServedBehindCutLink
  edits:
    - file: internal/replication/clone.go
      old: "return max(record.Version, clone.SourceVersion)"
      new: "return clone.SourceVersion"
- name: link-shared-by-group
  rule: A tenant's volumes divide one share of a link
  test: TestTenantsGetEqualSharesOfSaturatedLink
  edits:
    - file: internal/replication/record_summary.go
      old: "record.GetTenant()"
      new: "\"\""
- name: shared-commit-unlimited
  rule: A small write shares its commit with at most one large write
  package: ./internal/replication
  test: TestSmallWriteSharesEverySecondCommitWithOneLargeWrite
  edits:
    - file: internal/replication/admission.go
      old: "limitBytes = maxSharedCommitBytes"
      new: "limitBytes = maxCommitBytes"
- name: overdraft-unlimited
  rule: The owners add a bounded amount to a throttled store
  package: ./internal/replication
  test: TestOverdraftLeavesRoomForLightTenant
  edits:
    - file: internal/replication/space_overdraft.go
      old: "requiredBytes > maxOverdraftBytes"
      new: "requiredBytes < 0"
- name: tick-sends-no-sequence-notice
  rule: An idle device learns the newest sequence within a tick
  package: ./test/simulation
  test: TestIdleConnectionGetsNoticeOfNewestSequence
  edits:
    - file: internal/replication/owner.go
      old: "o.sendSequenceNotices()"
      new: ""
- name: later-snapshot-is-base
  rule: A later snapshot is no base, since its bitmap would be empty
  package: ./internal/replication
  test: TestBasesAreTheEarlierSnapshotsOfTheVolume
  edits:
    - file: internal/replication/block_status.go
      old: " && sequence <= h.pinnedSequence"
      new: ""
- name: resize-is-clean
  rule: The range that a resize adds is dirty
  package: ./internal/replication
  test: TestBytesBeyondTheBaseAreDirty
  edits:
    - file: internal/replication/block_status.go
      old: "min(endOffset, baseSizeBytes)"
      new: "endOffset"
- name: slow-standby-throttles-writers
  rule: The relay to a slow standby does not limit the writers
  package: ./test/simulation
  test: TestRelayToSlowStandbyDoesNotSlowWriters
  edits:
    - file: internal/replication/relay_owner.go
      old: "if o.isStandbyBypassed() || r.throttle"
      new: "if r.throttle"
- name: tenant-precedes-fenced-writes
  rule: The next tenant connects only once the fenced writes are readable
  test: TestNextTenantWaitsForFencedWrites
  edits:
    - file: internal/replication/attachments.go
      old: " && catalog.Tenant == a.tenant"
      new: ""
- name: rebuild-keeps-ignored-streams
  rule: A node that joins a rebuilt quorum makes the owners start their streams again
  test: TestStreamStartsOnceFollowerJoinsRebuiltQuorum
  edits:
    - file: internal/replication/control.go
      old: "e.closeLink(p.accepted[LaneLog])"
      new: "_ = p"
- name: rebuild-removes-newer-replica
  rule: A rebuilt quorum's first assignment keeps a replica whose record may be newer
  package: ./internal/node
  test: TestDelayedAssignmentOfRebuiltQuorumKeepsNewerReplica
  edits:
    - file: internal/replication/control.go
      old: "record.Revision <= assignedRevision"
      new: "assignedRevision > 0"
- name: removed-owner-loses-its-seals
  rule: A follower keeps the seals of a removed node
  test: TestRemovedOwnerStaysFenced
  edits:
    - file: internal/replication/peer.go
      old: "\t\t\tp.record = nil\n"
      new: "\t\t\tp.record = nil\n\t\t\tp.forgetSeals(e.sealNumber)\n"
- name: unlisted-group-is-removed
  rule: A node keeps a group that has neither a record nor a tombstone
  test: TestGroupWithoutRecordIsKeptAndNotServed
  edits:
    - file: internal/replication/unlisted.go
      old: "case assignment.KeepsUnlistedGroups:"
      new: "case false:"
- name: log-outruns-new-volume
  rule: A stream carries a volume's record before its writes
  test: TestRebuildKeepsMemberWithSynchronousFlush
  edits:
    - file: internal/replication/stream.go
      old: "appendCommand(&wire.StreamCommand{Record: record})"
      new: ""
- name: reused-epoch-keeps-unanswered-writes
  rule: A new owner discards the unanswered writes that a former owner of its epoch has listed
  package: ./internal/replication
  test: TestOwnerOfAReusedEpochDiscardsTheSavedUnansweredWrites
  edits:
    - file: internal/replication/owner.go
      old: "if len(g.listOwnedLargeRecords()) > 0 {"
      new: "if false {"
- name: ended-incarnation-keeps-session
  rule: A node closes a session that it has opened to an ended incarnation
  package: ./internal/replication
  test: TestSessionToEndedIncarnationIsClosed
  edits:
    - file: internal/replication/peer.go
      old: "if p.incarnation < p.record.GetMinIncarnation() {"
      new: "if false {"
- name: node-accepts-unsupported-release
  rule: A node refuses a controller whose format version cannot run beside it
  package: ./internal/replication
  test: TestRequestOfUnsupportedReleaseNamesUpgradePath
  edits:
    - file: internal/replication/control.go
      old: "case request.FormatVersion < wire.MinLiveFormatVersion:"
      new: "case false:"
- name: hedged-groups-overtake-starved-admission
  rule: A group's other link admits nothing ahead of a starved group that waits for room
  package: ./internal/replication
  test: TestOtherLinkAdmitsOnlyLightWritesAheadOfAStarvedGroup
  edits:
    - file: internal/replication/starvation.go
      old: "!s.canAssignSequence(dataBytes)"
      new: "false"
- name: starved-write-keeps-its-turn
  rule: A starved group's first write is sent ahead of the fair turns
  test: TestEveryVolumeProgressesBesideABusyLinkToTheSameRegion
  edits:
    - file: internal/replication/sender.go
      old: "\ts.collectStarvedWrites(now)\n"
      new: ""
- name: guarantee-for-each-node
  rule: A region's nodes share the guaranteed bandwidth
  test: TestLossWindowHoldsAtTheGuaranteeFromIdle
  edits:
    - file: internal/replication/guarantee.go
      old: "bytesPerSecond / nodeCount"
      new: "bytesPerSecond / min(nodeCount, 1)"
- name: volume-counters-of-former-tenant
  rule: A volume's counters restart when it gets another tenant
  package: ./internal/replication
  test: TestVolumeCountersOutlastRankingsAndRestartWithTheTenant
  edits:
    - file: internal/replication/volume_counters.go
      old: "o.usage.volumes, o.usage.volumesTenant = nil, tenant"
      new: "o.usage.volumesTenant = tenant"
- name: owner-ignores-spare
  rule: The owner replaces a silent witness with the spare, without the quorum
  test: TestOwnerChangesFollowerWithoutController
  edits:
    - file: internal/replication/spare.go
      old: "witness == nil || !witness.isAvailable(now) && spare.isAvailable(now)"
      new: "witness == nil"
- name: former-standby-is-no-full-copy
  rule: The copy of a former standby counts
  test: TestReturnedRegionHasItsStandbyBeforeItIsActive
  edits:
    - file: internal/replication/full_witness.go
      old: "if s.hasCopy() && s.end > 0 &&"
      new: "if false && s.end > 0 &&"
- name: idle-owner-ignores-silent-peer
  rule: The silence of a peer activates idle owners
  package: ./internal/replication
  test: TestSilenceOfPeerActivatesIdleOwners
  edits:
    - file: internal/replication/idle.go
      old: "isAvailable: p.isAvailable(now), "
      new: ""
- name: reply-precedes-report
  rule: A write that was reported as held is answered only after the mirror has a later report
  test: TestLossWindowHoldsIfTheOwnerCrashesBeforeItsReportArrives
  edits:
    - file: internal/replication/owner.go
      old: "isPermitted && o.mustAwaitEcho(sequence)"
      new: "false"
- name: reply-precedes-horizon-of-large-write
  rule: A write after a large one is answered only after the mirror knows of that one's confirmation
  test: TestWitnessGetsTheWritesAfterALargeWriteOfAFailedStandby
  edits:
    - file: internal/replication/tail_offer.go
      old: "large <= held.Start"
      new: "false"
- name: both-followers-fetch-a-tail
  rule: Only one follower of a region fetches a tail
  test: TestLossWindowHoldsIfBothFollowersShareALink
  edits:
    - file: internal/replication/tail_recipient.go
      old: "|| nodeName == r.member.Node {"
      new: "|| nodeName != \"\" {"
- name: second-follower-gets-no-offer
  rule: The second follower of a region gets the offer unless the first reports its fetch
  test: TestLossWindowHoldsIfBothFollowersShareALink
  edits:
    - file: internal/replication/tail_recipient.go
      old: "!g.engine.isTailRecipientReachable(r.member, now) || nodeName"
      new: "r.member == nil || nodeName"
    - file: internal/replication/tail_recipient.go
      old: "if now < startTime && (!isOtherRegion || !r.isLate) {"
      new: "if now > 0 {"
- name: both-regions-fetch-a-tail
  rule: A follower in another region leaves a tail to the follower whose budget covers it
  test: TestLossWindowHoldsThroughEachInterruptionOfTheOwner
  edits:
    - file: internal/replication/tail_recipient.go
      old: "r.firstOfferTime+maxDuplicateDelay"
      new: "r.firstOfferTime"
- name: drill-fills-a-witness
  rule: A drill on a witness closes before the controller would replace that witness
  test: TestDrillOnAWitnessClosesLongBeforeThatWouldBeReplaced
  edits:
    - file: internal/capacity/eviction.go
      old: "{PlacementLimit, "
      new: "{LastResortLimit, "
- name: late-recipient-keeps-the-tail
  rule: The other region gets a tail whose recipient will miss the deadline
  test: TestLossWindowHoldsThroughACrashBesideAnAlmostDeadStandbyLink
  edits:
    - file: internal/replication/tail_recipient.go
      old: "r.isLate = o.isRecipientLate(now)"
      new: "r.isLate = false && o.isRecipientLate(now)"
- name: timely-recipient-shares-the-tail
  rule: A tail whose recipient will meet the deadline is not duplicated
  test: TestTimelyStandbyKeepsASharedUplinkThroughEachInterruption
  edits:
    - file: internal/replication/tail_recipient.go
      old: "r.isLate = o.isRecipientLate(now)"
      new: "r.isLate = true || o.isRecipientLate(now)"
- name: duplicate-tail-has-full-priority
  rule: A duplicate waits for the primary tails of its region
  test: TestDuplicateTailsDoNotDelayPrimaryTails
  edits:
    - file: internal/replication/tail_recipient.go
      old: "tail.IsDuplicate = isOtherRegion"
      new: "tail.IsDuplicate = false && isOtherRegion"
- name: contended-bursts-count-as-answered
  rule: A burst counts as held while the bursts of other groups contend for the budget
  test: TestLossWindowHoldsThroughARestartWhileBurstsAwaitTheMirror
  edits:
    - file: internal/replication/held_replies.go
      old: "s != nil && s.peer.sender.flow.IsBudgetContended("
      new: "false && s.peer.sender.flow.IsBudgetContended("
- name: new-owner-duplicates-a-timely-tail
  rule: A new owner limits its inherited log for the other region while its recipient's fetch is timely
  test: TestLossWindowHoldsThroughARestartOnASharedUplink
  edits:
    - file: internal/replication/held_replies.go
      old: "isDuplicate && o.isTailFetchTimely("
      new: "false && o.isTailFetchTimely("
    - file: internal/replication/duplicates.go
      old: "isNextForStandby = o.confirmed < o.fork"
      new: "isNextForStandby = false"
- name: reply-limit-not-stored
  rule: A restarted owner knows which replies it has held back
  test: TestLossWindowHoldsThroughEachInterruptionWithoutAMirrorsReport
  edits:
    - file: internal/replication/stored_reply_limit.go
      old: "if firstHeld != 0 || limit.isAdmittedOnWitness {"
      new: "if limit.isAdmittedOnWitness {"
- name: drain-ignores-record-overhead
  rule: A drain admits only a write whose whole record fits in a drained log
  test: TestDrainEndsBesideQueuedWritesOf32KiB
  edits:
    - file: internal/replication/admission.go
      old: "len(w.record.Data)+entryOverheadBytes, now)"
      new: "len(w.record.Data), now)"
- name: overtaking-shares-a-block
  rule: A write overtakes no write that shares a block with it
  test: TestSmallWriteOvertakesABulkWriteThatWaitsForTheBudget
  edits:
    - file: internal/replication/overtaking.go
      old: "(end <= earlierFirst || "
      new: "(true || end <= earlierFirst || "
- name: overtaking-another-client
  rule: A write overtakes only writes of its own connection
  package: ./internal/replication
  test: TestWriteOvertakesOnlyRecentDisjointBulkWritesOfItsConnection
  edits:
    - file: internal/replication/overtaking.go
      old: "w.handle == earlier.handle && "
      new: ""
- name: trimmed-log-gets-no-tick
  rule: An owner gets a tick after its log is trimmed
  test: TestTrimOfLogPrecedesAnotherTick
  package: ./internal/replication
  edits:
    - file: internal/replication/owner.go
      old: "o.activateOwner() // logStart"
      new: "// logStart"
- name: tick-discards-its-activation
  rule: A tick that activates its own owner is followed by another
  test: TestTrimOfLogPrecedesAnotherTick
  package: ./internal/replication
  edits:
    - file: internal/replication/idle.go
      old: "\t\t\to.runTick(now)\n"
      new: "\t\t\to.runTick(now)\n\t\t\to.needsTick = false\n"
- name: zeroing-looked-up-behind-zeroing
  rule: A zeroing is looked up only after the earlier ones that overlap it
  test: TestOverlappingTrimsSucceedOnAFullOwner
  edits:
    - file: internal/replication/zeroing.go
      old: "earlierWrites = append(earlierWrites, &w.record)"
      new: "if w.record.Kind == store.KindWrite {\nearlierWrites = append(earlierWrites, &w.record)\n}"
- name: lease-from-process-without-seal
  rule: An owner takes no lease from a process that may have lost its seal
  test: TestOldOwnerTakesNoLeaseFromAFollowerThatLostItsSeal
  edits:
    - file: internal/replication/volatile_seal.go
      old: "return !p.isRemote() || minIncarnation"
      new: "return true || minIncarnation"
- name: added-node-forgets-volatile-seal
  rule: A node that is added again counts as one that may have lost a seal
  test: TestOldOwnerTakesNoLeaseFromAFollowerThatWasAddedAgain
  edits:
    - file: internal/replication/volatile_seal.go
      old: "min(own.MinIncarnation, e.identity.Incarnation)"
      new: "0"
- name: fenced-node-adopts-epoch
  rule: A node that a rebuild has read adopts no epoch of the lost quorum
  test: TestForgottenEpochGetsNoFollowerThatRebuildHasRead
  edits:
    - file: internal/replication/lost_quorum.go
      old: "return e.rebuildFence != nil &&"
      new: "return false &&"
- name: rebuilt-node-follows-forgotten-epoch
  rule: A node of a rebuilt quorum follows no epoch that only the lost one has
  test: TestForgottenEpochGetsNoFollowerAfterRebuild
  edits:
    - file: internal/replication/lost_quorum.go
      old: "return e.identity.QuorumGeneration == 0 ||"
      new: "return true ||"
- name: lease-from-later-quorum
  rule: An owner takes no lease from a node of a later quorum
  test: TestOldOwnerTakesNoLeaseAfterRebuildHasForgottenVolatileSeal
  edits:
    - file: internal/replication/lost_quorum.go
      old: "return grant.QuorumId != 0 &&"
      new: "return false &&"
- name: fenced-node-grants-to-absent-owner
  rule: A node that a rebuild has read gives no lease to an absent owner
  test: TestAbsentOwnerTakesNoLeaseFromForgottenFollower
  edits:
    - file: internal/replication/lost_quorum.go
      old: "case slices.Contains(fence.GetAbsentNodeNames(), p.name):"
      new: "case slices.Contains(fence.GetAbsentNodeNames(), p.name) && false:"
- name: late-rebuild-fence
  rule: A late fence does not end the rebuilt quorum
  test: TestLateRebuildFenceIsIgnored
  edits:
    - file: internal/replication/lost_quorum.go
      old: " || fence.EndedQuorumId != e.identity.QuorumId"
      new: ""
- name: lease-from-rolled-back-follower
  rule: An owner takes no lease from a follower that was rolled back to 77829a80, until its directory lists a later process
  test: TestOldOwnerTakesNoLeaseFromAFollowerThatWasRolledBack
  edits:
    - file: internal/replication/volatile_seal.go
      old: "minIncarnation = p.grantorIncarnation + 1"
      new: "minIncarnation = p.grantorIncarnation"
- name: volatile-seal-of-unknown-process
  rule: A follower answers a seal from memory only if the owner knows the incarnation of its process
  test: TestFollowerAnswersFromMemoryOnlyIfTheOwnerKnowsItsProcess
  edits:
    - file: internal/replication/lease.go
      old: "request.GrantorIncarnation == e.identity.Incarnation"
      new: "request.GrantorIncarnation != 0"
- name: witness-released-beside-lost-standby
  rule: A witness keeps its ranges once it knows that the standby's store is lost
  test: TestWitnessRefusesReleaseOnceTheStandbyStoreIsLost
  package: ./internal/replication
  edits:
    - file: internal/replication/discard.go
      old: "standby != nil && e.isStoreLost(standby)"
      new: "standby != nil && false"
- name: fetch-ignores-incomplete-batches
  rule: A follower fetches no tail while bytes of the owner's log arrive
  test: TestFollowerFetchesNoTailWhileASilentOwnersStripesDeliverIt
  edits:
    - file: internal/replication/tail_acceptance.go
      old: "receiver.link.session.HasReceivedWithin(duration)"
      new: "g.engine.getTime()-receiver.lastBatchTime < duration"
- name: seal-discards-arriving-log
  rule: A seal waits while a silent owner's log is arriving
  test: TestFollowerFetchesNoTailWhileASilentOwnersStripesDeliverIt
  edits:
    - file: internal/replication/seal.go
      old: "return g != nil && g.isSilentOwnerLogArriving()"
      new: "return g != nil && false"
- name: second-copy-takes-standbys-budget
  rule: A second remote copy's exposed log stays within the budget of a link that standbys use
  test: TestSecondRemoteCopyLeavesBudgetToTheStandbysOnItsLink
  edits:
    - file: internal/replication/budget.go
      old: " && !o.witness.exceedsSharedBudget(sequence, now)"
      new: ""
- name: tail-fetch-repeats-arrived-blocks
  rule: The blocks of a crashed owner's incomplete batches do not cross the link again
  test: TestLossWindowHoldsIfACrashDiscardsReorderedLog
  edits:
    - file: internal/replication/transfer_node.go
      old: "if request.AcceptsNextEpoch {"
      new: "if false {"
- name: deferred-stream-start-is-not-repeated
  rule: A stream that a follower has deferred starts once the follower has the record
  test: TestStreamWithoutQuorumStartsAfterFollowersAssignment
  edits:
    - file: internal/replication/control.go
      old: "e.repeatDeferredStart(record)"
      new: ""
