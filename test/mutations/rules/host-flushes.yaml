- name: writes-ignore-unrevoked-host
  rule: While a host may answer a synchronous flush, the group's writes wait for another region
  test: TestGroupsWritesWaitUntilTheHostHasReturnedItsPermission
  edits:
    - file: internal/replication/owner.go
      old: " || o.flushRevocations.awaitsHost"
      new: ""
- name: unrevoked-host-ignores-remote-hole
  rule: Those writes also wait for a lost remote copy, on an asynchronous volume too
  test: TestWritesBesideAnUnrevokedHostWaitForALostRemoteCopy
  edits:
    - file: internal/replication/remote_hole.go
      old: "sequence > c.end && o.flushRevocations.awaitsHost"
      new: "false"
- name: switch-ignores-earlier-writes
  rule: A switch to synchronous mode returns only once another region has what a host can flush
  test: TestSwitchWaitsForTheEarlierWrites
  edits:
    - file: internal/replication/host_flushes.go
      old: "o.getReplicatedEnd() >= lastEarlierSequence"
      new: "true"
- name: update-ignores-unconfirmed-host-flushes
  rule: The update waits for the mark of the earlier writes
  test: TestSwitchWaitsForTheEarlierWrites
  edits:
    - file: internal/coordinator/commands/update.go
      old: "if volume.HasUnconfirmedHostFlushes {"
      new: "if false {"
- name: switch-ignores-fenced-host
  rule: The switch also waits for the writes of a host that is already fenced
  test: TestSwitchWaitsForTheEarlierWrites
  edits:
    - file: internal/wire/host_flushes.go
      old: "v.HasUnconfirmedHostFlushes = v.PermitsHostFlushes"
      new: "v.HasUnconfirmedHostFlushes = v.PermitsHostFlushes && v.IsHeld()"
- name: record-forgets-flush-holder
  rule: The record names the host until it has returned its permission, so a new owner waits for it
  test: TestGroupsWritesWaitUntilTheHostHasReturnedItsPermission
  edits:
    - file: internal/coordinator/planner/host_flushes.go
      old: " && status.AreFlushPermissionsReturned"
      new: ""
- name: late-return-ends-later-permission
  rule: An acknowledgement returns only the permission that its revocation ended
  test: TestLateAcknowledgementDoesNotReturnALaterPermission
  edits:
    - file: internal/replication/host_flushes.go
      old: " && number == h.permission.Number"
      new: ""
- name: any-connection-returns-permission
  rule: A connection without a session says nothing about the permission of its host
  test: TestConnectionWithoutASessionDoesNotReturnThePermission
  edits:
    - file: internal/replication/host_flushes.go
      old: " && h.connection.SessionID != 0"
      new: ""
- name: synchronous-volume-permits-host-flushes
  rule: No host has the permission for a synchronous volume
  test: TestIdleHostReturnsAndRegainsItsPermission
  edits:
    - file: internal/replication/host_flushes.go
      old: " && !volume.IsSynchronous"
      new: ""
- name: shared-attachment-answers-flushes
  rule: Only an exclusive attachment gets the permission
  test: TestSharedAttachmentGetsNoPermission
  edits:
    - file: internal/replication/host_flushes.go
      old: " && volume.IsHeld()"
      new: ""
- name: permission-precedes-format-5
  rule: No host gets the permission while a process of format 4 could miss its revocation
  test: TestHostGetsNoPermissionInAClusterOfFormat4
  edits:
    - file: internal/coordinator/commands/attachments.go
      old: "c.HasFormatVersion(hostFlushFormatVersion)"
      new: "true"
- name: client-keeps-revoked-permission
  rule: A client answers no flush once it has acknowledged a revocation
  package: ./internal/nbd
  test: TestClientAnswersNoFlushOnceItHasAcknowledgedARevocation
  edits:
    - file: internal/nbd/flush_permission.go
      old: "c.localFlushes.isGranted = isGranted"
      new: "c.localFlushes.isGranted = true"
- name: local-flush-has-no-deadline
  rule: A client answers a flush only soon after it sent an acknowledged write
  package: ./internal/nbd
  test: TestClientAnswersNoFlushLongAfterItSentItsLastWrite
  edits:
    - file: internal/nbd/flush_permission.go
      old: " || time.Since(f.lastSendTime) > localFlushPeriod"
      new: ""
- name: replaced-connection-answers-flushes
  rule: A device answers no flush while it dials the replacement of its connection
  package: ./client
  test: TestDeviceAnswersNoFlushWhileItReplacesItsConnection
  edits:
    - file: client/device_resend.go
      old: "d.connection.DeclineFlushPermission()"
      new: ""
