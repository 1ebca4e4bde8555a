- name: abandoned-fetch-bypasses-rule
  rule: A sealed replica or a reference copy keeps an abandoned fetch
  package: ./internal/replication
  test: TestAbandonedFetchIsDroppedOnlyUnderTheDiscardRule
  edits:
    - file: internal/replication/abandoned_fetch.go
      old: "g.requestDiscard(discardAbandonedFetch)"
      new: "&discardPermit{g, g.changeCount}"
- name: rebuild-takes-second-copies
  rule: A first remote copy waits for the space of second copies while other rebuilds run
  test: TestRebuildEvictsNoSecondCopyWhileOthersRun
  edits:
    - file: internal/capacity/allocator.go
      old: "= a.permittedBytes > 0"
      new: "= true"
- name: rebuild-fills-margin-of-second-copies
  rule: Beside second copies, a first remote copy stays below the fill that evicts them
  test: TestRebuildEvictsNoSecondCopyWhileOthersRun
  edits:
    - file: internal/capacity/rule.go
      old: "u.EvictableBytes[KindSecondCopy] > 0 &&"
      new: "false &&"
- name: first-chunk-reserves-nothing
  rule: On a filling node, a first copy reserves its space before its first chunk
  test: TestRebuildEvictsNoSecondCopyWhileOthersRun
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "return hole != nil &&"
      new: "return false && hole != nil &&"
- name: stalled-rebuild-waits-forever
  rule: Remote copies that wait for each other may evict second copies
  test: TestRebuildFinishesOnNodesThatAreFullOfSecondCopies
  edits:
    - file: internal/coordinator/placement/rebuild_stall.go
      old: "if !isWaiting {"
      new: "if true || !isWaiting {"
- name: stall-ignores-running-rebuilds
  rule: No node may evict second copies for a rebuild while another builds a remote copy
  package: ./internal/coordinator/placement
  test: TestEachWaitingNodeGetsOnePermissionInAStall
  edits:
    - file: internal/coordinator/placement/rebuild_stall.go
      old: "if status.IsBuildingRemoteCopy {"
      new: "if false {"
- name: second-copy-evicted-before-witness-copy
  rule: A kind is evicted only for the excess that the earlier kinds leave
  test: TestWitnessCopyIsEvictedBeforeASecondCopy
  edits:
    - file: internal/replication/eviction.go
      old: " (*Engine).appendWitnessCopies,"
      new: ""
- name: witness-copy-request-ignored
  rule: The controller evicts a witness's copy when its node's list has reached it
  test: TestWitnessCopyIsEvictedBeforeASecondCopy
  edits:
    - file: internal/coordinator/allocation/remote_copies.go
      old: " || n.Status.GetNeedsWitnessCopySpace()"
      new: ""
- name: new-copy-counts-as-transient
  rule: The controller plans no copy in the space that another has just filled
  package: ./internal/replication
  test: TestCopiedBytesAreNotReportedAsTransient
  edits:
    - file: internal/replication/transient_space.go
      old: "min(addedBytes, e.countRecentlyCopiedBytes())"
      new: "min(addedBytes, 0)"
- name: second-copy-evicted-by-old-sizes
  rule: A second copy is evicted only after a new measurement of the earlier kinds
  package: ./internal/replication
  test: TestSecondCopyIsEvictedOnlyAfterANewMeasurement
  edits:
    - file: internal/replication/mirror_space.go
      old: "KindSecondCopy, !e.evictor.hasRecentSizes(now)"
      new: "KindSecondCopy, false"
- name: paused-copy-keeps-no-estimate
  rule: A first copy that was paused before its first estimate still reserves its space
  package: ./internal/replication/transfer
  test: TestRenewalGivesAnUnmeasuredCopyItsEstimate
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "if isUnmeasured(hole) {"
      new: "if false {"
- name: witness-backfill-awaits-a-permission
  rule: A witness closes a hole in the space of second copies
  test: TestWitnessClosesAHoleOnANodeThatIsFullOfSecondCopies
  edits:
    - file: internal/replication/transfer/reservation.go
      old: "MayEvictSecondCopies: isUrgent"
      new: "MayEvictSecondCopies: isUrgent && false"
- name: overcommitted-node-keeps-its-groups
  rule: A node is relieved if its assigned copies leave its first copy no space
  package: ./internal/coordinator/placement
  test: TestNodeWithAPausedFirstCopyIsRelievedBelowTheRebalancingMargin
  edits:
    - file: internal/coordinator/placement/balance.go
      old: " && !n.isOvercommitted()"
      new: ""
