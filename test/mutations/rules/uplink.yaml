- name: duplicates-are-not-limited
  rule: The witness gets a duplicate only if that makes no exposed write late, or if the standby is late
  test: TestLossWindowHoldsThroughBurstsOnASharedUplink
  edits:
    - file: internal/replication/priority.go
      old: "if s.isDuplicateWithheld(now) {"
      new: "if false && s.isDuplicateWithheld(now) {"
- name: early-replies-omit-duplicates
  rule: An early reply counts the duplicates on the links to other regions
  test: TestLossWindowHoldsThroughBurstsOnASharedUplink
  edits:
    - file: internal/replication/duplicates.go
      old: "if !isDuplicate && !link.SharesUplinkWithDuplicates() {"
      new: "if true || !isDuplicate && !link.SharesUplinkWithDuplicates() {"
- name: duplicates-have-no-window
  rule: A wrong measurement of the witness's link costs at most one window of duplicates
  test: TestLossWindowHoldsOnASharedUplinkThroughAStallOfTheStandby
  edits:
    - file: internal/replication/flow/uplink.go
      old: "if r.uplink.duplicateBytes >= windowBytes {"
      new: "if false && r.uplink.duplicateBytes >= windowBytes {"
- name: sufficient-witness-gets-no-duplicates
  rule: A witness that delivers the exposed writes in time by itself gets them
  package: ./internal/replication/flow
  test: TestWitnessDeliversTheBacklogOfASlowerStandby
  edits:
    - file: internal/replication/flow/uplink.go
      old: "return isSufficient || "
      new: "return false && isSufficient || "
- name: late-standby-keeps-the-uplink
  rule: The witness gets the exposed writes that the standby will deliver too late
  package: ./internal/replication/flow
  test: TestWitnessDeliversTheBacklogOfASlowerStandby
  edits:
    - file: internal/replication/flow/uplink.go
      old: " || isStandbyLate()"
      new: ""
- name: unanswered-log-delays-another-regions-fetch
  rule: A new owner's unanswered records wait for the timely tail fetch of any region
  test: TestLossWindowHoldsThroughARestartOnAFairUplink
  edits:
    - file: internal/replication/held_replies.go
      old: "isUnanswered && o.isAnyTailFetchTimely(now)"
      new: "false && isUnanswered && o.isAnyTailFetchTimely(now)"
- name: waiting-confirmed-write-hides-held-replies
  rule: The writes behind a confirmed one whose reply waits are reported as held
  test: TestLossWindowHoldsThroughEachInterruptionOfTheOwner
  edits:
    - file: internal/replication/held_replies.go
      old: "case max(next, o.confirmed+1) > o.appended:"
      new: "case next > o.appended || next <= o.confirmed:"
- name: queued-link-ends-a-drain
  rule: A drain continues while its link is silent behind earlier batches
  test: TestLossWindowHoldsThroughATerminationOnASharedUplink
  edits:
    - file: internal/replication/log_drain.go
      old: "!s.peer.sender.flow.IsStalled(now)"
      new: "s.peer.sender.flow.GetSilence(now) < flow.StallTimeout"
- name: inherited-duplicates-justify-themselves
  rule: A fetching standby is late only if it would be with the bandwidth of the new owner's streams
  package: ./internal/replication
  test: TestFetchNeedsDuplicatesOnlyIfItIsLateWithTheStreamsBandwidth
  edits:
    - file: internal/replication/tail_progress.go
      old: "p.deliveredBytes+streamBytes,"
      new: "p.deliveredBytes+0*streamBytes,"
- name: tail-sample-spans-another-regions-fetch
  rule: A region's rate is measured after the other regions' fetches
  package: ./internal/replication
  test: TestTailSampleBeginsAfterAnotherRegionsDelivery
  edits:
    - file: internal/replication/tail_progress.go
      old: "if other != progress &&"
      new: "if false && other != progress &&"
