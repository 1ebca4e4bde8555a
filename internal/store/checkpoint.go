package store

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const manifestChunkBytes = 32 << 10

// writeCheckpoint makes the applied state durable, then releases the segments that it does not need.
// It runs between commits of the log, and delays neither CommitMutations nor readers.
func (s *Store) writeCheckpoint() error {
	if err := s.index.WriteDirtyNodes(); err != nil {
		return fmt.Errorf("write index pages: %w", err)
	}
	if err := s.writeManifest(); err != nil {
		return fmt.Errorf("write manifest: %w", err)
	}
	if err := s.syncSegments(); err != nil {
		return err
	}
	if err := s.getFailure(); err != nil {
		return err
	}
	if err := s.writeSuperblock(); err != nil {
		return fmt.Errorf("write superblock: %w", err)
	}
	s.applied.uncheckpointedBytes, s.applied.payloadBytes, s.applied.surchargeBytes = 0, 0, 0
	s.counters.checkpointCount.Add(1)
	s.selectReuseTargets()
	var emptySegments []*segment.Segment // Readers do not wait for the search.
	for candidate := range s.pool.IterateSegments {
		if candidate.IsEmpty() {
			emptySegments = append(emptySegments, candidate)
		}
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for _, candidate := range emptySegments {
		s.deleteBitmap(candidate)
		s.pool.ReleaseSegment(candidate)
		s.applied.sealedCount--
		s.applied.emptyCount--
	}
	s.pool.LowerFileLimit(s.limits.segmentCount, s.getLowFreeCount())
	return nil
}

func (s *Store) writeDueCheckpoint() error {
	if !s.isCheckpointDue(false) {
		return nil
	}
	return s.writeCheckpoint()
}

// syncSegments makes the relocated blocks and the pages durable.
func (s *Store) syncSegments() error {
	var files []*segment.File
	for written := range s.pool.IterateSegments {
		if written.NeedsSync {
			files, written.NeedsSync = append(files, written.File), false
		}
	}
	return s.pool.SyncFiles(files)
}

// writeManifest writes the manifest as a chain of pages. A body is the reference to the previous page,
// and then a chunk. The live bytes that it lists omit those pages.
func (s *Store) writeManifest() error {
	applied := &s.applied
	for _, page := range applied.manifestPages {
		s.addLiveBytes(page.Location, -int64(page.Length))
	}
	applied.manifestPages = applied.manifestPages[:0]
	var lastPage index.PageReference
	for chunk := range slices.Chunk(s.captureManifest().encodeManifest(), manifestChunkBytes) {
		var err error
		applied.pages.body = append(index.AppendPageReference(applied.pages.body[:0], lastPage), chunk...)
		if lastPage, err = s.writePage(index.Page{Kind: index.KindManifest, Body: applied.pages.body}); err != nil {
			return err
		}
		applied.manifestPages = append(applied.manifestPages, lastPage)
	}
	applied.superblock.manifest = lastPage
	return s.flushPages()
}

func (s *Store) captureManifest() *manifest {
	applied := &s.applied
	m := &manifest{
		position: Position(s.appliedPosition.Load()), frameNumber: applied.logEnd.FrameNumber, commitNumber: applied.logEnd.CommitNumber,
		lastSealNumber: applied.lastSealNumber, replicas: s.listAppliedReplicas(), deletedTrees: s.index.ListDeletedTrees(),
	}
	for _, holder := range s.listDetachedHolders() {
		m.detachedTrees = append(m.detachedTrees, holder.trees[0])
	}
	for listed := range s.pool.IterateSegments {
		role := roleFrames
		switch {
		case listed == applied.logEnd.Segment:
			role = roleOpenLog
		case listed == applied.coldSegment:
			role = roleOpenCold
		case listed.LiveBytes == 0: // It is about to be released, or the applied state has not reached it.
			continue
		case listed.HoldsPages:
			role = rolePages
		case listed.IsCold:
			role = roleCold
		}
		m.segments = append(m.segments, manifestSegment{uint64(listed.Number), role, listed.LengthBytes, listed.LiveBytes, listed.SealNumber, listed.Summary, listed.Table})
	}
	return m
}

// readManifestPages returns the chain of pages that ends at lastPage, and the manifest in them.
func (s *Store) readManifestPages(lastPage index.PageReference) (pages []index.PageReference, data []byte, err error) {
	var chunks [][]byte
	maxPageCount := uint64(s.pool.GetFileCount()) * s.options.SegmentBytes / manifestChunkBytes
	for page := lastPage; page.Location != 0; {
		if _, err := s.pool.ClaimSegment(uint64(page.Location.GetSegmentNumber()), true); err != nil {
			return nil, nil, err
		}
		pages = append(pages, page)
		err := s.readPages([]index.PageReference{page}, func(_ int, chunk index.Page) error {
			body := chunk.Body
			if chunk.Kind != index.KindManifest || len(body) < index.PageReferenceBytes || uint64(len(pages)) > maxPageCount {
				return fmt.Errorf("%w: page at location=%#x is not a manifest chunk", ErrInconsistent, page.Location)
			}
			page, chunks = index.DecodePageReference(body), append(chunks, slices.Clone(body[index.PageReferenceBytes:]))
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	slices.Reverse(pages)
	slices.Reverse(chunks)
	return pages, slices.Concat(chunks...), nil
}

// loadCheckpoint restores the applied state.
func (s *Store) loadCheckpoint() error {
	applied := &s.applied
	pages, data, err := s.readManifestPages(applied.superblock.manifest)
	if err != nil {
		return err
	}
	m, err := decodeManifest(data)
	if err != nil {
		return err
	}
	s.appliedPosition.Store(uint64(m.position))
	applied.logEnd.FrameNumber, applied.logEnd.CommitNumber = m.frameNumber, m.commitNumber
	applied.lastSealNumber, applied.manifestPages = m.lastSealNumber, pages
	for _, listed := range m.segments {
		if err := s.restoreSegment(listed); err != nil {
			return err
		}
	}
	for _, page := range pages {
		s.addLiveBytes(page.Location, int64(page.Length))
		applied.pages.segment = s.pool.GetSegment(page.Location.GetSegmentNumber())
		applied.pages.segment.LengthBytes = codec.RoundUp(page.Location.GetOffset()+uint64(page.Length), BlockSizeBytes)
	}
	for restored := range s.pool.IterateSegments {
		if restored.HoldsPages && restored.SealNumber == 0 && restored != applied.pages.segment {
			s.sealSegment(restored) // The manifest itself filled it.
		}
	}
	return s.restoreReplicas(m)
}

// restoreReplicas reads no index page, except for the zeroed runs of format version 1.
func (s *Store) restoreReplicas(m *manifest) error {
	for _, t := range m.deletedTrees {
		s.index.AddTree(t, nil)
	}
	s.restoreBaseTrees(m)
	for _, r := range m.replicas {
		s.applied.replicas[r.group], r.retentionPins = r, s.computeAppliedPins(r)
		for _, t := range r.trees {
			s.index.AddTree(t, r)
			for _, run := range m.legacyZeroRuns[t] {
				if err := s.index.LoadRoots(t); err != nil {
					return err
				}
				s.index.InsertZeroRun(t, run)
			}
		}
	}
	s.startBitmapRebuild()
	return nil
}

func (s *Store) restoreSegment(listed manifestSegment) error {
	if listed.lengthBytes > s.options.SegmentBytes || listed.lengthBytes%BlockSizeBytes != 0 ||
		uint64(listed.summary.Length) > s.options.SegmentBytes-s.limits.frameAreaBytes {
		return fmt.Errorf("%w: segment %d has lengthBytes=%d summaryBytes=%d", ErrInconsistent, listed.number, listed.lengthBytes, listed.summary.Length)
	}
	restored, err := s.pool.ClaimSegment(listed.number, listed.role == rolePages)
	if err != nil {
		return err
	}
	restored.LengthBytes, restored.Summary = listed.lengthBytes, listed.summary
	restored.IsCold, restored.Table = listed.role == roleCold || listed.role == roleOpenCold, listed.table
	s.addLiveBytes(segment.MakeLocation(restored.Number, 0), int64(listed.liveBytes))
	switch {
	case listed.role == roleOpenLog:
		s.applied.logEnd.Segment, s.applied.logEnd.Offset = restored, listed.lengthBytes
	case listed.role == roleOpenCold:
		s.applied.coldSegment = restored
		s.copying.writer.Cursor = log.Cursor{Segment: restored, Offset: listed.lengthBytes}
	case listed.sealNumber != 0:
		s.setSealNumber(restored, listed.sealNumber)
	}
	return nil
}
