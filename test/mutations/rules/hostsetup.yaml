- name: setup-accepts-unmounted-mount-point
  rule: Setup refuses a mount_point at which no disk is mounted
  package: ./internal/hostsetup
  test: TestUnmountedMountPointIsRefused
  edits:
    - file: internal/hostsetup/disks.go
      old: "case disk.deviceID == parent.deviceID && path != \"/\":"
      new: "case false && disk.deviceID == parent.deviceID:"
- name: setup-accepts-directory-beside-mount-point
  rule: Setup refuses a data directory that is not on the disk of its mount_point
  package: ./internal/hostsetup
  test: TestUnmountedMountPointIsRefused
  edits:
    - file: internal/hostsetup/disks.go
      old: "case disk.deviceID != found.deviceID:"
      new: "case false:"
- name: setup-accepts-unmounted-disk
  rule: Setup refuses a disk's directory on the root filesystem
  package: ./internal/hostsetup
  test: TestUnmountedDiskIsRefused
  edits:
    - file: internal/hostsetup/disks.go
      old: "case hasSeveralDisks && otherPath != diskPath:"
      new: "case false && hasSeveralDisks && otherPath != diskPath:"
