- name: unknown-json-fields-ignored
  rule: The JSON API refuses an unknown field
  package: ./internal/controller
  test: TestRequestWithUnknownFieldIsRefused
  edits:
    - file: internal/controller/controller.go
      old: ", admin.WithStrictJSON())"
      new: ")"
- name: added-field-sent-to-any-controller
  rule: A request with a field of format 5 never reaches a controller that ignores it
  package: ./client
  test: TestRequestWithAddedFieldNeverReachesAControllerThatIgnoresIt
  edits:
    - file: client/client.go
      old: "return e.strictService"
      new: "return e.service"
- name: changed-region-accepted
  rule: A node whose configured region differs from the recorded one counts for nothing
  package: ./test/e2e
  test: TestNodeWithChangedRegionCountsForNothing
  edits:
    - file: internal/replication/control.go
      old: "if err := e.checkRecordedRegion(assignment); err != nil {"
      new: "if err := error(nil); err != nil {"
