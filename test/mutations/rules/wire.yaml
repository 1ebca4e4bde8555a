- name: flush-claim-ignores-earlier-mode
  rule: A report does not guarantee a lost asynchronous flush
  test: TestReportDoesNotGuaranteeAsynchronousFlushes
  edits:
    - file: internal/wire/settings.go
      old: " && v.LastAsyncSequence <= fork"
      new: ""
- name: fenced-holder-uses-free-volume
  rule: A fenced holder stays refused once the volume is free
  test: TestSeeds
  edits:
    - file: internal/wire/attachments.go
      old: "return v.HasAttachment(attachmentID)"
      new: "return v.HasAttachment(attachmentID) || !v.IsHeld()"
- name: held-volume-admits-any-client
  rule: A held volume refuses clients without an attachment
  test: TestSeeds
  edits:
    - file: internal/wire/attachments.go
      old: "return !v.IsHeld()"
      new: "return true"
- name: partial-volume-admits-clients
  rule: Only the copying client can use a volume whose restore is incomplete
  package: ./test/e2e
  test: TestPartialVolumeIsUnusable
  edits:
    - file: internal/wire/attachments.go
      old: "return !v.IsHeld() && !v.IsRestoring()"
      new: "return !v.IsHeld()"
- name: uncompared-standby-makes-mirror-evictable
  rule: A mirror is a second copy until the returned standby has been compared
  test: TestMirrorKeepsItsCopyUntilTheReturnedStandbyIsComplete
  edits:
    - file: internal/wire/standby.go
      old: "|| slices.Contains("
      new: "|| false && slices.Contains("
