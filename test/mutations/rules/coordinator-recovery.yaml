- name: floor-not-raised
  rule: A new epoch raises the floor to the initial `confirmed`
  test: TestSeeds
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "next.Floor = choice.Fork; isRestart"
      new: "next.Floor = min(r.Floor, choice.Fork); isRestart"
- name: restart-confirms-fork
  rule: An owner that recovers to itself keeps its stored `confirmed`
  test: TestSeeds
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "next.Floor = max(r.Floor, r.Candidate.Horizon)"
      new: ""
- name: unsynchronized-mirror
  rule: Only a synchronized mirror keeps the generation
  package: ./internal/coordinator
  test: TestOnlyASynchronizedMirrorMakesAForkLossless
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "mirror.IsMirrorSynchronized && "
      new: ""
- name: one-follower-sealed
  rule: Without the owner, every remote follower must be sealed
  test: TestOwnerWithWitnessLeaseIsNotReplaced
  edits:
    - file: internal/coordinator/recovery/blockers.go
      old: "&& len(blocking) > 0:"
      new: "&& len(blocking) > 1:"
    - file: internal/coordinator/recovery/fork.go
      old: "\tmirror := findReplica("
      new: "\tif sealedRemoteCount > 0 {\n\t\tchoice.unsealedNodes = nil\n\t}\n\tmirror := findReplica("
- name: prefetch-keeps-tail
  rule: A takeover that waits for its fetch still sends the unconfirmed writes to another region
  test: TestUnconfirmedWriteLeavesTheRegionWhileTheMirrorFetches
  edits:
    - file: internal/coordinator/recovery/prefetch.go
      old: "c.sendSeals(task, exposed)"
      new: "_ = exposed"
- name: no-lease-wait
  rule: Recovery waits until the old owner's leases have expired
  test: TestSlowOwnerStopsBeforeFastFollowersFenceIt
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "r.Choice.leaseRemaining == 0"
      new: "r.Choice.leaseRemaining >= 0"
- name: move-without-drain
  rule: A planned move waits until the owner has drained its log
  test: TestLossWindowHoldsThroughEachInterruptionOfTheOwner
  edits:
    - file: internal/coordinator/recovery/move_drain.go
      old: "results[index].IsDraining &&"
      new: "results[index].IsDraining && false &&"
- name: report-ignores-mirror-contact
  rule: A report counts the loss window from the last contact with any holder of the tail
  test: TestReportCountsTheLossWindowFromTheLossOfTheMirror
  edits:
    - file: internal/coordinator/recovery/report_bounds.go
      old: "if contactTime == 0 {"
      new: "if true {"
- name: region-waits-for-completed-candidate
  rule: A region does not wait for a replica that a recovery has completed
  test: TestSeeds
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "r.Group.CompletedCandidate = r.Candidate.Member"
      new: ""
- name: promotion-refused-before-fetch
  rule: The promotion of a group without an owner completes its standby in a resyncing region
  test: TestRegionWaitsForGroupThatNeedsPromotion
  edits:
    - file: internal/coordinator/recovery/blockers.go
      old: " && c.FindRecoveryCause(r.Group, now) == clusterstate.CauseNone:"
      new: ":"
- name: witness-awaits-its-region
  rule: A recovery that must wait for a region completes the standby
  test: TestTwoResyncingRegionsDoNotWaitForEachOther
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "standby != nil && c.hasSpaceToFetch(r, standby) &&"
      new: "false &&"
- name: mismatch-keeps-generation
  rule: A mismatch with an uncompared owner begins a generation
  test: TestEachChangeOfDivergentContentBeginsAGeneration
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: "if isMismatchNew || mayChangeContent {"
      new: "if mayChangeContent {"
- name: reference-promotion-keeps-generation
  rule: A recovery to an unmatched reference begins a generation
  test: TestFailoverToUnmatchedReferenceBeginsAGeneration
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: "if isMismatchNew || mayChangeContent {"
      new: "if isMismatchNew {"
- name: empty-volume-gets-reference
  rule: A recovery at fork 0 names no reference copy
  test: TestFailoverOfEmptyVolumeNeedsNoSecondCopy
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: " || r.Choice.Fork == 0"
      new: ""
- name: drain-abandons-reference
  rule: Only a forced drain abandons a reference copy
  test: TestReportStaysOpenWithoutItsReference
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: "if !isForced {"
      new: "if false {"
- name: filled-witness-not-marked
  rule: The record lists a candidate as unverified before it fetches from an uncompared copy
  test: TestWitnessFilledFromUncomparedStandbyIsReportedAfterElection
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "c.markFetchingCandidates(task, recoveries)"
      new: ""
- name: node-failure-promotes-uncompared-standby
  rule: A node's failure waits for the owner of an uncompared standby
  test: TestNodeFailureWaitsForTheOwnerOfAnUncomparedStandby
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: "if r.Cause != clusterstate.CauseNodeLoss ||"
      new: "if true ||"
- name: uncompared-standby-preferred
  rule: A failover prefers a rebuilt copy to an uncompared standby
  test: TestRegionFailoverPrefersRebuiltCopyToUncomparedStandby
  edits:
    - file: internal/coordinator/recovery/alternative_candidate.go
      old: "mayReplaceStandby := end > 0 &&"
      new: "mayReplaceStandby := false &&"
- name: uncompared-standby-keeps-export-name
  rule: An uncompared standby replaces a lost disk in a new generation
  test: TestDiskLossPromotesUncomparedStandbyInANewGeneration
  edits:
    - file: internal/coordinator/recovery/reference_copy.go
      old: "r.Record.ReferenceCopy == nil && c.allocator.GetStoreState"
      new: "false && c.allocator.GetStoreState"
- name: forced-promotion-skips-reference
  rule: A forced promotion prefers the reference to a full witness
  test: TestForcedPromotionPrefersTheReferenceToAFullWitness
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: " || r.selectsReferenceStandby()"
      new: ""
- name: advice-empties-volume
  rule: No message advises a promotion that would serve an empty volume
  test: TestForcedPromotionIsNotAdvisedIfItWouldEmptyTheVolume
  edits:
    - file: internal/coordinator/recovery/advice.go
      old: "case r.Choice.Fork == 0 && r.Choice.lastKnownSequence > 0:"
      new: "case false:"
- name: fetch-awaits-lost-node
  rule: A recovery stops waiting for a fetch on a lost node
  test: TestMoveEndsWhenItsTargetIsLostDuringTheFetch
  edits:
    - file: internal/coordinator/recovery/fetch.go
      old: "isAnswered || !n.IsReachable(c.GetTime())"
      new: "isAnswered"
- name: position-not-from-seal
  rule: The position of a seal counts against a starting store
  test: TestWitnessRestoredToBeforeItsSealGrantsNoLease
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "n.NoteStorePosition(storeID, response.StorePosition)"
      new: "_ = storeID"
- name: rebuild-advised-without-proof
  rule: A rebuild is advised only if a majority confirms that the quorum lacks a node's revision
  test: TestStaleCoordinatorDoesNotAdviseQuorumRebuild
  edits:
    - file: internal/coordinator/recovery/advice.go
      old: "outcome.Err == nil && outcome.Revision < nodeRevision"
      new: "outcome.Err == nil"
- name: promotion-advised-after-timeout
  rule: A promotion is advised only if every absent replica is known to be lost
  test: TestSealTimeoutOfWitnessDoesNotAdviseForcedPromotion
  edits:
    - file: internal/coordinator/recovery/advice.go
      old: "len(awaited) > 0"
      new: "false"
- name: bound-ignores-lease
  rule: A report's upper time bound follows the expiry of every lease
  test: TestSeeds
  edits:
    - file: internal/coordinator/recovery/report_bounds.go
      old: "bound = max(bound, latest)"
      new: "bound = max(bound, latest-3e9)"
- name: flush-claim-after-force
  rule: A promotion that voids guarantees claims nothing about flushed writes
  test: TestSeeds
  edits:
    - file: internal/coordinator/recovery/report_bounds.go
      old: "volume.AreFlushesWithin(report.Fork) && keepsConfirmedWrites"
      new: "volume.AreFlushesWithin(report.Fork)"
- name: fork-in-unpinned-range
  rule: An unpinned range counts only in a chain that reaches its horizon
  test: TestForcedPromotionDoesNotServeAnUnpinnedRange
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "replica.HasUnpinnedRanges && replica.Horizon > fork"
      new: "false"
- name: mirror-seal-replaces-owner-seal
  rule: The mirror's seal and one remote follower's do not end an epoch
  test: TestMirrorSealDoesNotReplaceOwnerSeal
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "\tchoice.IsLossless = mirror != nil"
      new: "\tif mirror != nil && mirror.IsMirrorSynchronized && sealedRemoteCount > 0 {\n\t\tchoice.unsealedNodes = nil\n\t}\n\tchoice.IsLossless = mirror != nil"
- name: promoted-mirror-skips-persist
  rule: A promoted mirror's tail is made durable even if it lacks nothing
  test: TestPromotedMirrorPersistsAndShipsItsTail
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "r.isMirrorPromotion() || "
      new: ""
- name: promotion-floor-at-fork
  rule: A mirror's promotion raises the floor to the remote followers' ends, not to the fork
  test: TestPromotedMirrorPersistsAndShipsItsTail
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "return min(floor, r.Choice.Fork)"
      new: "return max(floor, r.Choice.Fork)"
- name: promotion-lowers-floor
  rule: A mirror's promotion never lowers the floor
  test: TestPromotionFloorCoversUnsealedStandby
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "\treturn min(floor, r.Choice.Fork)"
      new: "\treturn min(floor, ChooseFork(r.Record, 0, r.Replicas).lastKnownSequence)"
- name: promotion-floor-below-horizon
  rule: A promoted mirror's `confirmed` starts at or above the horizon of its data
  test: TestPromotionFloorCoversUnsealedStandby
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "floor = max(floor, replica.Horizon)"
      new: "_ = replica"
- name: recovery-drops-lost-follower
  rule: A recovery within the region keeps every remote follower, also a lost one
  test: TestRestartKeepsLostRemoteFollower
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "\tif r.isMirrorPromotion() {\n"
      new: "\tif owner.Region.Name == r.Record.Owner.Region {\n\t\tnext.Followers = slices.DeleteFunc(next.Followers, func(f *wire.Follower) bool { return p.Coordinator.FindStore(f.Member) == nil })\n\t}\n\tif r.isMirrorPromotion() {\n"
- name: fence-before-remote-seals
  rule: An owner is fenced in memory only once every remote follower is sealed
  test: TestSlowOwnerHandoverWaitsForNeitherDiskNorLease
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "\t\tc.startSeals(pending)\n"
      new: "\t\tc.fenceOldOwners(task, slices.Clone(pending), clusterstate.SealTimeout)\n\t\tc.startSeals(pending)\n"
- name: trust-former-owner
  rule: The store of an earlier epoch's owner does not preserve the generation
  test: TestFormerOwnerDoesNotPreserveGeneration
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "len(choice.unsealedNodes) == 0\n"
      new: "len(choice.unsealedNodes) == 0\n\tfor _, f := range record.Followers {\n\t\tif f.Role == wire.Role_ROLE_MIRROR && f.State == wire.FollowerState_FOLLOWER_STATE_RETIRED && findReplica(replicas, f.Member) != nil {\n\t\t\tchoice.IsLossless = true\n\t\t}\n\t}\n"
- name: returned-mirror-preferred-to-standby
  rule: A mirror's promotion loses writes only if it has the only reachable full copy
  package: ./test/simulation
  test: TestStandbyThatReturnsAfterTheMirrorIsPromoted
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: " && r.Candidate.getCompleteEnd() == 0"
      new: ""
- name: earlier-silence-promotes-mirror
  rule: The silence of a node from before it became the owner is no failure
  package: ./internal/coordinator
  test: TestSilenceBeforeTheEpochPromotesNoMirror
  edits:
    - file: internal/coordinator/recovery/promotion_trigger.go
      old: "c.GetObservedAge(g.EpochTime, now) < clusterstate.OwnerSilenceTimeout"
      new: "now < g.EpochTime"
- name: restart-ignores-mirror-position
  rule: An owner below its mirror's stored position is not intact
  test: TestOwnerRestoredAfterRegionCrashIsReported
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "!owner.IsRestored && "
      new: ""
- name: restart-precedes-mirror-report
  rule: A restarted owner waits for its mirror's report
  test: TestOwnerRestoredAfterRegionCrashIsReported
  edits:
    - file: internal/coordinator/recovery/restored_owner.go
      old: "mirror.GroupRequestTime < owner.ProcessTime"
      new: "false"
- name: candidate-has-overwritten-fork
  rule: A recovery promotes no replica that the cut to its fork would empty
  test: TestForcedPromotionSkipsAStandbyThatHasOverwrittenTheFork
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: "replica.hasInvalidRanges = true"
      new: ""
- name: takeover-seals-before-fetch
  rule: A local copy fetches its confirmed writes before the takeover seals anything
  test: TestStarvedOwnerResumesWhileItsMirrorFetches
  edits:
    - file: internal/coordinator/recovery/promotion_trigger.go
      old: "if search.lacksConfirmedWrites() {"
      new: "if false {"
- name: unfinished-copy-promoted
  rule: The standby takes over if the local copy's fetch exceeds node_timeout
  test: TestStandbyTakesOverIfTheMirrorsFetchExceedsTheNodeTimeout
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "hasUnfinishedLocalFetch(r.Group, c.GetTime())"
      new: "false"
- name: mirror-with-hole-not-promoted
  rule: A counted mirror with a small hole fetches it and is promoted
  test: TestMirrorWithSmallHoleIsPromoted
  edits:
    - file: internal/coordinator/recovery/local_copies.go
      old: "isCounted && wire.GetChainEnd(replica.Ranges) == 0"
      new: "isCounted"
- name: failover-ignores-standby-region
  rule: A failover prefers a standby that lacks only the tail
  test: TestFailoverPrefersStandbyThatLacksOnlyTheTail
  edits:
    - file: internal/coordinator/recovery/alternative_candidate.go
      old: "\t\treturn 2\n"
      new: "\t\treturn 1\n"
- name: suspended-standby-not-preferred
  rule: A failover prefers a suspended standby that has returned
  test: TestFailoverPrefersSuspendedStandbyThatHasReturned
  edits:
    - file: internal/coordinator/recovery/alternative_candidate.go
      old: "c.allocator.FindListedStandby(r.Record).GetNode()"
      new: "r.Record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode()"
- name: new-epoch-forgets-async-flushes
  rule: A new epoch keeps the bound of the asynchronous flushes
  test: TestReportDoesNotGuaranteeAsynchronousFlushesOfEarlierEpoch
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "min(volume.LastAsyncSequence, choice.Fork)"
      new: "0"
- name: pending-clone-promoted
  rule: A pending clone has no failover with a loss
  test: TestCloneWithoutItsDataIsDeleted
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "r.Record.PendingClone != nil && !r.Choice.IsLossless"
      new: "false"
- name: rebuilt-clone-refused-failover
  rule: A clone that an absent owner may have served fails over after a rebuild
  test: TestRebuildDoesNotAbandonServedClone
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "record.MinNextEpoch != 0 || "
      new: ""
- name: rebuilt-clone-served
  rule: A rebuild of the quorum serves no clone that lacks a remote copy
  test: TestRebuildKeepsACloneWithoutARemoteCopyPending
  edits:
    - file: internal/coordinator/recovery/epoch.go
      old: "r.continuesServedClone() && next.Owner.Region != r.Record.Owner.Region"
      new: "r.continuesServedClone()"
- name: failover-without-event
  rule: A failover's event commits with its epoch
  package: ./internal/coordinator
  test: TestElectionLosesAndRepeatsNoEventOrIncident
  edits:
    - file: internal/coordinator/recovery/recovery.go
      old: "c.AddEvents(clusterstate.JoinTransactions(clusterstate.CreateGroupPut(next), guard), c.encodeEpochEvents(r, next)...)"
      new: "clusterstate.JoinTransactions(clusterstate.CreateGroupPut(next), guard)"
- name: slow-node-without-probation
  rule: A node that is slow repeatedly gets its groups back only after rebuild_delay
  package: ./internal/coordinator
  test: TestNodeThatIsSlowOnlyUnderLoadGetsItsGroupsBackAfterProbation
  edits:
    - file: internal/coordinator/recovery/handover.go
      old: " && !mirror.IsOnProbation(now) &&"
      new: " &&"
- name: returned-mirror-is-only-a-source
  rule: A returned mirror with the only full copy is promoted
  test: TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "if !hasOnlyCopy ||"
      new: "if true || !hasOnlyCopy ||"
- name: returned-mirror-precedes-owner
  rule: A returned mirror waits for its owner, which loses nothing
  test: TestOwnerThatReturnsAfterItsMirrorLosesNothing
  edits:
    - file: internal/coordinator/recovery/promotion.go
      old: "owner != nil && !c.IsTimedOut(owner, now) {"
      new: "owner != nil && false {"
- name: stalled-follower-blocks-the-next-attempt
  rule: A recovery accepts the seal of a remote follower whose disk has stalled during the fetch
  test: TestFetchLeavesAStalledSource
  edits:
    - file: internal/coordinator/recovery/fencing_followers.go
      old: "(clusterstate.IsRemote(follower) || follower == r.Record"
      new: "(follower == r.Record"
- name: region-stall-counts-as-silence
  rule: A stall of the owner's whole region promotes no mirror
  test: TestStallOfRegionStartsNoEpoch
  edits:
    - file: internal/coordinator/recovery/promotion_trigger.go
      old: "-contact.RegionStallNanoseconds"
      new: ""
- name: commit-after-lost-volatile-seal
  rule: No epoch ends on the seal in the memory of a process that has been replaced
  test: TestTakeoverDoesNotCommitAfterAFollowerHasLostItsSeal
  edits:
    - file: internal/coordinator/recovery/fencing_followers.go
      old: "if !replica.IsVolatile {"
      new: "if true {"
- name: fork-below-stalled-follower
  rule: A fork includes every write of a follower that has answered from memory
  test: TestFailoverWaitsForTheWritesOfAStalledWitness
  edits:
    - file: internal/coordinator/recovery/fork.go
      old: " || replica.IsVolatile && replica.GetEnd() > choice.Fork"
      new: ""
- name: restart-without-followers-after-rebuild
  rule: After a rebuild that has not fenced two regions, a running owner needs the seal of a follower
  test: TestRunningOwnerWaitsForAFollowerAfterUnfencedRebuild
  edits:
    - file: internal/coordinator/recovery/fencing_followers.go
      old: "return c.ClusterRecord.GetIsRebuildFenced() &&"
      new: "return true &&"
- name: restart-before-second-region-joins
  rule: An epoch begins without a follower only once two regions store the rebuilt quorum
  test: TestRunningOwnerWaitsUntilTwoRegionsStoreTheRebuiltQuorum
  edits:
    - file: internal/coordinator/recovery/fencing_followers.go
      old: "n.Region != ownerRegion && c.fencer.HasStored(n, 1)"
      new: "c.fencer.HasStored(n, 1)"
- name: takeover-waits-for-resyncing-region
  rule: A follower in an active region takes over while the standby's region is resyncing
  test: TestTakeoverDoesNotWaitForTheStandbysResyncingRegion
  edits:
    - file: internal/coordinator/recovery/alternative_candidate.go
      old: "isSooner := isExcluded ||"
      new: "isSooner := isExcluded && false ||"
