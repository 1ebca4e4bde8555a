- name: retire-while-counted
  rule: The owner has stopped counting a follower before the record retires it
  test: TestSeeds
  edits:
    - file: internal/replicaset/action.go
      old: "case StopCounting:\n\t\tr.Status = Outgoing"
      new: "case StopCounting:\n\t\tr.Status = Retired"
- name: retired-follower-dropped
  rule: A removed follower stays named until its replacement is complete
  test: TestSeeds
  edits:
    - file: internal/replicaset/discard.go
      old: "slices.ContainsFunc(s.Replicas, coversRemoteRanges)"
      new: "(true || slices.ContainsFunc(s.Replicas, coversRemoteRanges))"
- name: unverified-standby-covers-ranges
  rule: A retired replica stays until the standby that replaces it has been compared
  package: ./internal/replicaset
  test: TestCanRemove
  edits:
    - file: internal/replicaset/discard.go
      old: " && r.Integrity != Unverified"
      new: ""
- name: former-mirror-freed-before-comparison
  rule: A former mirror stays until the standby is compared, unless standbys need its space
  test: TestFormerMirrorStaysUntilTheStandbyIsCompared
  edits:
    - file: internal/replicaset/discard.go
      old: "replica.IsStandbySpaceNeeded && "
      new: ""
- name: former-mirror-dropped
  rule: The owner replaces no copy in another region
  test: TestFormerMirrorKeepsTheLastRemoteCopy
  edits:
    - file: internal/replicaset/discard.go
      old: "return s.isReplacedByOwner(replica)\n\t}"
      new: "return s.isReplacedByOwner(replica)\n\tcase replica.Role == Mirror:\n\t\treturn true\n\t}"
- name: action-discards-without-proof
  rule: Every action on a follower passes the rule for discards
  package: ./internal/replicaset
  test: TestApplyActionsKeepsAMirrorCopyWithoutProof
  edits:
    - file: internal/replicaset/action.go
      old: "action = s.RestrictAction(action)"
      new: "_ = action"
- name: unknown-store-dropped
  rule: A store is lost only once its node has registered another
  test: TestRebuildKeepsACopyWhoseStoreAnotherRecordContradicts
  edits:
    - file: internal/replicaset/discard.go
      old: " && !replica.IsLossUnproven"
      new: ""
- name: record-drops-reference-copy
  rule: The record keeps the reference copy in every role
  test: TestRegionFailoverKeepsTheReferenceCopyOfAnAbsentNode
  edits:
    - file: internal/replicaset/discard.go
      old: "r.IsAuthoritative() || "
      new: ""
- name: repair-source-dropped
  rule: The record keeps a follower that may have the last good copy of a block
  test: TestDrainKeepsTheMirrorThatHasTheLastGoodCopy
  edits:
    - file: internal/replicaset/record.go
      old: "replica.IsRepairSource = "
      new: "replica.IsRepairSource = false && "
- name: former-standby-dropped
  rule: The record keeps its retired followers while a copy is optional
  package: ./internal/replicaset
  test: TestCanRemove
  edits:
    - file: internal/replicaset/discard.go
      old: " && !r.Progress.IsEvictable"
      new: ""
- name: witness-evicted-beside-optional-data
  rule: A witness keeps its copy while the standby could evict a part of its own
  test: TestWitnessCopyIsEvictedOnlyBesideAStandbyWithoutOptionalData
  package: ./internal/replicaset
  edits:
    - file: internal/replicaset/discard.go
      old: "r.Progress.IsEvictable = r.Progress.HasOptionalData"
      new: "r.Progress.IsEvictable = false"
