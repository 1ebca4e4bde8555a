package store

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// maxStartedBlockCount bounds the work that StartRead does on its caller's thread.
	maxStartedBlockCount = 64
	// maxStartedLookupCount permits one lookup for each level of a tree that is not in memory.
	maxStartedLookupCount = 8
)

// errReadWouldBlock leaves a read to ReadBlocks.
var errReadWouldBlock = errors.New("the read needs a lock or an unapplied mutation")

// startedRead is one call of StartRead.
type startedRead struct {
	group       GroupID
	window      blockWindow
	at          Sequence
	done        func(data []byte)
	buffer      []byte
	reader      *index.Reader
	lookupCount int
}

// StartRead is ReadBlocks for an event loop: it never blocks. It calls done once, on any goroutine or
// before it returns. data is nil if the read is large, needs a lock or a descriptor, or meets any
// error; ReadBlocks then gives the result.
func (s *Store) StartRead(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence, done func(data []byte)) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil || blockCount > maxStartedBlockCount {
		done(nil)
		return
	}
	s.continueRead(&startedRead{
		group: group, window: blockWindow{volume: volume, blocks: blocks}, at: at, done: done,
		buffer: vfs.AllocateBuffer(int(blockCount) * BlockSizeBytes), reader: s.index.NewReader(),
	})
}

// continueRead looks up the blocks, and starts to read either them or the missing index pages.
func (s *Store) continueRead(r *startedRead) {
	plan := readPlan{buffer: r.buffer}
	r.lookupCount++
	switch err := s.planStartedRead(r, &plan); {
	case errors.Is(err, index.ErrPagesMissing) && r.lookupCount < maxStartedLookupCount:
		s.startPageReads(r)
	case err != nil || len(plan.cachedPlaceholders) > 0:
		r.done(nil)
	case len(plan.reads) == 0:
		r.done(plan.buffer)
	default:
		s.startBlockReads(&plan, r.done)
	}
}

func (s *Store) planStartedRead(r *startedRead, plan *readPlan) error {
	if !s.indexMutex.TryRLock() {
		return errReadWouldBlock
	}
	defer s.indexMutex.RUnlock()
	view, requiredPosition := s.captureView(r.group, viewRequirement{usesIndex: true}, true)
	if s.getFailure() != nil || requiredPosition > Position(s.appliedPosition.Load()) {
		return errReadWouldBlock
	}
	view.reader = r.reader
	if err := s.planBlocks(&view, r.window, r.at, plan); err != nil {
		return err
	}
	return s.resolveSegments(plan.reads)
}

func (s *Store) startPageReads(r *startedRead) {
	references := r.reader.ListMissingPages()
	requests, requestIndexes, err := s.planPageReads(references, nil)
	isClosed := func(request vfs.Request) bool { return !request.Source.(*segment.File).KeepOpen() }
	if err != nil || slices.ContainsFunc(requests, isClosed) {
		r.done(nil)
		return
	}
	s.options.Filesystem.StartReads(requests, func() {
		for pageIndex, requestIndex := range requestIndexes {
			page, isValid := extractPage(&requests[requestIndex], references[pageIndex])
			if !isValid {
				r.done(nil)
				return
			}
			r.reader.AddPage(references[pageIndex], page)
		}
		s.continueRead(r)
	})
}

func (s *Store) startBlockReads(plan *readPlan, done func(data []byte)) {
	reads, buffer := plan.reads, plan.buffer
	sortReads(reads)
	requests := make([]vfs.Request, 0, 1)
	for start, end := 0, 1; start < len(reads); end++ {
		first := &reads[start]
		if end < len(reads) && reads[end].Location == first.Location+segment.Location((end-start)*BlockSizeBytes) && reads[end].bufferIndex == first.bufferIndex+end-start {
			continue
		}
		if !first.segment.KeepOpen() {
			done(nil)
			return
		}
		requests = append(requests, vfs.Request{
			Source: first.segment.File, Offset: int64(first.Location.GetOffset()),
			Buffer: buffer[first.bufferIndex*BlockSizeBytes:][:(end-start)*BlockSizeBytes],
		})
		start = end
	}
	s.options.Filesystem.StartReads(requests, func() {
		isValid := !slices.ContainsFunc(requests, func(request vfs.Request) bool { return request.Err != nil })
		for index := range reads {
			read := &reads[index]
			isValid = isValid && !read.isStale() && ComputeChecksum(getBlockData(buffer, read.bufferIndex)) == read.Checksum
		}
		if isValid {
			done(buffer)
		} else {
			done(nil)
		}
	})
}
