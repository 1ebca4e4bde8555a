- name: overlap-not-recorded
  rule: A commit that overlaps its predecessor says so in its header
  package: ./internal/store
  test: TestLaterCommitAloneIsNeverRevived
  edits:
    - file: internal/store/commit_pipeline.go
      old: "s.encodeStartedCommit(len(p.commits) > 0)"
      new: "s.encodeStartedCommit(false)"
- name: overlap-not-recorded-in-a-cluster
  rule: A power loss with only the later commit durable is no loss of data
  test: TestPowerLossesBesideOverlappingCommits
  edits:
    - file: internal/store/commit_pipeline.go
      old: "s.encodeStartedCommit(len(p.commits) > 0)"
      new: "s.encodeStartedCommit(false)"
- name: overlapping-frame-proves-nothing
  rule: An overlapping frame proves the commits before its predecessor
  package: ./internal/store
  test: TestOverlappingFrameProvesTheCommitBeforeItsPredecessor
  edits:
    - file: internal/store/log/frame.go
      old: "return f.commitNumber - codec.ConvertToInteger(f.overlapsPredecessor)"
      new: "return f.commitNumber * codec.ConvertToInteger(!f.overlapsPredecessor)"
- name: only-last-commit-verified
  rule: Recovery verifies the data of both unproven commits
  package: ./internal/store
  test: TestOverlappingCommitsTellDamageFromTornWrites
  edits:
    - file: internal/store/recovery.go
      old: "commit.getNumber() < reader.DurableCommitCount {"
      new: "commit.getNumber() < reader.DurableCommitCount || index < len(l.commits)-1 {"
- name: commit-after-torn-one-kept
  rule: Recovery drops the commit that follows a torn one
  package: ./internal/store
  test: TestOverlappingCommitsTellDamageFromTornWrites
  edits:
    - file: internal/store/recovery.go
      old: "l.commits = l.commits[:index]"
      new: "l.commits = slices.Delete(l.commits, index, index+1)"
- name: later-commit-revived
  rule: A new nonce keeps a dropped commit out of the continued log
  package: ./internal/store
  test: TestLaterCommitAloneIsNeverRevived
  edits:
    - file: internal/store/recovery.go
      old: "max(s.options.Filesystem.GenerateNonce(), 1)"
      new: "1"
- name: two-slots-for-two-commits
  rule: A frame copy outlasts the write of the frame that proves its commit
  package: ./internal/store
  test: TestTornCopiesLeaveTheCopiesOfUnprovenCommits
  edits:
    - file: internal/store/frame_copy.go
      old: "slotCount: 2 * maxStartedCommitCount"
      new: "slotCount: 2"
- name: three-slots-for-two-commits
  rule: The copy of the fourth commit before a running one is the newest that it may overwrite
  package: ./internal/store
  test: TestTornCopiesLeaveTheCopiesOfUnprovenCommits
  edits:
    - file: internal/store/frame_copy.go
      old: "slotCount: 2 * maxStartedCommitCount"
      new: "slotCount: 3"
- name: mark-before-earlier-frame
  rule: A mark waits for the frames of all earlier commits
  package: ./internal/store
  test: TestOverlappingCommitsTellDamageFromTornWrites
  edits:
    - file: internal/store/commit_pipeline.go
      old: "if commit.isWritingFrame || commit.isWritingMark {\n\t\t\treturn nil"
      new: "if commit.isWritingFrame || commit.isWritingMark {\n\t\t\tcontinue"
- name: two-marks-at-once
  rule: One mark is written at a time
  package: ./internal/store
  test: TestMarksFollowAllEarlierFramesOneAtATime
  edits:
    - file: internal/store/commit_pipeline.go
      old: "if commit.isWritingFrame || commit.isWritingMark {"
      new: "if commit.isWritingFrame {"
- name: mark-after-failed-frame
  rule: No mark covers a frame whose write has failed
  package: ./internal/store
  test: TestFailedWriteFailsBothCommits
  edits:
    - file: internal/store/commit_pipeline.go
      old: "marked != nil && failure == nil"
      new: "marked != nil"
- name: later-commit-published-first
  rule: A commit is published only after its predecessor
  package: ./internal/store
  test: TestLaterCommitAloneIsNeverRevived
  edits:
    - file: internal/store/commit_pipeline.go
      old: "\tfor len(p.commits) > 0 && !p.commits[0].isWriting() {"
      new: "\tif len(p.commits) == 2 && p.commits[0].isWriting() {\n\t\tslices.Reverse(p.commits)\n\t\tdefer func() { slices.Reverse(p.commits) }()\n\t}\n\tfor len(p.commits) > 0 && !p.commits[0].isWriting() {"
- name: overlapping-commits-share-a-buffer
  rule: A frame in flight keeps its header while the next commit is encoded
  package: ./internal/store
  test: TestBothLastCommitsAreRestoredFromTheirCopies
  edits:
    - file: internal/store/log/writer.go
      old: "\tw.buffer, w.previousBuffer = w.previousBuffer, w.buffer\n"
      new: ""
- name: three-commits-in-flight
  rule: At most two commits are in flight
  package: ./internal/store
  test: TestThirdCommitAndWaitingThreadPreventAnOverlap
  edits:
    - file: internal/store/commit_pipeline.go
      old: "len(p.commits) < maxStartedCommitCount && "
      new: ""
- name: overlaps-starve-a-thread
  rule: No commit starts while a thread waits for the log
  package: ./internal/store
  test: TestThirdCommitAndWaitingThreadPreventAnOverlap
  edits:
    - file: internal/store/commit_pipeline.go
      old: "p.waiterCount.Load() > 0 || "
      new: ""
- name: overlap-in-format-4
  rule: A store of format 4 has no overlapping commit
  package: ./internal/store
  test: TestStartCommitLeavesLargeAndOverlappingCommitsPending
  edits:
    - file: internal/store/commit_pipeline.go
      old: " && s.log.version >= overlapFormatVersion"
      new: ""
- name: upgrade-without-a-mark
  rule: A mark protects the last commit before the frame copies move
  package: ./internal/store
  test: TestUpgradeHidesNoDamageThroughPowerLossAtEveryOperation
  edits:
    - file: internal/store/format_upgrade.go
      old: "err := s.writeLogMark(nil)"
      new: "var err error"
- name: store-format-before-cluster-format
  rule: A store keeps format 4 until the cluster has format 5
  package: ./internal/replication
  test: TestSecondCommitNeedsASlowDiskAndAnIdleLoop
  edits:
    - file: internal/replication/commit_overlap.go
      old: "e.identity.FormatVersion >= storeUpgradeFormatVersion"
      new: "true"
- name: first-commit-covers-the-second
  rule: A commit makes only its own records durable
  package: ./internal/replication
  test: TestEachCommitMakesOnlyItsOwnWritesDurable
  edits:
    - file: internal/replication/commit.go
      old: "finishCommit(part.end,"
      new: "finishCommit(part.owner.committing,"
- name: first-commit-covers-the-second-in-a-cluster
  rule: No write of the second commit is acknowledged or shipped with the first
  test: TestPowerLossesBesideOverlappingCommits
  edits:
    - file: internal/replication/commit.go
      old: "finishCommit(part.end,"
      new: "finishCommit(part.owner.committing,"
- name: seal-joins-a-running-commit
  rule: A seal waits for both running commits and for its own
  package: ./internal/replication
  test: TestSealWaitsForBothCommitsAndItsOwn
  edits:
    - file: internal/replication/commit.go
      old: "\te.commit.callbacks = append(e.commit.callbacks, callback)\n"
      new: "\tif running := e.commit.running; len(running) == 2 {\n\t\trunning[1].callbacks = append(running[1].callbacks, callback)\n\t\treturn\n\t}\n\te.commit.callbacks = append(e.commit.callbacks, callback)\n"
- name: receiver-in-both-commits
  rule: A confirmation describes only what its own commit makes durable
  package: ./internal/replication
  test: TestReceiverIsInOneRunningCommitAtATime
  edits:
    - file: internal/replication/commit.go
      old: "if slices.Contains(c.running[0].receivers, r) {"
      new: "if false {"
- name: older-reply-limit-forgotten
  rule: The reply limit of each running commit holds replies
  package: ./internal/replication
  test: TestReplyLimitOfTheOlderCommitStillHoldsReplies
  edits:
    - file: internal/replication/stored_reply_limit.go
      old: "isCoveredBy(l.previous) || "
      new: ""
- name: position-reported-by-next-registration
  rule: A commit reports the position that a restart after it would report
  package: ./internal/replication
  test: TestReportedPositionIgnoresTheNextCommitsRegistration
  edits:
    - file: internal/replication/commit.go
      old: "c.durablePosition = finished.reportedPosition"
      new: "c.durablePosition = e.getReportedPosition(finished.reportedPosition + 1)"
