- name: unrecorded-encryption-is-cloned
  rule: The raw clone of an encrypted source needs an encrypted class, although the source's class is unknown
  package: ./test/e2e
  test: TestCSIRefusesRawCloneOfUnrecordedEncryption
  edits:
    - file: internal/csi/source_encryption.go
      old: " && isRaw {"
      new: " && isRaw && false {"
- name: claim-crosses-tenants
  rule: A claim gets no data of another tenant
  package: ./test/e2e
  test: TestCSIClonesClaimsAndSnapshots
  edits:
    - file: internal/csi/sources.go
      old: "if source.Tenant != creation.Tenant {"
      new: "if false {"
- name: csi-keeps-abandoned-restore
  rule: A partial volume is deleted once its snapshot is
  package: ./test/e2e
  test: TestCSIDeletesRestoreOfDeletedSnapshot
  edits:
    - file: internal/csi/restore.go
      old: "err != nil || len(snapshots) > 0 {"
      new: "err != nil || len(snapshots) >= 0 {"
- name: csi-grows-later-volume
  rule: ControllerExpandVolume changes only the volume with the ID of its handle
  package: ./test/e2e
  test: TestCSIChangesNoLaterVolumeOfSameName
  edits:
    - file: internal/csi/controller.go
      old: "VolumeId: volume.Id, SizeBytes"
      new: "SizeBytes"
- name: csi-snapshots-later-volume
  rule: CreateSnapshot covers only the volume with the ID of its handle
  package: ./test/e2e
  test: TestCSIChangesNoLaterVolumeOfSameName
  edits:
    - file: internal/csi/snapshots.go
      old: "VolumeId: volume.Id, Name"
      new: "Name"
- name: csi-releases-working-filesystem
  rule: The node removes the attachment only of a filesystem that can write nothing more
  package: ./test/e2e
  test: TestCSIGivesReplacementPodWorkingFilesystem
  edits:
    - file: internal/csi/shut_down_filesystems.go
      old: " && errors.Is(unix.Removexattr(m.path, probeAttributeName), unix.EROFS)"
      new: ""
- name: csi-releases-remounted-filesystem
  rule: An administrator's read-only remount is no shutdown, even after a counted error
  package: ./test/e2e
  test: TestCSIGivesReplacementPodWorkingFilesystem
  edits:
    - file: internal/csi/shut_down_filesystems.go
      old: "!isExt4JournalClosed(m.sourcePath) && "
      new: ""
- name: csi-releases-busy-device
  rule: The node plugin releases no volume with a call in progress
  package: ./internal/csi
  test: TestUnusedDeviceIsReleased
  edits:
    - file: internal/csi/unused_attachments.go
      old: "if unlockVolume == nil {\n\t\treturn nil"
      new: "if unlockVolume == nil {\n\t\treturn n.detachUnusedVolume(ctx, handle)"
- name: csi-accepts-other-parameters
  rule: A repeated CreateVolume needs the parameters of the first
  package: ./test/e2e
  test: TestCSIRefusesOtherParametersAndSharedSnapshot
  edits:
    - file: internal/csi/controller.go
      old: "recorded != \"\" && recorded"
      new: "false && recorded"
- name: csi-publishes-ciphertext
  rule: The clone of an encrypted volume needs an encrypted class
  package: ./test/e2e
  test: TestCSIRefusesOtherParametersAndSharedSnapshot
  edits:
    - file: internal/csi/source_encryption.go
      old: "isEncrypted := isEncryptedClass(source.CreationParameters)"
      new: "isEncrypted := false"
- name: csi-deletes-shared-snapshot
  rule: DeleteSnapshot keeps a snapshot that has another handle
  package: ./test/e2e
  test: TestCSIRefusesOtherParametersAndSharedSnapshot
  edits:
    - file: internal/csi/snapshots.go
      old: "if snapshot.Group == \"\" {"
      new: "if true {"
- name: csi-uses-closed-device
  rule: The node plugin has a device open while it uses its path
  package: ./test/e2e
  test: TestCSIKeepsPathOfFailedDeviceFromOtherVolumes
  edits:
    - file: internal/csi/open_devices.go
      old: "\t\treturn file, nil"
      new: "\t\treturn file, file.Close()"
- name: csi-restores-later-snapshot
  rule: A restore copies only the snapshot with its ID
  package: ./test/e2e
  test: TestCSIRestoresNoLaterSnapshotOfSameName
  edits:
    - file: client/snapshot_identity.go
      old: "if expected != nil && !slices"
      new: "if false && !slices"
- name: csi-stores-plaintext-without-key
  rule: An encrypted volume is not mounted without its key
  package: ./internal/csi
  test: TestEncryptionRequiresAttributeAndKey
  edits:
    - file: internal/csi/encryption.go
      old: 'case encryption == "" && !hasKey:'
      new: 'case !hasKey && true:'
