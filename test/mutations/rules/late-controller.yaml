- name: lateness-counts-as-silence
  rule: The time in which the controller's loop was late counts against no node
  test: TestLateControllerChangesNoRecordOfAHealthyCluster
  edits:
    - file: internal/eventloop/lateness.go
      old: "if m == nil || end <= start {"
      new: "if true {"
- name: running-callback-counts-as-silence
  rule: The lateness includes the callback that is running
  package: ./internal/coordinator
  test: TestLateLoopBlamesNoNode
  edits:
    - file: internal/eventloop/lateness.go
      old: "return m.totalLateness + max(0, endTime-m.deadline)"
      new: "return m.totalLateness"
- name: lateness-hastens-verdict
  rule: Lateness only postpones a verdict
  package: ./internal/coordinator
  test: TestLateLoopOnlyPostponesTheTimeoutOfANode
  edits:
    - file: internal/eventloop/lateness.go
      old: "return monotonicTime - m.sumLateness(monotonicTime)"
      new: "return monotonicTime + m.sumLateness(monotonicTime)"
- name: reply-has-time-of-loop
  rule: A reply has the time of its arrival
  package: ./internal/coordinator
  test: TestReplyHasTheTimeOfItsArrival
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: "max(arrival.Time, n.ReplyTime)"
      new: "c.GetTime()"
- name: answer-rests-on-late-report
  rule: No answer rests on a report that only the loop's lateness keeps valid
  package: ./internal/coordinator
  test: TestAnswerAfterALateLoopRestsOnNoOldReport
  edits:
    - file: internal/coordinator/clusterstate/observed_time.go
      old: "return isLate(n.ReplyTime) || isLate(n.Report.Time)"
      new: "return isLate(n.ReplyTime) && false"
- name: recovery-waits-for-pass
  rule: The groups of a lost node are queued without the planner's pass
  package: ./internal/coordinator
  test: TestRecoveriesDoNotWaitForThePass
  edits:
    - file: internal/coordinator/recovery/queue.go
      old: "len(n.OwnedGroups) > 0 && isSuspect(n, now)"
      new: "false"
- name: plan-commits-taken-group
  rule: A plan commits no change of a group that another task has taken since
  package: ./internal/coordinator
  test: TestPlanCommitsNoChangeOfAGroupThatWasTakenMeanwhile
  edits:
    - file: internal/coordinator/planner/pass.go
      old: "if isUnchanged(change.group, change.record) && "
      new: "if "
- name: status-omits-command
  rule: A status includes every earlier command
  package: ./internal/coordinator
  test: TestSlowVisitDelaysAStatusOnlyAfterACommand
  edits:
    - file: internal/coordinator/cache.go
      old: "c.OutdateTotals()"
      new: ""
- name: recovery-precedes-first-poll
  rule: A new controller attempts no recovery before its first poll of the followers has ended
  test: TestNewControllerPollsTheFollowersBeforeItsFirstAttempt
  edits:
    - file: internal/coordinator/recovery/blockers.go
      old: "slices.ContainsFunc(blocking, c.isAwaitingFirstPoll):"
      new: "slices.ContainsFunc(blocking, c.isAwaitingFirstPoll) && false:"
- name: silent-node-gets-assignments
  rule: A silent node gets no assignment
  package: ./internal/coordinator
  test: TestSilentNodeGetsNoAssignment
  edits:
    - file: internal/coordinator/polling/poll_call.go
      old: " != 0 && n.HasReplied(now))"
      new: " != 0)"
- name: busy-leader-resigns
  rule: A leader that is late because of its own work stays
  package: ./internal/controller
  test: TestLeaderStaysWhileItsOwnWorkMakesItLate
  edits:
    - file: internal/controller/watchdog.go
      old: "if end.progressCount != start.progressCount {"
      new: "if false {"
- name: leader-resigns-repeatedly
  rule: A controller hands over at most once a minute
  package: ./internal/controller
  test: TestLeaderResignsAtMostOnceAMinute
  edits:
    - file: internal/controller/watchdog.go
      old: " && time.Since(handoverTime) >= minHandoverInterval"
      new: " && time.Since(handoverTime) >= 0"
- name: new-starved-leader-resigns
  rule: A term ends for lack of CPU time only after a minute
  package: ./internal/controller
  test: TestLeaderResignsAtMostOnceAMinute
  edits:
    - file: internal/controller/watchdog.go
      old: " && termAge >= minHandoverInterval"
      new: " && termAge >= 0"
- name: plan-ignores-changed-node
  rule: A plan commits no change that names a node whose record has changed meanwhile
  package: ./internal/coordinator
  test: TestPlanAddsNoFollowerOnANodeThatWasDrainedMeanwhile
  edits:
    - file: internal/coordinator/planner/pass.go
      old: "return n.Revision > p.revision"
      new: "return false"
- name: plan-ignores-removed-node
  rule: A plan commits no change that names a node which was removed meanwhile
  package: ./internal/coordinator
  test: TestPlanAddsNoFollowerOnANodeThatWasRemovedMeanwhile
  edits:
    - file: internal/coordinator/planner/pass.go
      old: "return c.NodeRemovalRevision > p.revision"
      new: "return false"
- name: plan-ignores-changed-region
  rule: A plan commits nothing once the record of a region has changed
  package: ./internal/coordinator
  test: TestPlanCommitsNothingAfterAChangeOfARegion
  edits:
    - file: internal/coordinator/planner/pass.go
      old: "return c.pass == p.pass && "
      new: "return "
- name: lateness-retires-slow-mirror
  rule: A late controller keeps a slow mirror counted until its learner has started
  test: TestLateControllerKeepsASlowMirrorUntilItsReplacement
  edits:
    - file: internal/coordinator/planner/mirror_replacement.go
      old: "n.GetReplyAge(p.Now) <"
      new: "p.Now-n.ReplyTime <"
