- name: only-the-host-ends-a-resize
  rule: A child sends the reply for which the change of size of a killed host waits
  package: ./test/e2e
  test: TestKernelDeviceSurvivesKillWhileChangeOfSizeWaits
  edits:
    - file: internal/device/resize.go
      old: "os.NewFile(4, \"socket\")"
      new: "os.Stdin"
