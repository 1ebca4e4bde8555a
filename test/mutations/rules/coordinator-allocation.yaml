- name: verification-outlives-region-failure
  rule: A stored verification ends with the state of its region
  test: TestVerificationSurvivesElectionButNotRegionFailure
  edits:
    - file: internal/coordinator/allocation/comparison.go
      old: "c.Regions[standby.Member.Region].Revision"
      new: "0"
- name: return-before-comparison
  rule: A planned return to the reference waits for the comparison
  test: TestMatchCompletesTheReportAndPermitsTheReturn
  edits:
    - file: internal/coordinator/allocation/comparison.go
      old: " || IsReferenceCopy(record, follower) && !record.HasCopyMismatch"
      new: ""
- name: uncompared-standby-protects
  rule: A volume is degraded until its returned standby has matched
  test: TestUncomparedStandbyIsDegraded
  edits:
    - file: internal/coordinator/allocation/protection.go
      old: "standby != nil && c.NeedsComparison("
      new: "false && c.NeedsComparison("
- name: copies-counted-only-by-owner
  rule: A full copy counts by the report of its own node
  test: TestFullCopyCountIncludesStandbyAfterElection
  edits:
    - file: internal/coordinator/allocation/full_copies.go
      old: "if isDetached && end >= minEnd {"
      new: "if false && end >= minEnd {"
- name: outdated-copy-counted
  rule: A copy that receives no log counts only with every confirmed write
  test: TestFullCopyCountOmitsOutdatedStandby
  edits:
    - file: internal/coordinator/allocation/full_copies.go
      old: "if isDetached && end >= minEnd {"
      new: "if isDetached && end >= min(minEnd, 0) {"
- name: undecided-node-has-no-copy
  rule: The number of full copies is unknown until each node is up or down
  test: TestFullCopyCountIsUnknownUntilEachNodeIsJudged
  edits:
    - file: internal/coordinator/allocation/full_copies.go
      old: "isKnown = isKnown && !isUndecided(n)"
      new: "_ = n"
- name: unheard-witness-exposes
  rule: A hole that an unheard remote store holds leaves a volume degraded
  test: TestVolumeIsNotExposedAfterHandoverDuringCatchUp
  edits:
    - file: internal/coordinator/allocation/protection.go
      old: "if status.IsHoleOnUnheardStore &&"
      new: "if false &&"
- name: former-mirror-protects-nothing
  rule: A retired remote copy that closes the hole leaves a volume degraded
  test: TestFormerMirrorKeepsVolumeDegraded
  edits:
    - file: internal/coordinator/allocation/protection.go
      old: "return isDetached && end >= max(minEnd, 1)"
      new: "return false && isDetached && end >= minEnd"
- name: any-remote-copy-protects
  rule: A remote copy that ends below the hole leaves a volume exposed
  test: TestSnapshotIsNotReadyWhileIncompleteStandbyIsDown
  edits:
    - file: internal/coordinator/allocation/protection.go
      old: "return isDetached && end >= max(minEnd, 1)"
      new: "return true || isDetached && end >= minEnd"
- name: prefix-flag-survives-lost-store
  rule: The record that drops a lost remote store clears is_remote_prefix_whole
  test: TestFlushWaitsForWriteThatOnlyEmptiedWitnessConfirmed
  edits:
    - file: internal/coordinator/allocation/remote_hole.go
      old: " || c.HasLostRemoteStore(previous, previous.Owner.Region)"
      new: ""
- name: synchronous-default-at-conversion
  rule: The operator can decline a second remote copy until the last node is upgraded
  test: TestUpgradeAddsOneSecondRemoteCopyAtATime
  edits:
    - file: internal/coordinator/allocation/synchronous_default.go
      old: "c.HasFormatVersion(5)"
      new: "true"
- name: witness-copy-evicted-late
  rule: A witness copy is evicted before its node refuses writes
  test: TestWitnessCopyIsEvictedBeforeItsNodeRefusesWrites
  edits:
    - file: internal/coordinator/allocation/remote_copies.go
      old: "getSettledBytes(n) >"
      new: "false && getSettledBytes(n) >"
- name: controller-frees-local-copy
  rule: Only its node frees a copy in the owner's region for space
  test: TestFullOwnerKeepsItsCopyAfterTakeover
  edits:
    - file: internal/coordinator/allocation/cluster_view.go
      old: "if n.Region.Name == v.edit.Record.Owner.Region {"
      new: "if false {"
- name: region-ignores-chosen-standby
  rule: A region waits for a standby that is about to return
  test: TestReturnedRegionHasItsStandbyBeforeItIsActive
  edits:
    - file: internal/coordinator/allocation/absent_followers.go
      old: "if n == nil || n.Region.IsActive() || n.Region.Name !="
      new: "if true || n.Region.IsActive() || n.Region.Name !="
- name: region-waits-behind-cut-link
  rule: A region does not wait for a standby whose owner cannot reach it
  test: TestReturnedRegionDoesNotWaitForStandbyBehindCutLink
  edits:
    - file: internal/coordinator/allocation/absent_followers.go
      old: "c.IsStable(n, p.Now) && "
      new: "false && "
- name: draining-reference-unavailable
  rule: A replaced reference copy is compared although its node drains
  test: TestReplacedReferenceOfDrainingNodeRepairsTheVolume
  edits:
    - file: internal/coordinator/allocation/cluster_view.go
      old: " && !v.hasReferenceCopy(name),"
      new: ","
- name: draining-reference-cannot-mirror
  rule: A reference copy in the owner's region becomes the mirror although its node drains
  test: TestReplacedReferenceOfDrainingNodeIsComparedAsMirror
  edits:
    - file: internal/coordinator/allocation/cluster_view.go
      old: "if v.hasReferenceCopy(name) {"
      new: "if false {"
- name: snapshot-keeps-id-after-mismatch
  rule: A snapshot gets a new ID unless the reference copy matches
  test: TestEachChangeOfDivergentContentReplacesSnapshotIDs
  edits:
    - file: internal/coordinator/allocation/comparison.go
      old: "\t\tclusterstate.ReplaceSnapshotIDs(record)\n"
      new: ""
