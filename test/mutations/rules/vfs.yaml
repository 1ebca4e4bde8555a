- name: no-fdatasync-call
  rule: The system call behind SyncData
  package: ./internal/vfs
  test: TestSyncReachesKernel
  edits:
    - file: internal/vfs/os.go
      old: "\"fdatasync\", unix.Fdatasync"
      new: "\"fdatasync\", func(int) error { return nil }"
- name: no-dsync-flag
  rule: A commit through io_uring is synced
  package: ./internal/vfs
  test: TestDurableWriteLeavesNoDirtyPage
  edits:
    - file: internal/vfs/write_ring.go
      old: "unix.RWF_DSYNC,"
      new: "0,"
- name: stale-write-after-restart
  rule: A segment opens only after a killed process's write to it has completed
  package: ./internal/vfs
  test: TestOpenWaitsForAnEarlierDurableWriter
  edits:
    - file: internal/vfs/os.go
      old: "opened.awaitEarlierWriter()"
      new: ""
- name: no-fsync-call
  rule: The system call behind SyncDirectory
  package: ./internal/vfs
  test: TestSyncReachesKernel
  edits:
    - file: internal/vfs/os.go
      old: "errors.Join(file.Sync(), file.Close())"
      new: "file.Close()"
