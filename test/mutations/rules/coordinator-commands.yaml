- name: update-frees-former-mirror-copy
  rule: An update to one local copy frees no mirror's copy before the owner has reported
  test: TestUpdateToOneLocalCopyKeepsAFormerCopyUntilTheOwnerReports
  edits:
    - file: internal/coordinator/commands/update.go
      old: "mirror.HoldsCopy = true"
      new: "_ = mirror"
- name: serving-before-resize
  rule: A resized volume is listed as serving only once its owner has the size
  test: TestResizedVolumeIsListedAsServingOnlyOnceItsOwnerHasTheSize
  edits:
    - file: internal/coordinator/commands/listing.go
      old: " && status.Version >= g.VolumesVersion"
      new: ""
- name: request-outcome-not-recorded
  rule: A copy of a finished request has no effect
  test: TestDelayedCreationDoesNotRestoreDeletedVolume
  edits:
    - file: internal/coordinator/commands/requests.go
      old: "\tif request.GetRequestId() == 0 {\n\t\treturn c.ApplyChanges(task, plan)"
      new: "\tif request != nil {\n\t\treturn c.ApplyChanges(task, plan)"
- name: refusal-not-recorded
  rule: A copy of a refused request is refused
  test: TestDelayedCopyOfRefusedCreationIsRefused
  edits:
    - file: internal/coordinator/commands/requests.go
      old: "refusal.Code() == connect.CodeUnavailable"
      new: "refusal.Code() != 0"
- name: transaction-outlives-request
  rule: No transaction of a request commits after its outcome
  test: TestLateTransactionOfFinishedRequestHasNoEffect
  edits:
    - file: internal/coordinator/commands/requests.go
      old: "clusterstate.JoinTransactions(transactions[index], guard)"
      new: "clusterstate.JoinTransactions(transactions[index], quorum.Transaction{Changes: guard.Changes})"
- name: return-to-evacuated-region
  rule: No volume returns by itself to an evacuated region
  test: TestVolumeStaysAwayForTheOperator
  edits:
    - file: internal/coordinator/commands/failovers.go
      old: "c.planner.CancelMovesInto(request.EvacuateRegion)"
      new: "c.planner.CancelMovesInto(\"\")"
- name: update-without-fence
  rule: An update holds on an owner that hears no controller
  test: TestChangeOfTenantFencesItsConnections
  edits:
    - file: internal/coordinator/commands/update.go
      old: "next.PendingUpdateVersion = next.Version + 1"
      new: ""
- name: quota-ignores-reservations
  rule: A quota counts the transactions in flight
  test: TestConcurrentCreationsFillQuotaExactly
  edits:
    - file: internal/coordinator/commands/quota.go
      old: "c.checkQuota(tenant, ledger.reservedBytes+addedBytes) != nil"
      new: "false"
- name: quota-ignores-other-coordinator
  rule: Only the holder of a tenant's token adds bytes to it
  test: TestConcurrentCreationsFillQuotaExactly
  edits:
    - file: internal/coordinator/commands/quota.go
      old: " || ledger.token != c.Tenants[tenant].Record.GetFencingToken()"
      new: ""
- name: quota-ignores-late-transaction
  rule: A transaction that timed out cannot exceed a quota later
  test: TestLateCreationDoesNotExceedQuota
  edits:
    - file: internal/coordinator/commands/quota.go
      old: "reservation.ledger.token = c.GenerateID()"
      new: ""
- name: takeover-returns-before-fence
  rule: A takeover returns only once the owner is fenced
  test: TestSeeds
  edits:
    - file: internal/coordinator/commands/attachments.go
      old: "g.Record.FencedAttachmentVersion >= change.version"
      new: "g.Record.Version >= change.version"
- name: delayed-copy-restores-attachment
  rule: A delayed copy of a request adds no attachment
  test: TestAttachedVolumeRefusesConflictingCommands
  edits:
    - file: internal/coordinator/commands/attachments.go
      old: "case request.AttachmentVersion != volume.AttachmentVersion:"
      new: "case false:"
- name: attachment-ignores-holder
  rule: An attachment without a takeover is refused beside an exclusive one
  test: TestAttachedVolumeRefusesConflictingCommands
  edits:
    - file: internal/coordinator/commands/attachments.go
      old: "case volume.IsHeld() || len"
      new: "case len"
- name: deletion-ignores-attachments
  rule: Deleting an attached volume needs force
  test: TestAttachedVolumeRefusesConflictingCommands
  edits:
    - file: internal/coordinator/commands/volumes.go
      old: "checkDeletable(volume, request.Force)"
      new: "checkDeletable(volume, true)"
- name: clone-without-reservation
  rule: Overlapping requests for clones share the free space
  test: TestCloneRequestsShareTheFreeSpace
  edits:
    - file: internal/coordinator/commands/clone_records.go
      old: "reservedBytes += other.sizeBytes"
      new: "reservedBytes += 0"
- name: deletion-takes-new-snapshot
  rule: A conditional deletion takes no snapshot that its caller has not listed
  test: TestDeletionTakesNoUnexpectedSnapshot
  edits:
    - file: internal/coordinator/commands/snapshots.go
      old: "if expendable != nil && isManual"
      new: "if false && isManual"
- name: snapshot-of-deleting-volume
  rule: A volume that is being deleted gets no snapshot
  test: TestDeletionTakesNoUnexpectedSnapshot
  edits:
    - file: internal/coordinator/commands/snapshots.go
      old: "volume != nil && volume.IsDeleting() {"
      new: "volume != nil && false {"
- name: new-snapshot-has-plain-name
  rule: The export name of every new snapshot needs its ID
  package: ./test/simulation
  test: TestReconnectionByNameDoesNotReachALaterSnapshot
  edits:
    - file: internal/coordinator/commands/snapshots.go
      old: "RequiresId:        true"
      new: "RequiresId:        false"
- name: old-tenant-keeps-attachment
  rule: A change of tenant removes the old tenant's attachments
  package: ./test/simulation
  test: TestChangeOfTenantRemovesOnlyThatTenantsAttachments
  edits:
    - file: internal/coordinator/commands/attachments.go
      old: "IsAddedByTenant: change.tenant != \"\""
      new: "IsAddedByTenant: false"
- name: promotion-ends-at-conflict
  rule: A promotion is repeated after a concurrent change of the record
  test: TestPromotionSurvivesConcurrentUpdate
  edits:
    - file: internal/coordinator/commands/failovers.go
      old: "for range clusterstate.MaxConflictCount {"
      new: "for range 1 {"
- name: each-request-evicts-outcomes
  rule: At most one eviction of request outcomes runs
  package: ./internal/coordinator
  test: TestConcurrentRequestsShareOneEviction
  edits:
    - file: internal/coordinator/commands/requests.go
      old: "c.isEvictingRequests = true"
      new: ""
- name: restore-completes-before-replication
  rule: A restore is complete only once another region holds the copy
  package: ./test/e2e
  test: TestPartialVolumeIsUnusable
  edits:
    - file: internal/coordinator/commands/restores.go
      old: "case status.GetConfirmed() < completion.LastSequence || "
      new: "case "
- name: volume-counters-of-another-tenant
  rule: A tenant measures only its own volumes
  package: ./test/e2e
  test: TestTenantMeasuresOnlyItsOwnVolumes
  edits:
    - file: internal/coordinator/commands/volume_counters.go
      old: "c.getCallerTenant(request))"
      new: "c.getCallerTenant(nil))"
- name: queued-backfill-extrapolates
  rule: A queued backfill has the estimate of its node
  test: TestBackfillEstimateCoversQueuedCopies
  edits:
    - file: internal/coordinator/commands/backfills.go
      old: "case !progress.IsWaiting && progress.TransferredBytes > 0:\n\t\telapsed := time.Duration(progress.ElapsedNanoseconds)"
      new: "case progress.TransferredBytes > 0:\n\t\tnodeTime = 0\n\t\telapsed := time.Duration(progress.ElapsedNanoseconds)"
- name: damaged-source-is-a-base
  rule: No follower attaches a base from a source with known damage
  test: TestCloneOfDamagedSourceWaitsForTheAbsentMirror
  edits:
    - file: internal/coordinator/commands/clone_records.go
      old: "isDamaged := source.Group.Status.GetDamage() != nil"
      new: "isDamaged := false"
- name: uncompared-owner-is-cloned
  rule: A group with a reference copy is no source of a clone
  test: TestUncomparedOwnerIsClonedOnlyAfterItHasMatched
  edits:
    - file: internal/coordinator/commands/clones.go
      old: "case source.Group.Record.ReferenceCopy != nil:"
      new: "case false:"
