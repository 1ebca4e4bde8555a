- name: permanent-witness-copy-moved-without-room
  rule: A permanent second remote copy moves only to a node with room for it
  test: TestRebalancingKeepsWitnessCopyOfSynchronousVolume
  edits:
    - file: internal/coordinator/placement/balance.go
      old: "!b.CanStoreFurtherCopy(destination, record)"
      new: "false"
- name: mirror-in-owner-domain
  rule: A mirror is placed in its owner's failure domain only as a last resort
  package: ./internal/coordinator/placement
  test: TestMirrorSharesItsOwnersDomainOnlyWithoutAnAlternative
  edits:
    - file: internal/coordinator/placement/mirrors.go
      old: " && b.PermitsMirror(owner.record, n.record)"
      new: ""
- name: reference-in-owner-domain-uncompared
  rule: A reference copy is compared although it shares the owner's failure domain
  package: ./test/simulation
  test: TestReferenceInTheOwnersFailureDomainIsCompared
  edits:
    - file: internal/coordinator/placement/mirrors.go
      old: "return b.candidates[name].isReachedBy(b.candidates[ownerName])"
      new: "return b.canMirror(b.candidates[name], b.candidates[ownerName])"
- name: mirror-stays-in-owner-domain
  rule: A mirror that shares its owner's failure domain moves
  package: ./internal/coordinator/placement
  test: TestMirrorSharesItsOwnersDomainOnlyWithoutAnAlternative
  edits:
    - file: internal/coordinator/placement/mirrors.go
      old: 'b.FindNode(request) != ""'
      new: 'b.FindNode(request) == name'
- name: handover-makes-mirror-hot
  rule: A mirror takes a hot group only if it stays near its share
  package: ./internal/coordinator
  test: TestGroupThatWouldMakeAnyNodeHotStays
  edits:
    - file: internal/coordinator/placement/work.go
      old: "s.work[mirror]+work >"
      new: "s.work[mirror] >"
    - file: internal/coordinator/placement/work.go
      old: "s.work[n]-work < plan.minWork"
      new: "false"
- name: short-burst-moves-groups
  rule: A node is hot only after a minute
  package: ./internal/coordinator
  test: TestLoadThatNoHandoverHelpsMovesNothing
  edits:
    - file: internal/coordinator/placement/hot_nodes.go
      old: "now-startTime >= minHotDuration"
      new: "now-startTime >= 0"
- name: third-copy-ignores-claim
  rule: A second remote copy gives its space to another group's second copy
  test: TestSecondRemoteCopyGivesItsSpaceToAnotherGroupsSecondCopy
  edits:
    - file: internal/coordinator/placement/shortages.go
      old: ".claimedBytes > 0"
      new: ".claimedBytes < 0"
- name: unreachable-successor-chosen-again
  rule: A successor that the owner did not reach is not chosen again at once
  package: ./internal/coordinator
  test: TestUnreachableSuccessorThatIsNoPartnerIsRetriedLater
  edits:
    - file: internal/coordinator/placement/successor.go
      old: " || link.HasFailedRecently"
      new: ""
- name: saturated-mirror-takes-excess
  rule: A node that has just been overloaded takes no excess back
  package: ./internal/coordinator
  test: TestSaturatedNodesExchangeTheirExcessOnlyOnce
  edits:
    - file: internal/coordinator/placement/overload.go
      old: "if !s.hasShed {"
      new: "if true {"
- name: witness-log-counted-twice
  rule: A copy on a witness's node needs no space for what the witness's log holds
  test: TestWitnessCompletesItsLogToACopy
  edits:
    - file: internal/coordinator/placement/capacity.go
      old: " || b.canCompleteLog(n, record)"
      new: ""
- name: every-witness-leaves-a-short-node
  rule: A witness moves only to a node that can hold its whole log
  test: TestRegionLossAtTheDocumentedSize
  edits:
    - file: internal/coordinator/placement/witness_logs.go
      old: "isPairTooSmall && hasFreeSpace"
      new: "(isPairTooSmall || true) && hasFreeSpace"
    - file: internal/coordinator/placement/witness_logs.go
      old: "return isEarly && b.getPlannedBytes(from) > limitBytes && b.canStoreAllLogs(to, record)"
      new: "return isEarly && b.getPlannedBytes(from) > 0.8*limitBytes"
- name: handover-takes-the-space-of-logs
  rule: A slow owner's volumes do not take the space that witnesses' logs need
  test: TestSlowOwnerLeavesTheSpaceOfALog
  edits:
    - file: internal/coordinator/placement/witness_logs.go
      old: "|| b.sumAwaitedBytes(n) == 0 && "
      new: "|| true || "
- name: clone-without-size
  rule: Placement counts a clone from its first record
  test: TestCloneRequestsShareTheFreeSpace
  edits:
    - file: internal/coordinator/placement/fleet.go
      old: "1, int64(clone.DataBytes)"
      new: "0, 0"
