- name: tenant-adds-to-foreign-volume
  rule: A tenant adds lost writes only to the volume whose ownership was checked
  package: ./internal/controller/admin
  test: TestTenantSeesOnlyItsOwnVolumes
  edits:
    - file: internal/controller/admin/tenant.go
      old: " || volumes[0].Id != request.VolumeId"
      new: ""
- name: monitor-calls-everything
  rule: A monitor changes nothing
  package: ./internal/controller/admin
  test: TestMonitorReachesOnlyStatusAndListings
  edits:
    - file: internal/controller/admin/tenant.go
      old: " && slices.Contains(monitorProcedures, request.URL.Path)"
      new: ""
- name: monitor-reads-lost-data
  rule: A monitor gets no volume data
  package: ./internal/controller/admin
  test: TestMonitorGetsNoDataOfLostWrites
  edits:
    - file: internal/controller/admin/monitor.go
      old: "if request.IncludeData {"
      new: "if false {"
- name: stalled-coordinator-keeps-leadership
  rule: A leader whose coordinator makes no progress resigns
  package: ./internal/controller
  test: TestLeaderWithBlockedCoordinatorResigns
  edits:
    - file: internal/controller/watchdog.go
      old: "w.resignLeadership()"
      new: ""
- name: controller-starts-beside-unsupported-release
  rule: A controller converts no records while a process of a release before 91abe14 runs
  package: ./test/e2e
  test: TestStoredDataOfEveryFormatOpensWhole
  edits:
    - file: internal/controller/upgrade_path.go
      old: "return probes.Wait()"
      new: "return nil"
