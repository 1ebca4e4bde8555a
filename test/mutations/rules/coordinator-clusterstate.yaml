- name: leader-restarts-node-timeout
  rule: A node's downtime outlasts a change of leader
  test: TestChangesOfLeaderDoNotRestartNodeTimeoutOfStandby
  edits:
    - file: internal/coordinator/clusterstate/poll.go
      old: "n.Status == nil && downtime >= ReplyTimeout"
      new: "false"
- name: downtime-ignores-other-regions
  rule: A node that another region has heard was not down then
  test: TestNewLeaderKeepsANodeThatOtherRegionsHeardRecently
  edits:
    - file: internal/coordinator/clusterstate/poll.go
      old: ", now-n.RemoteContactTime)"
      new: ")"
- name: term-not-recorded
  rule: A coordinator records its term before its first change
  test: TestRestoredQuorumIsDetectedAfterItsRevisionCatchesUp
  edits:
    - file: internal/coordinator/clusterstate/restore.go
      old: "c.ClusterRecord == nil || isRecorded()"
      new: "true || isRecorded()"
- name: command-reads-stale-cache
  rule: A command waits until the cache has every earlier commit
  test: TestStaleCoordinatorDoesNotAnswerFromItsCache
  edits:
    - file: internal/coordinator/clusterstate/quorum_checks.go
      old: "\treturn c.awaitRevision(task, revision)"
      new: "\treturn c.awaitRevision(task, min(revision, 0))"
- name: format-rises-with-outdated-node
  rule: The format version rises only once every node supports it
  test: TestFormatVersionRisesOnceEveryProcessSupportsIt
  edits:
    - file: internal/coordinator/clusterstate/upgrade.go
      old: "n.Record.StoreId != 0 && !isUpgraded"
      new: "false && !isUpgraded"
- name: format-rises-with-outdated-controller
  rule: The format version rises only once every controller supports it
  test: TestFormatVersionRisesOnceEveryProcessSupportsIt
  edits:
    - file: internal/coordinator/clusterstate/upgrade.go
      old: "c.Options.ListOutdatedControllers != nil"
      new: "false"
- name: shutdown-waits-for-failback
  rule: The handovers of a stopping node precede other moves
  package: ./internal/coordinator
  test: TestHandoversOfStoppingNodePrecedeFailback
  edits:
    - file: internal/coordinator/clusterstate/recovery_cause.go
      old: "n != nil && (n.IsStopping() || n.IsSlow())"
      new: "false"
- name: attachment-ignores-tenant
  rule: A tenant cannot change the attachments of another tenant's volume
  test: TestAttachedVolumeRefusesConflictingCommands
  edits:
    - file: internal/coordinator/clusterstate/lookup.go
      old: " && (tenant == \"\" || tenant == g.Record.Tenant)"
      new: ""
- name: conversion-keeps-incarnations
  rule: The conversion of a stopped cluster ends every node's incarnation
  test: TestStoppedClusterIsConvertedWithoutEveryProcess
  edits:
    - file: internal/coordinator/clusterstate/upgrade.go
      old: "next.MinIncarnation = max(next.MinIncarnation, next.Incarnation+1)"
      new: ""
- name: joining-node-has-a-share
  rule: An added node has no share of the guaranteed bandwidth until each owner of its region has counted it
  test: TestLossWindowHoldsAtTheGuaranteeWhileANodeJoins
  edits:
    - file: internal/coordinator/clusterstate/guarantee.go
      old: "n.Record.IsJoining && c.findUninformedOwner(n) == nil"
      new: "n.Record.IsJoining"
- name: spare-is-not-sealed
  rule: A recovery seals the spare, on whose lease the owner may serve
  test: TestRecoveryWaitsForSealOfSpare
  edits:
    - file: internal/coordinator/clusterstate/recovery_cause.go
      old: "\treturn follower.Role != wire.Role_ROLE_MIRROR &&\n"
      new: "\treturn follower.Role != wire.Role_ROLE_MIRROR && follower.Role != wire.Role_ROLE_SPARE &&\n"
