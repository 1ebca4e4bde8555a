- name: no-commit-fsync
  rule: fdatasync of a commit
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/commit.go
      old: "err = extents[index].Segment.SyncData()"
      new: ""
- name: no-checkpoint-fsync
  rule: fdatasync of a checkpoint's pages and relocated blocks
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/checkpoint.go
      old: "if written.NeedsSync {"
      new: "if false {"
- name: no-replayed-log-fsync
  rule: fdatasync of the log that a killed process wrote
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/recovery.go
      old: "commit.end.Segment.NeedsSync = true"
      new: ""
- name: no-superblock-fsync
  rule: fdatasync of a superblock slot
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/superblock.go
      old: "return s.superblockFile.SyncData()"
      new: "return nil"
- name: no-superblock-fsync-at-open
  rule: fdatasync of the superblock that a killed process wrote
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/superblock.go
      old: "err = s.superblockFile.SyncData()"
      new: ""
- name: no-segment-directory-fsync
  rule: fsync of the directory after a segment is created
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/segment/pool.go
      old: "err = p.filesystem.SyncDirectory(p.directory)"
      new: ""
- name: no-directory-fsync-at-open
  rule: fsync of the directory when the store opens
  test: TestPowerLossAfterKillKeepsWhatTheRestartFound
  edits:
    - file: internal/store/recovery.go
      old: "err := filesystem.SyncDirectory(directory); err != nil"
      new: "err := error(nil); err != nil"
- name: descriptor-evicted-in-use
  rule: A file stays open while a read uses it
  package: ./internal/store/segment
  test: TestEvictionSparesFilesInUse
  edits:
    - file: internal/store/segment/descriptors.go
      old: "f.userCount > 0 || f.wasUsed"
      new: "f.wasUsed"
    - file: internal/store/segment/descriptors.go
      old: "d.file == nil || d.userCount > 0"
      new: "d.file == nil"
- name: eviction-without-sync
  rule: A file is synced before its descriptor is evicted
  package: ./internal/store/segment
  test: TestSyncReportsFailureDuringEviction
  edits:
    - file: internal/store/segment/descriptors.go
      old: "if f.hasUnsyncedWrites {"
      new: "if false {"
- name: deleted-segment-recreated
  rule: Opening a deleted segment file does not create it
  package: ./internal/store
  test: TestReadDoesNotRecreateDeletedSegmentFile
  edits:
    - file: internal/store/segment/descriptors.go
      old: "err := f.checkExistence(); err != nil"
      new: "err := error(nil); err != nil"
- name: deleted-segment-unnoticed
  rule: A running store notices a deleted segment file
  package: ./internal/store
  test: TestDeletedSegmentFileFailsTheStore
  edits:
    - file: internal/store/index_step.go
      old: "s.pool.CheckNextFiles()"
      new: "error(nil)"
- name: started-commit-ignores-error
  rule: A failed durable write fails the store
  package: ./internal/store
  test: TestFailedDurableWriteFailsTheStore
  edits:
    - file: internal/store/commit_pipeline.go
      old: "Position(s.durablePosition.Load()), failure"
      new: "Position(s.durablePosition.Load()), nil"
- name: frame-copy-not-awaited
  rule: A copied commit waits for both of its writes
  package: ./internal/store
  test: TestCopiedCommitNeedsBothWrites
  edits:
    - file: internal/store/commit_pipeline.go
      old: "c.isWritingCopy || "
      new: ""
- name: frame-copy-in-one-slot
  rule: A frame copy does not overwrite its predecessor
  package: ./internal/store
  test: TestNoPowerLossHidesADamagedBlock
  edits:
    - file: internal/store/frame_copy.go
      old: "commitNumber%l.slotCount*"
      new: "commitNumber%1*"
- name: frame-copy-proves-nothing
  rule: A frame copy proves that the earlier commits were durable
  package: ./internal/store
  test: TestFrameCopyRevealsTheLossOfEarlierCommits
  edits:
    - file: internal/store/recovery.go
      old: "header.CountDurableCommits())"
      new: "0*header.CountDurableCommits())"
- name: frame-copy-not-restored
  rule: Recovery writes the blocks that it takes from a frame copy to the log
  package: ./internal/store
  test: TestLastCommitSurvivesWithOneCopyOfEachBlock
  edits:
    - file: internal/store/recovery.go
      old: "s.restoreLogBlocks(recovered.commits)"
      new: "s.restoreLogBlocks(nil)"
- name: segment-in-one-mark
  rule: Both blocks of the log mark list a new segment
  package: ./internal/store
  test: TestSmallCommitTakesOneRoundOfWrites
  edits:
    - file: internal/store/frame_copy.go
      old: " && !s.mark.hasNewSegments"
      new: ""
- name: one-read-confirms-corruption
  rule: Data is invalid only after repeated reads
  package: ./internal/store
  test: TestOneFaultyReadHasNoEffect
  edits:
    - file: internal/store/segment/read_retry.go
      old: "identicalCount == confirmingReadCount"
      new: "identicalCount == 1"
- name: differing-reads-confirm-corruption
  rule: Reads that return different bytes do not show corruption
  package: ./internal/store
  test: TestFailingDiskIsNotCorruption
  edits:
    - file: internal/store/segment/read_retry.go
      old: "identicalCount, lastChecksum = 0, checksum"
      new: "lastChecksum = checksum"
- name: one-read-ends-the-log
  rule: The log ends only at a header that repeated reads find invalid
  package: ./internal/store
  test: TestOneFaultyReadHasNoEffect
  edits:
    - file: internal/store/log/reader.go
      old: "r.ReadConfirmedFrame(r.currentFile"
      new: "r.readFrame(r.currentFile"
- name: relocated-copy-unverified
  rule: A copy that fails its checksum does not replace the original
  package: ./internal/store
  test: TestOneFaultyReadHasNoEffect
  edits:
    - file: internal/store/relocation_install.go
      old: "return stored.Checksum == copiedChecksum"
      new: "return true"
- name: bitmap-sum-unchecked
  rule: A copy is installed without a lookup only if the sum of its bitmap group matches
  package: ./internal/store
  test: TestBitmapDetectsAMisreadCopy
  edits:
    - file: internal/store/relocation_install.go
      old: "hasBitmap && sum == victim.LiveBlocks.GetSum(first)"
      new: "hasBitmap"
- name: pinned-version-discarded
  rule: Garbage collection copies an overwritten block that a pin retains
  package: ./internal/store/index
  test: TestIndexMatchesModel
  edits:
    - file: internal/store/index/tree.go
      old: "newer <= nextPin"
      new: "nextPin > 0"
- name: older-buffered-write-hides-leaf
  rule: A lookup omits a leaf only for buffered writes that are newer than the leaf
  package: ./internal/store/index
  test: TestLookupReadsLeafUnlessBuffersHaveItsResult
  edits:
    - file: internal/store/index/node.go
      old: " && buffered.sequence > sequences.start"
      new: ""
- name: invisible-buffered-write-hides-leaf
  rule: A lookup omits a leaf only for buffered writes that the reader can see
  package: ./internal/store/index
  test: TestLookupReadsLeafUnlessBuffersHaveItsResult
  edits:
    - file: internal/store/index/node.go
      old: " && buffered.sequence <= sequences.end"
      new: ""
- name: run-beside-replaced-block-charged
  rule: A zeroing that replaces a block may add a run for the hole beside it
  test: TestZeroingOfASectorAndAHoleSucceedsWhenEveryNodeIsFull
  edits:
    - file: internal/store/zeroing_cost.go
      old: "layout.countDataBlocks() > 0 && growthBytes <= 0"
      new: "false"
- name: base-frees-zeroed-runs
  rule: A base keeps its source's zeroed runs behind the cursor of its copy
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/index/partial_pin.go
      old: " || !version.HasData()"
      new: ""
- name: base-frees-ahead-of-copy
  rule: A base frees its source's data only behind the cursor of its copy
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/index/partial_pin.go
      old: " || !partial.containsBlock(version.Block)"
      new: ""
- name: base-frees-shared-pin
  rule: A base frees no data that another base needs
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/base_release.go
      old: " && !slices.Contains(pins[firstIndex+1:], layer.sequence)"
      new: ""
- name: base-frees-snapshot
  rule: A base frees no data that its source's snapshot needs
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/base_release.go
      old: "!slices.Contains(holder.computeRetentionPins(), layer.sequence)"
      new: "holder != nil"
- name: base-frees-newest-version
  rule: A base frees the newest version of a block only in a detached tree
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/index/partial_pin.go
      old: "index == 0 && !partial.IsTreeDetached || "
      new: ""
- name: base-frees-block-of-clone-snapshot
  rule: A base keeps an overwritten block that a snapshot of the clone needs
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/base_release.go
      old: "min(index.FindNextPin(r.retentionPins, BaseSequence), r.ranges[0].End)"
      new: "r.ranges[0].End"
- name: fill-keeps-overwritten-base
  rule: A fill without space frees the blocks that its clone has overwritten
  test: TestFillEndsAlthoughSourceAndCloneAreOverwritten
  edits:
    - file: internal/store/base_release.go
      old: "if isFound {"
      new: "if isFound && false {"
- name: catch-up-evicts-mirror
  rule: The versions that a catch-up pins evict no mirror's copy below 90%
  test: TestBriefAbsenceOfAStandbyEvictsNoMirrorCopy
  edits:
    - file: internal/store/freeable_bytes.go
      old: " || len(r.ranges) > 1 && r.ranges[0].End > 0"
      new: ""
- name: store-reads-missing-state
  rule: The store refuses a read of a state that it does not hold
  package: ./internal/store
  test: TestStoreRefusesStateThatItDoesNotHold
  edits:
    - file: internal/store/held_state.go
      old: "if at == 0 ||"
      new: "if at >= 0 ||"
- name: cut-ignores-unloaded-nodes
  rule: A node that is loaded after a cut applies it
  package: ./internal/store
  test: TestCutBelowTheHorizonAndItsReplayReadNoLeaves
  edits:
    - file: internal/store/index/cut.go
      old: "err == nil && n.summary.IsStale"
      new: "false"
- name: collection-without-bitmaps
  rule: Garbage collection waits for the rebuild of the bitmaps
  package: ./internal/store
  test: TestWritesUseTheRestartReserveBeforeCollectionStarts
  edits:
    - file: internal/store/bitmap.go
      old: ", creditBytes: s.limits.restartBytes"
      new: ""
- name: digest-ignores-buffers
  rule: A digest does not use the summary of a subtree with buffered writes
  package: ./internal/store
  test: TestDigestAndScanReadOnlyChangedLeaves
  edits:
    - file: internal/store/visible.go
      old: " && summary.PendingBlockCount == 0"
      new: ""
- name: digest-of-unmigrated-subtree
  rule: A digest does not use the summary of a subtree of format version 1
  package: ./internal/store
  test: TestMigrationSurvivesPowerLossAtEveryOperation
  edits:
    - file: internal/store/visible.go
      old: "!summary.IsStale && "
      new: ""
- name: unreadable-block-relocated
  rule: Garbage collection keeps an unreadable block
  package: ./internal/store
  test: TestCollectionKeepsAnUnreadableBlock
  edits:
    - file: internal/store/relocation_write.go
      old: "{ return read.isUnreadable }"
      new: "{ return false }"
- name: saved-store-space-offered
  rule: A store beside a saved one offers only the free space
  package: ./internal/node
  test: TestReplacementStoreOffersOnlyTheFreeSpace
  edits:
    - file: internal/store/filesystem_space.go
      old: "if maxSegmentCount < limits.segmentCount {"
      new: "if false {"
- name: cut-keeps-receipts
  rule: A cut removes the receipts of the writes that it removes
  test: TestResentWriteThatWasCutTakesEffect
  edits:
    - file: internal/store/replica.go
      old: "CopyRange(0, uint64(r.getEnd()))"
      new: "CopyRange(0, uint64(maxSequence))"
- name: slot-reuse-before-checkpoint
  rule: A slot is reused only once a checkpoint no longer needs it
  package: ./internal/store
  test: TestSlotsFreedAfterTheLastCheckpointAreNotReused
  edits:
    - file: internal/store/slot_reuse.go
      old: "g.LiveBlocks.CloneBitmap()"
      new: "g.LiveBlocks"
- name: slot-reuse-overwrites-table
  rule: The slot table that the last checkpoint names stays intact
  package: ./internal/store
  test: TestSlotReuseSurvivesPowerLoss
  edits:
    - file: internal/store/slot_reuse.go
      old: "if !table.OwnSlots[number] {"
      new: "if true {"
- name: no-reused-slot-fsync
  rule: fdatasync of reused slots before a checkpoint refers to them
  package: ./internal/store
  test: TestSlotReuseSurvivesPowerLoss
  edits:
    - file: internal/store/relocation_install.go
      old: "written.target.NeedsSync = written.table, true"
      new: "written.target.NeedsSync = written.table, false"
- name: pending-victim-is-selected
  rule: A victim whose copies are pending becomes neither a victim nor a target
  package: ./internal/store
  test: TestOverlappedCollectionSurvivesPowerLoss
  edits:
    - file: internal/store/collection.go
      old: "victim.IsCollected = true"
      new: ""
- name: omitted-block-is-discarded
  rule: A block without a copy is freed only if it is still overwritten at the installation
  package: ./internal/store
  test: TestOmittedBlockIsCopiedIfItStaysLive
  edits:
    - file: internal/store/relocation_install.go
      old: "destination != index.DiscardLocation || isOverwritten(found)"
      new: "true"
- name: planned-victim-keeps-exhaustion
  rule: A store whose collection has a victim is not exhausted
  package: ./internal/store
  test: TestPlannedVictimEndsExhaustion
  edits:
    - file: internal/store/collection_queue.go
      old: " || s.space.isCollectionBlocked.Load()"
      new: ""
- name: planned-target-is-unreserved
  rule: A target in the queue of collection becomes no victim, and no second target
  package: ./internal/store
  test: TestQueuedCopiesSurvivePowerLoss
  edits:
    - file: internal/store/slot_reuse.go
      old: "target.IsTarget = true"
      new: ""
- name: read-ignores-slot-reuse
  rule: A read is repeated if its slot may have been reused since the lookup
  package: ./internal/store
  test: TestReadOfReusedSlotIsRepeated
  edits:
    - file: internal/store/slot_reuse.go
      old: "target.ReuseCheckpoint.Store(s.counters.checkpointCount.Load())"
      new: ""
- name: checkpoint-gains-no-space
  rule: A checkpoint for space waits until it releases more than it writes
  package: ./internal/store
  test: TestCollectionProgressesWithManifestOfSegmentSize
  edits:
    - file: internal/store/space.go
      old: "return 4 * sizeBytes"
      new: "return 0 * sizeBytes"
- name: open-target-is-released
  rule: A segment stays allocated while collection writes into its free slots
  package: ./internal/store
  test: TestEmptyTargetStaysAllocatedUntilClosed
  edits:
    - file: internal/store/segment/segment.go
      old: " && !g.IsTarget"
      new: ""
- name: inherited-deficit-is-never-repaid
  rule: A restarted store returns to its usual threshold of throttling
  package: ./internal/store
  test: TestRestartedStoreTakesWritesWhileCollectionCatchesUp
  edits:
    - file: internal/store/inherited_deficit.go
      old: "freedBytes/2"
      new: "freedBytes*0"
- name: hole-shows-recycled-bytes
  rule: A read zeroes the holes in its recycled buffer
  test: TestSeeds
  edits:
    - file: internal/store/read.go
      old: "clear(getBlockData(plan.buffer, index))"
      new: ""
- name: returned-record-is-recycled
  rule: ReadRecords copies cached data
  package: ./internal/store
  test: TestReadRecordsOutliveTheirFold
  edits:
    - file: internal/store/read.go
      old: "slices.Clone(cached.Data)"
      new: "cached.Data"
- name: eviction-ignores-readers
  rule: An evicted record is recycled only if no reader holds the index's lock
  package: ./internal/store
  test: TestEvictionRecyclesABufferOnlyWithoutReaders
  edits:
    - file: internal/store/cached_record.go
      old: " && s.indexMutex.TryLock() {\n\t\ts.indexMutex.Unlock()"
      new: " {"
- name: base-tree-deleted
  rule: The store keeps a deleted tree while a base needs it
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/sweep.go
      old: "if s.applied.layerPins[t] != nil {"
      new: "if false {"
- name: base-unpinned
  rule: A base pins its source's state
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/base_trees.go
      old: "pins = append(pins, s.applied.layerPins[t]...)"
      new: "_ = t"
- name: base-prefix-swept
  rule: A dropped prefix is freed only after its last base
  package: ./internal/store
  test: TestDroppedPrefixIsFreedAfterItsLastBase
  edits:
    - file: internal/store/sweep.go
      old: "\tif r.hasLayerPins {\n"
      new: "\tif false {\n"
- name: base-source-cut
  rule: A cut below a base's state empties the source
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/mutation.go
      old: "s.extendCutBelowBase(r, &m)"
      new: ""
- name: base-tree-not-collected
  rule: Garbage collection looks up the blocks of a detached tree
  package: ./internal/store
  test: TestBasesMatchModel
  edits:
    - file: internal/store/relocation.go
      old: "\t\tvolumes[key] = true\n"
      new: "\t\t_ = key\n"
- name: unbounded-source-states
  rule: The versions of a block that bases retain fit in one page
  package: ./internal/store
  test: TestBasesOfDistinctStatesFitInOnePage
  edits:
    - file: internal/store/base.go
      old: "count >= maxSourceStateCount {"
      new: "count < 0 {"
- name: base-overwrite-is-free
  rule: An overwrite of a block that a base needs is growth
  package: ./internal/store
  test: TestOverwriteOfBaseBlockIsGrowthInItsSource
  edits:
    - file: internal/store/base.go
      old: "r != nil && r.hasLayerPins {"
      new: "r != nil && false {"
- name: store-is-created-with-copy-on-write
  rule: No store is created where overwrites take new space
  package: ./internal/store
  test: TestOnlyExistingStoreOpensWithCopyOnWrite
  edits:
    - file: internal/store/recovery.go
      old: "err != nil && len(numbers) == 0 {"
      new: "err != nil && false {"
- name: changes-omit-zero-runs
  rule: A trim or a write-zeroes is a change
  package: ./internal/store
  test: TestChangesMatchAModelOfSingleBlocks
  edits:
    - file: internal/store/changes.go
      old: "version != nil && version.Sequence"
      new: "version != nil && version.HasData() && version.Sequence"
- name: changes-skip-after-full-result
  rule: A full list of changes covers no further block
  package: ./internal/store
  test: TestChangesContinueAfterAFullResult
  edits:
    - file: internal/store/changes.go
      old: "return changed, version.Block, nil"
      new: "return changed, end, nil"
