- name: backup-snapshots-never-evicted
  rule: A node above 85% causes the deletion of its unclaimed backup snapshots
  test: TestUnclaimedBackupSnapshotsYieldToAFullNode
  edits:
    - file: internal/coordinator/planner/backup_snapshots.go
      old: "capacity.Percent = 85"
      new: "capacity.Percent = 100"
- name: claimed-backup-snapshot-evicted
  rule: The snapshots of a running backup are not evicted
  test: TestUnclaimedBackupSnapshotsYieldToAFullNode
  edits:
    - file: internal/coordinator/planner/backup_snapshots.go
      old: "return !claims.isClaimed("
      new: "return true || !claims.isClaimed("
- name: backup-snapshot-evicted-after-election
  rule: A new controller evicts no backup snapshot before the running backups have renewed their claims
  test: TestUnclaimedBackupSnapshotsYieldToAFullNode
  edits:
    - file: internal/coordinator/planner/backup_snapshots.go
      old: "c.ObservationStart+BackupClaimLifetime"
      new: "0"
- name: backup-base-survives-tenant-change
  rule: A change of the tenant deletes the backup snapshots
  test: TestTenantChangeDeletesBackupSnapshots
  edits:
    - file: internal/coordinator/commands/update.go
      old: "func(*wire.SnapshotRecord) bool { return true }"
      new: "func(*wire.SnapshotRecord) bool { return false }"
- name: backup-snapshot-before-format-5
  rule: A backup snapshot needs format version 5
  test: TestBackupSnapshotNeedsFormatVersion5
  edits:
    - file: internal/coordinator/commands/backups.go
      old: "!c.HasFormatVersion(5)"
      new: "false"
