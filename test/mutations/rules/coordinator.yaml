- name: restored-disk-trusted
  rule: A restored disk gets a new store ID
  package: ./internal/coordinator/polling
  test: TestRestoredStoreLosesItsID
  edits:
    - file: internal/coordinator/polling/registration.go
      old: " && !isRestored(n))"
      new: ")"
- name: unrecorded-group-stays-listed
  rule: A node learns of a group whose record the quorum lacks at its own revision
  test: TestRecordLostAtTheNodesRevisionIsNotReportedAsAbsent
  edits:
    - file: internal/coordinator/polling/poll.go
      old: "c.service.UnlistUnrecordedGroups(n, status.GroupReport.GetCopies())"
      new: "c.service.UnlistUnrecordedGroups(n, nil)"
- name: concurrent-floors
  rule: One floor record of a node is in flight at a time
  test: TestSlowQuorumGetsOneFloorOfANodeAtATime
  edits:
    - file: internal/coordinator/polling/floors.go
      old: "c.CommitTransactions(task, transactions...)"
      new: "c.SpawnTask(func(task *eventloop.Task) { c.CommitTransactions(task, transactions...) })"
- name: position-not-from-peers
  rule: The positions that peers heard count against a starting store
  test: TestUnsavedPeerPositionShowsRestoreOfOwner
  edits:
    - file: internal/coordinator/polling/poll.go
      old: "\t\tother.NoteStorePosition(contact.StoreId, contact.StorePosition)\n"
      new: ""
- name: registration-precedes-first-polls
  rule: A new controller polls every node before it registers a restarted one
  test: TestUnsavedPeerPositionShowsRestoreOfOwner
  edits:
    - file: internal/coordinator/polling/restore.go
      old: "return !peer.WasPolled"
      new: "return false"
- name: position-of-silent-node
  rule: The quorum stores what peers heard of a silent node
  test: TestRestoredOwnerOfLostRegionDoesNotCompleteReport
  edits:
    - file: internal/coordinator/polling/floors.go
      old: "createFloorRecord(c.sessions[n]); floors != nil {"
      new: "createFloorRecord(c.sessions[n]); floors != nil && n.IsReachable(startTime) {"
- name: registration-before-peers
  rule: A store keeps its ID only after its peers have reported
  test: TestUncommittedRegistrationsDoNotHideRestore
  edits:
    - file: internal/coordinator/polling/registration.go
      old: "c.isAwaitingPeers(n)"
      new: "false"
- name: stop-without-handover
  rule: A node exits only once its roles have moved
  test: TestStoppingOwnerHandsOverFirst
  edits:
    - file: internal/coordinator/polling/stopping.go
      old: "if c.isDelayingStop(g, n, now) {"
      new: "if c.isDelayingStop(g, n, now) && now == 0 {"
- name: registration-ignores-mirror-position
  rule: A store below a mirror's stored position gets a new ID
  test: TestOwnerRestoredAfterRegionCrashIsReported
  edits:
    - file: internal/coordinator/polling/poll.go
      old: "c.recoverer.NoteOwnerPositions(status)"
      new: ""
- name: stopping-mirror-leaves-failed-owner
  rule: A stopping mirror stays for the recovery of its failed owner
  test: TestStoppingMirrorStaysUntilItsWritesAreConfirmed
  edits:
    - file: internal/coordinator/polling/stopping.go
      old: "owner == nil || !owner.IsStopping()"
      new: "owner.IsUp(now) && !owner.IsStopping()"
- name: poll-reply-of-removed-node
  rule: The reply of a node that was removed during its poll is ignored
  package: ./internal/coordinator
  test: TestPollReplyOfARemovedNodeIsIgnored
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: "if n.IsRemoved {"
      new: "if false {"
- name: poll-waits-for-large-call
  rule: A node is polled beside a call that lasts long
  package: ./internal/coordinator
  test: TestNodeStaysUpWhileItSendsLargeReport
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: "mayOverlap && n.IsReachable("
      new: "mayOverlap && false && n.IsReachable("
- name: overlapping-poll-clears-refusal
  rule: Only a poll that could carry the assignment ends a node's refusal
  package: ./internal/coordinator
  test: TestRefusalOfSlowAssignmentOutlastsOverlappingPolls
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: " && (err != nil || !call.omitsAssignment)"
      new: ""
- name: stop-ignores-stalled-mirror
  rule: A stopping owner serves until its mirror's disk has resumed
  test: TestStoppingOwnerOutlastsAStallOfItsMirrorsDisk
  edits:
    - file: internal/coordinator/polling/stopping.go
      old: "g.IsBusy || c.hasStalledMirror(g.Record, now)"
      new: "g.IsBusy"
- name: volume-change-resets-detection
  rule: A change of a volume keeps the first detection of its group's failure
  test: TestVolumeChangeKeepsFirstDetection
  edits:
    - file: internal/coordinator/cache.go
      old: "g.VolumesVersion = record.Version"
      new: "g.VolumesVersion = record.Version\n\t\tc.recoverer.ForgetEpoch(g)"
- name: probation-spares-second-node
  rule: A node on probation counts for the limit of slow nodes
  package: ./internal/coordinator
  test: TestOnlyASevereFaultEmptiesASecondNodeDuringAProbation
  edits:
    - file: internal/coordinator/polling/node_health.go
      old: "probationCount++"
      new: "probationCount += 0"
- name: shedding-postpones-verdict-without-limit
  rule: Shedding postpones the verdict of a mild outlier only once
  package: ./internal/coordinator
  test: TestMildFaultOfABusyNodeGetsItsVerdictInBoundedTime
  edits:
    - file: internal/coordinator/polling/node_health.go
      old: "n.Health.PostponedOutlier = firstOutlier"
      new: "n.Health.PostponedOutlier = nil"
- name: steal-empties-second-node
  rule: A node with CPU steal keeps its groups while another node of its region is on probation
  test: TestStealEmptiesOnlyOneNodeOfARegion
  edits:
    - file: internal/coordinator/polling/node_health.go
      old: "h.Sample.HasRelievedPeer = true"
      new: "h.Sample.HasRelievedPeer = false"
- name: backfill-ignores-late-log-of-other-nodes
  rule: Late writes preempt the backfills of every node of their region
  test: TestLateLogPreemptsTheBackfillsOfEveryNode
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: "request.LateRegions = c.listLateRegions(n.Region, now)"
      new: ""
- name: late-poll-reply-replaces-newer
  rule: A late reply does not replace a newer status
  package: ./internal/coordinator
  test: TestNodeStaysUpWhileItSendsLargeReport
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: "return startTime >= other.arrivalTime ||"
      new: "return true ||"
