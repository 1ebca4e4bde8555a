- name: learner-in-witness-region
  rule: A learner becomes the standby only in the standby's region
  package: ./internal/coordinator/reconciler
  test: TestLearnerIsRetiredWhenTheStandbyChangesRegion
  edits:
    - file: internal/coordinator/reconciler/standby_node.go
      old: " || !p.isStandbyRegion(t, learner.Region)"
      new: ""
- name: drop-needed-mirror
  rule: A leaving mirror stays until no acknowledged write depends on it
  test: TestLeavingMirrorStaysUntilItsWritesAreConfirmed
  edits:
    - file: internal/coordinator/reconciler/mirror.go
      old: "(node.IsStopping || node.IsLeaving)"
      new: "node.IsStopping || node.IsLeaving"
- name: last-remote-range-evicted
  rule: An optional copy becomes permanent once a remote store is lost
  test: TestRebuiltCopyIsKeptOnceItHasTheOnlyRemoteCopyOfARange
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: " || p.IsOptionalCopyNeeded"
      new: ""
- name: synchronous-witness-copy-evicted
  rule: A synchronous group keeps its second remote copy on a full node
  test: TestFlushOnFullWitnessNodeDoesNotRelyOnTheStandby
  edits:
    - file: internal/coordinator/reconciler/witness.go
      old: "(!p.Policy.IsSynchronous ||"
      new: "(true ||"
- name: permanent-witness-copy-evicted-during-catch-up
  rule: A permanent second remote copy is evicted only if its catch-up does not fit
  test: TestRestartedWitnessOnFullNodeCatchesUpInPlace
  edits:
    - file: internal/coordinator/reconciler/witness.go
      old: "replica.Progress.IsOutOfSpace &&"
      new: "replica.Progress.IsReported && !replica.Progress.IsComplete &&"
- name: paused-copy-keeps-role
  rule: A retired copy catches up beside a first copy that waits for space
  test: TestTrimFreesTheFormerStandbyOfAnUnfinishedMove
  edits:
    - file: internal/coordinator/reconciler/standby_node.go
      old: "retired != nil && !hasLearner"
      new: "retired != nil && false"
- name: paused-copy-beside-complete-witness
  rule: A complete witness takes the role of a paused standby in its region
  package: ./internal/coordinator/reconciler
  test: TestStandbyNodeTransitions
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: "if p.canWitnessReplacePausedCopy(t) {"
      new: "if false {"
- name: slow-node-gets-no-only-copy
  rule: A slow node gets a rebuilt standby if no other has room
  test: TestStandbyIsRebuiltOnASlowNodeIfNoOtherHasRoom
  edits:
    - file: internal/coordinator/reconciler/shared_region.go
      old: "name != \"\" && p.cluster.FindCopyNode(witness.Region) == \"\""
      new: "false"
- name: no-standby-without-room
  rule: A group without a witness gets a new standby even if its copy does not fit
  test: TestStandbyWithoutRoomIsNamedIfNoWitnessRemains
  edits:
    - file: internal/coordinator/reconciler/standby_node.go
      old: "if name != \"\" || !standby.isTimedOut() ||"
      new: "if true ||"
- name: removal-before-fork-confirmed
  rule: No remote follower is retired before another has confirmed the fork
  test: TestRemoteFollowerStaysUntilForkIsConfirmed
  edits:
    - file: internal/coordinator/reconciler/releases.go
      old: "case p.IsServing:"
      new: "case !p.IsSealed:"
- name: stopping-mirror-retired-early
  rule: A stopping mirror stays counted until no acknowledged write depends on it
  test: TestStoppingMirrorStaysUntilItsWritesAreConfirmed
  edits:
    - file: internal/coordinator/reconciler/mirror.go
      old: "(node.IsStopping || node.IsLeaving)"
      new: "node.IsLeaving || node.IsStopping"
- name: temporary-mirror-copies-at-once
  rule: A temporary mirror holds only the tail until rebuild_delay
  test: TestRebootCopiesOnlyChangedBlocks
  edits:
    - file: internal/coordinator/reconciler/mirror.go
      old: "return hasCopy && "
      new: "return false && hasCopy && "
- name: mirror-stays-without-room
  rule: A mirror without room for its copy moves to a partner with room
  test: TestExistingVolumeGetsMirrorCopyWhereThereIsRoom
  edits:
    - file: internal/coordinator/reconciler/mirror.go
      old: "return p.chooseMirrorWithRoom(slot)"
      new: "return nil"
- name: absent-standby-blocks-full-witness
  rule: An absent standby is suspended while the witness has a full copy
  test: TestAbsentStandbyDoesNotBlockFailoverToFullWitness
  edits:
    - file: internal/coordinator/reconciler/remote.go
      old: " || p.hasCompleteWitness() ||"
      new: " ||"
- name: witness-copy-dropped-early
  rule: A replaced witness keeps its copy until its successor is complete
  test: TestDrainKeepsWitnessCopyUntilItsSuccessorIsComplete
  edits:
    - file: internal/coordinator/reconciler/witness.go
      old: "if isInWitnessRegion && "
      new: "if false && isInWitnessRegion && "
- name: witness-copy-not-awaited
  rule: A rebooting witness causes no new copy
  test: TestRebootedFullWitnessKeepsItsCopy
  edits:
    - file: internal/coordinator/reconciler/witness.go
      old: "case !node.isUp() && node.Downtime <"
      new: "case false && node.Downtime <"
- name: clone-awaits-dead-standby
  rule: A pending clone replaces a silent standby
  test: TestCloneReplacesItsDeadStandby
  edits:
    - file: internal/coordinator/reconciler/standby_node.go
      old: "return p.IsPendingClone &&"
      new: "return false &&"
- name: clone-awaits-lost-region
  rule: A pending clone moves its standby out of a region that cannot hold it
  test: TestCloneIsServedAfterLossOfStandbyRegion
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: " || p.mustCloneChangeStandbyRegion(t)"
      new: ""
- name: region-ignores-unreached-former-standby
  rule: A region stays resyncing while its former standby would get its role back on its return
  test: TestRegionThatWasNotChosenWaitsForItsFormerStandby
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: "return isPreferred || "
      new: "return false && isPreferred || "
- name: standby-stays-outside-chosen-region
  rule: The standby returns to its chosen region
  package: ./test/simulation
  test: TestUpdatePlacesStandby
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: "if witness.Region != p.Policy.StandbyRegion ||"
      new: "if true ||"
- name: followers-never-share-a-region
  rule: A group keeps two remote followers while a region is down
  test: TestFollowerAndThenOwnerFailWhileRegionIsDown
  edits:
    - file: internal/coordinator/reconciler/shared_region.go
      old: "return !slices.ContainsFunc(p.cluster.ListActiveRegions(),"
      new: "return false && !slices.ContainsFunc(p.cluster.ListActiveRegions(),"
- name: mirror-copy-only-at-home
  rule: A failed-over volume gets a full mirror at once
  test: TestVolumeWithOneLocalCopyHasMirrorCopyUntilItsRegionReturns
  edits:
    - file: internal/coordinator/reconciler/target.go
      old: "\tp.requireSecondCopy()\n"
      new: ""
- name: standby-returns-only-to-active-region
  rule: A standby returns to its chosen region while that is resyncing
  test: TestReturnedRegionHasItsStandbyBeforeItIsActive
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: "node.RegionState != RegionActive && !p.canReturnStandby(t)"
      new: "node.RegionState != RegionActive"
- name: standby-waits-for-cut-off-substitute
  rule: A standby returns at once if the owner cannot reach its unfinished substitute
  test: TestStandbyReturnsWhileUnfinishedSubstituteIsCutOff
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: "(isComplete || isCutOff)"
      new: "(isComplete || false && isCutOff)"
- name: paused-standby-keeps-region-resyncing
  rule: A returning standby that lacks space gives its role back
  test: TestReturningStandbyWithoutSpaceGivesItsRoleBack
  edits:
    - file: internal/coordinator/reconciler/standby_region.go
      old: " || p.canRevertReturn(t)"
      new: ""
- name: absent-standby-blocks-mirror
  rule: An absent standby is suspended while the mirror is complete
  test: TestProvenTakeoverIsTimely
  edits:
    - file: internal/coordinator/reconciler/remote.go
      old: "node.RegionState == RegionFailed || node.isSilent() || node.isTimedOut()"
      new: "node.RegionState == RegionFailed || node.isTimedOut()"
