- name: rebuild-forgets-uncounted-stores
  rule: A rebuild infers the store of every node that a record names
  test: TestRebuildKeepsTheLostWritesOfAnAbsentMirror
  edits:
    - file: internal/coordinator/rebuild/records.go
      old: "range p.listUncountedStores()"
      new: "range p.listUncountedStores()[:0]"
- name: rebuild-forgets-owner-incarnation
  rule: A restored owner is recognized after a rebuild
  test: TestRebuildDoesNotHideARestoredOwner
  edits:
    - file: internal/coordinator/rebuild/records.go
      old: "record.EndedOwnerIncarnation = record.GetEpochIncarnation()"
      new: "_ = record"
- name: rebuild-activates-region
  rule: A rebuild keeps a region failed or resyncing
  test: TestRebuildKeepsTheStateOfARegion
  edits:
    - file: internal/coordinator/rebuild/regions.go
      old: "maps.Copy(p.regionStates, "
      new: "maps.Copy(maps.Clone(p.regionStates), "
- name: rebuild-ignores-tombstones
  rule: A quorum rebuild omits a group for which any node has a tombstone
  test: TestRebuiltQuorumDoesNotRestoreDeletedVolume
  edits:
    - file: internal/coordinator/rebuild/plan.go
      old: "\tdiscardDeletedGroups(dumps)\n"
      new: ""
- name: rebuild-restores-fenced-holder
  rule: A rebuild fences an attachment whose takeover it may have missed
  test: TestRebuildDoesNotRestoreFencedAttachment
  edits:
    - file: internal/coordinator/rebuild/records.go
      old: "\tplan.fenceUncertainAttachments(dumps)\n"
      new: ""
- name: rebuild-trusts-earlier-flushes
  rule: A rebuilt quorum does not guarantee the flushes that precede it
  test: TestReportGuaranteesFlushesOnlyIfWritesBeforeRebuildSurvive
  edits:
    - file: internal/coordinator/rebuild/records.go
      old: "volume.LastAsyncSequence = wire.UnknownSequence"
      new: ""
