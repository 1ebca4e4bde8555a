- name: client-resumes-any-lineage
  rule: A resumption continues only its own attachment
  package: ./client
  test: TestResumptionIsRefusedAfterTakeoverOnSameHost
  edits:
    - file: client/attachment_suspension.go
      old: "resumedID == UnknownAttachmentID ||"
      new: "true ||"
- name: client-replaces-other-service
  rule: Another service's suspended attachment needs a takeover
  package: ./client
  test: TestSuspendedAttachmentIsKeptForItsService
  edits:
    - file: client/attachment_host.go
      old: "return isOtherService &&"
      new: "return false && isOtherService &&"
- name: client-refuses-unrecorded
  rule: A shared attachment from before an upgrade is resumed
  package: ./client
  test: TestSharedAttachmentFromBeforeUpgradeIsResumed
  edits:
    - file: client/attachment_suspension.go
      old: "if resumedID == unrecordedAttachmentID"
      new: "if false"
- name: client-releases-once
  rule: A release repeats until the host has no attachment
  package: ./client
  test: TestReleaseRemovesAttachmentThatIsResumedMeanwhile
  edits:
    - file: client/attachment_release.go
      old: "err != nil || len(selected) == 0"
      new: "true"
- name: client-repeats-takeover
  rule: A takeover that was taken over is not repeated
  package: ./client
  test: TestTakeoverThatIsTakenOverIsNotRepeated
  edits:
    - file: client/attachment_calls.go
      old: "connect.CodeAborted && isCommitted"
      new: "connect.CodeAborted && false"
- name: client-attachment-ends-early
  rule: A new attachment waits for its fence as long as for an owner
  package: ./client
  test: TestNewAttachmentWaitsForItsFenceBeyondRetryTimeout
  edits:
    - file: client/attachment.go
      old: "getDeadline(ctx, DefaultOwnerTimeout)"
      new: "getDeadline(ctx, c.retryTimeout)"
- name: client-drops-fenced-records
  rule: An ended device keeps its unconfirmed records
  package: ./client
  test: TestFencedDeviceListsWritesThatALaterFailoverLoses
  edits:
    - file: client/device_connection.go
      old: " && len(d.journal.records) == 0"
      new: ""
- name: client-uploads-without-connection
  rule: A device that never connected adds no list to a report
  package: ./client
  test: TestDeviceThatNeverConnectedAddsNoList
  edits:
    - file: client/loss_upload.go
      old: "!isClosed(d.connected)"
      new: "false"
- name: client-trusts-pruned-forks
  rule: A list of lost writes is incomplete without its fork
  package: ./client
  test: TestListIsIncompleteWithoutTheForkOfItsGeneration
  edits:
    - file: client/loss_upload.go
      old: "!d.hasEveryFork(volume)"
      new: "false"
- name: client-exceeds-request-limit
  rule: A client's requests fit a tenant's limit
  package: ./client
  test: TestLongestListOfLostWritesFitsTenantRequests
  edits:
    - file: client/request_size.go
      old: "network.MaxTenantBodyBytes - 1<<10"
      new: "network.MaxTenantBodyBytes << 10"
- name: client-trusts-outdated-limits
  rule: A device without a recent listing expects a limit
  package: ./client
  test: TestReachableOwnerIsSilentOnlyIfRecentListingShowsNoLimit
  edits:
    - file: client/device_connection.go
      old: "time.Since(d.lastUnlimitedTime) > listTimeout"
      new: "d.lastUnlimitedTime.IsZero()"
- name: client-mixes-snapshot-owners
  rule: A snapshot's node and URI belong together
  package: ./client
  test: TestSnapshotLocationNamesTheNodeOfItsURI
  edits:
    - file: client/snapshot_location.go
      old: "getAddress(snapshots[index].GetUri()) == getAddress(volume.GetUri())"
      new: "true"
- name: device-misses-evicted-event
  rule: Devices list their volumes after a gap in the events
  package: ./client
  test: TestIdleDeviceLearnsOfAFailoverWhoseEventWasEvicted
  edits:
    - file: client/device_watcher.go
      old: "w.subscribeDevices(cursor != epochvolv1.CursorNow)"
      new: "w.subscribeDevices(true)"
- name: resumption-without-attachment
  rule: A host resumes only an attachment that the volume still has
  package: ./client
  test: TestResumptionRequiresOwnSuspendedAttachment
  edits:
    - file: client/attachment_suspension.go
      old: "return nil, createFencedError(volume)"
      new: "return nil, nil"
- name: device-sends-request-beyond-export
  rule: A request beyond the connection's size waits for the next connection
  package: ./client
  test: TestRequestBeyondOwnersSizeWaitsUntilOwnerHasGrown
  edits:
    - file: client/device_resend.go
      old: "endOffset > w.exportSizeBytes"
      new: "endOffset > 2*w.exportSizeBytes"
- name: proxy-flags-only-first-write
  rule: A proxy reports its client's first read
  package: ./internal/attach
  test: TestClosedClientsQueuedWriteDoesNotFollowSuccessorsRead
  edits:
    - file: client/device.go
      old: "nbd.AccessesData(request.Command) &&"
      new: "request.Command.IsModification() &&"
- name: device-drops-skipped-request
  rule: A device resends the requests that the owner has skipped
  package: ./internal/attach
  test: TestSkippedWriteIsChargedOnce
  edits:
    - file: client/device.go
      old: "d.window.firstUnsent = r.element"
      new: ""
- name: replacement-loads-no-receipts
  rule: A connection that replaces a working one expects resent writes
  package: ./internal/attach
  test: TestReplacementConnectionExpectsResentWrites
  edits:
    - file: client/device_resend.go
      old: "case isReplacement:"
      new: "case false:"
- name: progress-does-not-delay-hedging
  rule: A client sends no copy of a call that makes progress
  package: ./client
  test: TestCallThatReportsProgressIsNotHedged
  edits:
    - file: client/retry.go
      old: "network.ReportProgress(hedgeContext)"
      new: ""
- name: restarted-host-ignores-newest-write
  rule: A restarted host refuses a volume that lacks its newest write
  package: ./internal/attach
  test: TestRestartedHostNoticesLossWithinGeneration
  edits:
    - file: client/write_position.go
      old: "if d.journal.inherited.isLost(d.forks) {"
      new: "if false {"
- name: clone-ignores-failover-during-lookup
  rule: A clone fails if its source has a lossy failover during the lookup of its generations
  test: TestCloneNoticesFailoverDuringItsLookup
  package: ./client
  edits:
    - file: client/clone.go
      old: "age < time.Since(startTime)"
      new: "false"
