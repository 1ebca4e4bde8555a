- name: verification-outlasts-epoch
  rule: A comparison counts only for the owner that it included
  test: TestVerificationDoesNotOutlastItsEpoch
  edits:
    - file: internal/coordinator/planner/inspection.go
      old: "g.VerifiedEpoch != edit.Record.Epoch"
      new: "false"
- name: retire-slow-mirror-of-crashed-owner
  rule: A slow mirror is retired only after its owner has acknowledged the verdict
  test: TestDelayedMirrorIsPromotedIfOwnerCrashesBeforeVerdict
  edits:
    - file: internal/coordinator/planner/mirror_replacement.go
      old: "return n != nil && n.Status.GetRevision() >= revision"
      new: "return true"
- name: region-ignores-blocked-group
  rule: A region waits for a standby whose group has no owner
  test: TestRegionWaitsForGroupThatNeedsPromotion
  edits:
    - file: internal/coordinator/planner/inspection.go
      old: "n != nil && n.Region == target && !c.recoverer.HasUnlistedCandidate(g) {"
      new: "n != nil && n.Region == target || c.recoverer.GetBlockedReason(g) != \"\" {"
- name: region-ignores-snapshots
  rule: A region waits for a comparison of its standbys' snapshots
  test: TestRegionWaitsForStandbyWithDivergentSnapshot
  edits:
    - file: internal/coordinator/planner/inspection.go
      old: ", CoversAllCopies: true"
      new: ""
- name: move-to-unverified-copy
  rule: No planned move leads to a copy that has not been compared since its region failed
  test: TestHandoverWaitsForComparisonOfReturnedMirror
  edits:
    - file: internal/coordinator/planner/moves.go
      old: "if m != nil && allocation.IsMoveAwaitingComparison("
      new: "if false && allocation.IsMoveAwaitingComparison("
    - file: internal/coordinator/recovery/local_copies.go
      old: " && !allocation.IsUnverified(g.Record, mirror)"
      new: ""
- name: planner-ignores-unsteady-node
  rule: A node that ceases to be steady activates its groups
  test: TestSeeds
  edits:
    - file: internal/coordinator/planner/active_groups.go
      old: "if n.IsSteady && !isSteady {"
      new: "if n.IsSteady && !isSteady && now < 0 {"
- name: restart-before-followers
  rule: An owner's restart waits for a follower that is starting
  test: TestRegionDoesNotWaitForGroupWhoseRecoveryWaitsForIt
  edits:
    - file: internal/coordinator/recovery/blockers.go
      old: "c.HasStartingFollower(r.Group, now)"
      new: "false"
- name: return-after-region-loss
  rule: The operator decides on the return to a region that has failed
  test: TestVolumeStaysAwayForTheOperator
  edits:
    - file: internal/coordinator/planner/returns.go
      old: "!c.Regions[record.ReturnRegion].IsActive()"
      new: "now == 0"
- name: unreachable-successor-stays
  rule: A successor that the owner does not reach is retired
  test: TestSuccessorThatTheOwnerDoesNotReachIsRetired
  edits:
    - file: internal/coordinator/planner/successor_contact.go
      old: "edit.RetireMirror(learner)"
      new: ""
- name: slow-moves-lower-the-pace
  rule: The pace of planned moves does not depend on their duration
  package: ./internal/coordinator
  test: TestFailbackKeepsItsPaceWhenMovesAreSlow
  edits:
    - file: internal/coordinator/planner/moves.go
      old: "now-paused.startTime < allocation.ExpectedPauseTime"
      new: "now >= 0"
- name: region-ignores-returning-standby
  rule: A region stays resyncing while it may get a standby's role back
  test: TestRegionThatWasNotChosenWaitsForItsFormerStandby
  edits:
    - file: internal/coordinator/planner/pass.go
      old: "c.allocator.FindReturningStandbyRegion(g, placement); r != nil"
      new: "c.allocator.FindReturningStandbyRegion(g, placement); false"
- name: last-async-sequence-too-low
  rule: The last asynchronous sequence includes unconfirmed writes
  test: TestReportDoesNotGuaranteeAsynchronousFlushes
  edits:
    - file: internal/coordinator/planner/planner.go
      old: "max(status.Acknowledged,"
      new: "max(status.Confirmed,"
- name: upgrade-starts-every-second-remote-copy
  rule: After an upgrade, a node builds one second remote copy at a time
  test: TestUpgradeAddsOneSecondRemoteCopyAtATime
  edits:
    - file: internal/coordinator/planner/synchronous_default.go
      old: "isBuildingWitnessCopy(p, n) || "
      new: "isBuildingWitnessCopy(p, n) && false || "
- name: upgrade-requires-copy-without-space
  rule: After an upgrade, a second remote copy takes only free space
  test: TestUpgradeAddsSecondRemoteCopyOnlyFromFreeSpace
  edits:
    - file: internal/coordinator/planner/synchronous_default.go
      old: " || !p.CanStoreFurtherCopy(n.Record.Name, g.Record)"
      new: ""
- name: clone-without-remote-copy
  rule: A clone is complete only once another region holds its data
  test: TestCloneIsServedIfItsRequestedRegionIsCutOff
  edits:
    - file: internal/coordinator/planner/clones.go
      old: " && edit.Record.IsRemotePrefixWhole &&"
      new: " &&"
- name: clone-with-volatile-base
  rule: A clone is complete only once its owner's base is durable
  test: TestCloneIsNotServedBeforeItsOwnersBaseIsDurable
  edits:
    - file: internal/coordinator/planner/clones.go
      old: "c.fencer.HasStored(c.FindStore(record.Owner), record.Revision) && "
      new: ""
- name: clone-of-later-generation
  rule: A clone of a live source has every write that was acknowledged before its request
  test: TestCloneOfLostWritesIsRefused
  edits:
    - file: internal/coordinator/planner/clones.go
      old: "volume.Generation != generation {"
      new: "volume.Generation < generation {"
- name: clone-of-reused-name
  rule: A delayed request does not clone a later volume of the same name
  test: TestRefusedCloneChangesNothing
  edits:
    - file: internal/coordinator/planner/clones.go
      old: "if !isListed {"
      new: "if false {"
- name: spreading-awaits-former-owner
  rule: The fill of a clone does not wait for a former owner
  test: TestClonesAreFilledAfterNodeFailureDuringTheirSpreading
  edits:
    - file: internal/coordinator/planner/clones.go
      old: "return isHandingOver || "
      new: "return isHandingOver || preferred != nil || "
- name: clone-awaits-unreachable-witness
  rule: A pending clone awaits no follower that its owner cannot reach
  test: TestCloneDoesNotAwaitUnreachableWitness
  edits:
    - file: internal/coordinator/planner/clones.go
      old: " < reconciler.WitnessTimeout"
      new: " > -reconciler.WitnessTimeout"
- name: mirror-move-abandoned
  rule: A mirror's move continues once its learner has the only destination
  test: TestMirrorsOfClonesMoveToTheThirdNode
  edits:
    - file: internal/coordinator/planner/balance.go
      old: " || role == wire.Role_ROLE_MIRROR)"
      new: ")"
- name: default-probation-never-ends
  rule: A group returns to a node that was slow once its probation ends, also at the default rebuild_delay
  test: TestGroupReturnsToSlowNodeAfterDefaultProbation
  edits:
    - file: internal/coordinator/planner/returns.go
      old: "Extend(now, c.Options.Cluster.Timeouts.RebuildDelay)"
      new: "Extend(now, 2*c.Options.Cluster.Timeouts.RebuildDelay)"
- name: clone-repair-keeps-first-epoch
  rule: The repair of a pending clone follows the owner of its source
  test: TestCloneRepairFollowsTheSourcesEpoch
  edits:
    - file: internal/coordinator/planner/clones.go
      old: "node != clone.RepairNode || epoch != clone.RepairEpoch {"
      new: "false {"
- name: next-mirror-not-compared
  rule: A failback waits for the comparison of its next mirror
  test: TestFailbackRepairsADivergentMirrorBeforeTheMove
  edits:
    - file: internal/coordinator/planner/next_mirror.go
      old: "(!status.IsLearnerReady || needsNextMirrorComparison(g))"
      new: "!status.IsLearnerReady"
- name: mirror-replaced-in-one-step
  rule: A mirror that answers stays counted until the owner has started its replacement
  test: TestOwnerCrashDuringReplacementOfMirrorIsTakenOver
  edits:
    - file: internal/coordinator/planner/mirror_replacement.go
      old: "if learner == nil && isSealable {"
      new: "if false {"
