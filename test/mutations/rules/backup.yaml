- name: backup-omits-zero-extents
  rule: A changed block without data hides the data of older layers
  package: ./internal/backup
  test: TestUnchangedAndTrimmedRangesUploadNoData
  edits:
    - file: internal/backup/segment_upload.go
      old: "table.data = changed.subtractSet(table.zeros)"
      new: "table.data = changed.subtractSet(table.zeros)\n\t\tclear(table.zeros)"
- name: backup-merge-omits-zero-extents
  rule: A merged layer keeps the zero extents of the layers that it replaces
  package: ./internal/backup
  test: TestChainOf200BackupsRestoresAtEveryKeptPoint
  edits:
    - file: internal/backup/segment_upload.go
      old: "\t\tblocks.addSet(reader.table.zeros)\n"
      new: ""
- name: backup-ignores-read-error
  rule: A read error fails the backup
  package: ./internal/backup
  test: TestReadErrorFailsTheBackup
  edits:
    - file: internal/backup/batch.go
      old: "if err == nil && q.consume != nil {"
      new: "if q.consume != nil {"
- name: backup-manifest-without-layers
  rule: A backup checks that each layer exists before it writes its manifest
  package: ./internal/backup
  test: TestManifestIsNotWrittenWithoutItsLayers
  edits:
    - file: internal/backup/upload.go
      old: "u.locateLayers(ctx, segments); err != nil {"
      new: "u.locateLayers(ctx, segments); false {"
- name: backup-reuses-deleted-parent
  rule: A backup reuses layers only if its parent's manifest outlasts the write of the pending record
  package: ./internal/backup
  test: TestBackupReusesNothingOfAParentThatIsBeingDeleted
  edits:
    - file: internal/backup/upload.go
      old: "records.findRecord(parent.ID, kindManifest) == nil {"
      new: "records.findRecord(parent.ID, kindManifest) == nil && false {"
- name: backup-deletion-ignores-reused-layers
  rule: A deletion keeps the layers that a running backup reuses
  package: ./internal/backup
  test: TestDeletionOfTheParentAtEachStepOfABackup
  edits:
    - file: internal/backup/deletion.go
      old: "\t\tnames = pending.LayerNames\n"
      new: ""
- name: backup-deletion-ignores-new-layers
  rule: A deletion keeps the layers that a running backup has uploaded
  package: ./internal/backup
  test: TestDeletionOfTheParentAtEachStepOfABackup
  edits:
    - file: internal/backup/deletion.go
      old: "if path.Dir(name) == r.backupID {"
      new: "if path.Dir(name) == \"\" {"
- name: backup-deletion-lists-once
  rule: A deletion lists the records until none is new
  package: ./internal/backup
  test: TestBackupFinishesAtEachStepOfADeletion
  edits:
    - file: internal/backup/deletion.go
      old: "if len(records) == 0 && listingCount > 1 {"
      new: "if listingCount > 1 {"
- name: backup-deletion-skips-unreadable-manifest
  rule: A deletion removes no layer while a manifest is unreadable
  package: ./internal/backup
  test: TestUnreadableManifestKeepsEveryLayer
  edits:
    - file: internal/backup/deletion.go
      old: "err != nil && !errors.Is(err, ErrNotFound) {"
      new: "err != nil && !errors.Is(err, ErrCorrupt) {"
- name: restore-omits-hash
  rule: A restore verifies each layer's SHA-256
  package: ./internal/backup
  test: TestLayerWithOtherDataFailsVerification
  edits:
    - file: internal/backup/layer.go
      old: "digest != r.expected.SHA256 {"
      new: "false {"
- name: restore-trusts-table
  rule: A restore writes nothing at the offsets of an unverified table
  package: ./internal/backup
  test: TestExtractionContinuesAfterTheRepairOfALayer
  edits:
    - file: internal/backup/layer.go
      old: "checksum != r.expected.TableCRC32C {"
      new: "false {"
- name: restore-writes-marker-early
  rule: A restore writes a segment's marker last
  package: ./internal/backup
  test: TestExtractionContinuesAfterTheRepairOfALayer
  edits:
    - file: internal/backup/extraction.go
      old: "start, data = start+1, data[copy(e.marker, data):]"
      new: "copy(e.marker, data)"
- name: backup-reads-newest-version
  rule: An overwrite or a delete marker hides no object of a versioned bucket
  package: ./internal/backup/objectstore
  test: TestS3Store
  edits:
    - file: internal/backup/objectstore/s3.go
      old: "minio.GetObjectOptions{VersionID: d.object.versionID}"
      new: "minio.GetObjectOptions{}"
- name: restore-serves-another-clusters-tenant
  rule: A restore into another cluster's existing tenant needs --tenant
  package: ./test/e2e
  test: TestBackupRestoresAGroupIntoANewCluster
  edits:
    - file: internal/backup/restore.go
      old: "r.options.ClusterID != r.ClusterID:"
      new: "false:"
