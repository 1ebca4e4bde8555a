- name: host-stores-no-position
  rule: A host stores each write's position before its reply
  package: ./internal/attach
  test: TestKilledHostNoticesLossWithinGeneration
  edits:
    - file: internal/attach/host_positions.go
      old: "volume.WatchWrites(position.advancePosition)"
      new: "volume.WatchWrites(nil)"
- name: host-stores-no-unconfirmed-write
  rule: A host stores each unconfirmed write's record before its reply
  package: ./test/e2e
  test: TestHostListsWritesThatWereUnconfirmedAtItsKill
  edits:
    - file: internal/attach/host_journals.go
      old: "device.WatchJournal(file)"
      new: "device.WatchJournal(nil)"
- name: host-ignores-position-bound
  rule: A host without a position serves no later epoch to a client that may have survived
  package: ./internal/attach
  test: TestHostWithoutPositionRefusesLaterEpoch
  edits:
    - file: internal/attach/host_position_bounds.go
      old: "present.Epoch > bound.Epoch"
      new: "false"
- name: device-waits-for-saved-bound
  rule: No sync precedes the reconnection of a device
  package: ./internal/attach
  test: TestSurvivingDeviceIsServedBeforeStateIsSaved
  edits:
    - file: internal/attach/host_waiting_devices.go
      old: "\tif e.device == nil {"
      new: "\tif true {"
- name: killed-host-trusts-position-of-stop
  rule: After a kill, the position of the last stop does not prove a device's writes
  package: ./internal/attach
  test: TestKillBeforeBoundIsSavedHidesNoLoss
  edits:
    - file: internal/attach/host_waiting_devices.go
      old: "e.restorePositionBound(e.host.bootID)"
      new: ""
- name: failed-device-waits-for-saved-failure
  rule: No sync precedes the disconnection of a device
  package: ./internal/attach
  test: TestFailedDeviceIsDisconnectedBeforeStateIsSaved
  edits:
    - file: internal/attach/host_entry.go
      old: "e.applyError(err, func() { e.Failure,"
      new: "e.recordError(err, func() { e.Failure,"
- name: killed-host-replaces-failed-device
  rule: A device's failure survives a kill that precedes its sync
  package: ./internal/attach
  test: TestFailedDeviceIsDisconnectedBeforeStateIsSaved
  edits:
    - file: internal/attach/host_entry.go
      old: "e.writeFailureFile()"
      new: "nil"
- name: stop-syncs-beside-devices-without-socket
  rule: Each device has a socket during the syncs of a stop
  package: ./internal/attach
  test: TestStoppingHostReadsRequestsOfDevicesWhileItSaves
  edits:
    - file: internal/attach/host.go
      old: "defer h.startDiscardingRequests()()"
      new: ""
- name: stop-deletes-unsaved-journals
  rule: A stop deletes only the journal files that it has saved
  package: ./internal/attach
  test: TestStopKeepsJournalFilesThatItCannotSave
  edits:
    - file: internal/attach/host.go
      old: "h.saveNewestWrites()); err != nil {"
      new: "h.saveNewestWrites()); err != nil {\n_ = os.RemoveAll(h.getPositionDirectory())"
- name: has-data-ignores-cancellation
  rule: No handler delays a host's stop until an owner answers
  package: ./internal/attach
  test: TestHasDataReturnsAtCancellationWithoutOwner
  edits:
    - file: internal/attach/host_allocation.go
      old: "<-ctx.Done()"
      new: "<-context.Background().Done()"
- name: client-host-saves-each-change
  rule: Concurrent changes of a host share one write
  package: ./internal/attach
  test: TestConcurrentChangesShareOneWriteOfTheState
  edits:
    - file: internal/attach/host.go
      old: "h.savedChangeCount = changeCount"
      new: "_ = changeCount"
- name: device-resumes-another-generation
  rule: A kernel device is never connected to another generation
  package: ./internal/attach
  test: TestKernelDeviceOfAnotherGenerationIsNotResumed
  edits:
    - file: internal/attach/host_device.go
      old: "e.device.GetGeneration() == proxy.getGeneration()"
      new: "e.device.GetGeneration() <= proxy.getGeneration()"
- name: failed-device-stays-connected
  rule: A failed attachment fails its device's waiting requests
  package: ./test/e2e
  test: TestKernelDeviceFailsAndNeverReconnects
  edits:
    - file: internal/attach/host_device.go
      old: "return e.device.DisconnectNow()"
      new: "return nil"
- name: device-grows-without-owner
  rule: A kernel device grows only after its owner has answered
  package: ./internal/attach
  test: TestKernelDeviceKeepsItsSizeWhileOwnerIsSilent
  edits:
    - file: internal/attach/kernel_growth.go
      old: "err := waitUntilOwnerAnswers(ctx, k.proxy.Device)"
      new: "err := ctx.Err()"
- name: device-ignores-discarded-socket
  rule: A kernel device that has discarded its socket does not grow
  package: ./internal/attach
  test: TestDiscardedSocketIsReplacedBeforeKernelDeviceGrows
  edits:
    - file: internal/attach/kernel_export.go
      old: "return readyCount == 0, err"
      new: "return readyCount >= 0, err"
- name: ended-volume-leaves-kernel-unanswered
  rule: The kernel gets a reply to each request of an ended volume
  package: ./internal/attach
  test: TestKernelGetsEveryReplyAfterGenerationHasChanged
  edits:
    - file: internal/attach/kernel_export.go
      old: "request.Err = client.ErrIO"
      new: "_ = client.ErrIO"
- name: proxy-accepts-empty-name-at-any-address
  rule: The empty export name is accepted only on a socket that is named after the target
  package: ./internal/attach
  test: TestAtMostOneTargetAcceptsEmptyNameAtAnAddress
  edits:
    - file: internal/attach/export_names.go
      old: "== t.Name"
      new: "!= \"\""
- name: host-serves-ended-generation
  rule: A restarted host refuses a generation that lost acknowledged writes
  package: ./test/e2e
  test: TestRestartedHostRefusesGenerationThatLostWrites
  edits:
    - file: internal/attach/host_entry.go
      old: "GetGeneration() <= e.EndedGeneration"
      new: "GetGeneration() < e.EndedGeneration"
- name: stopping-proxy-discards-writes-before-disc
  rule: A proxy finishes the writes before a DISC before it stops
  package: ./internal/attach
  test: TestStoppingHostFinishesWritesBeforeDisconnection
  edits:
    - file: internal/attach/proxy.go
      old: "if !errors.Is(context.Cause(ctx), errRemoved) {"
      new: "if false {"
- name: device-takes-partition-link
  rule: A device is refused if its link can be that of another's partition
  package: ./internal/attach
  test: TestDeviceNameThatIsAPartitionsLinkIsRefused
  edits:
    - file: internal/attach/host_links.go
      old: " || isPartitionLink(otherName, name)"
      new: ""
- name: device-grows-with-pending-requests
  rule: A change of the size waits only for the withheld reply
  package: ./internal/attach
  test: TestChangeOfSizeWaitsOnlyForWithheldReply
  edits:
    - file: internal/attach/kernel_growth.go
      old: "pendingCount > 1 || "
      new: "pendingCount < 0 || "
- name: drain-ignores-progress
  rule: A drain continues while the frozen queue gets replies
  package: ./internal/attach
  test: TestDrainTimesOutOnlyWithoutProgress
  edits:
    - file: internal/attach/kernel_growth.go
      old: "g.hasPassedReply.Store(true)"
      new: "g.hasPassedReply.Store(false)"
- name: server-writes-beside-taken-reply
  rule: The server sends nothing until the child has sent the taken reply
  package: ./internal/attach
  test: TestServerSendsNothingBeforeTakenReply
  edits:
    - file: internal/attach/kernel_growth.go
      old: "g.withholdsAll = true"
      new: "g.withholdsAll = false"
- name: device-grows-without-connection
  rule: A kernel device grows only on an open connection
  package: ./internal/attach
  test: TestKernelDeviceKeepsItsSizeAfterItsConnectionHasClosed
  edits:
    - file: internal/attach/kernel_growth.go
      old: " || isClosed(connection.closed)"
      new: ""
- name: disconnection-closes-device
  rule: A disconnection leaves a kernel device's connection open
  package: ./internal/attach
  test: TestDisconnectionLeavesKernelDeviceConnected
  edits:
    - file: internal/attach/host.go
      old: "if !e.IsDevice { // A device grows"
      new: "if true { // A device grows"
- name: snapshot-ignores-volume-id
  rule: A host refuses the snapshot of a later volume
  package: ./internal/attach
  test: TestSnapshotOfLaterVolumeIsRefused
  edits:
    - file: internal/attach/snapshot.go
      old: "err == nil && volume.GetId() != expectedID"
      new: "false && volume.GetId() != expectedID"
- name: removal-forgets-release
  rule: A host keeps an attachment until a controller has answered its release
  package: ./internal/attach
  test: TestReleaseIsRepeatedUntilControllerAnswers
  edits:
    - file: internal/attach/host.go
      old: "if isClusterUnreachable(releaseError) {"
      new: "if false {"
