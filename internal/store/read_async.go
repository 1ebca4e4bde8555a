package store

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// MaxStartedBlockCount bounds the work that StartRead does in one step of the reactor.
	MaxStartedBlockCount = 64
	// maxStartedLookupCount permits one lookup for each level of a tree that is not in memory.
	maxStartedLookupCount = 8
)

// errReadWouldBlock leaves a read to ReadBlocks.
var errReadWouldBlock = errors.New("the read needs an unapplied mutation")

// startedRead is one call of StartRead.
type startedRead struct {
	pool.Counter
	store       *Store
	group       GroupID
	window      blockWindow
	at          Sequence
	done        func(*pool.Buffer)
	buffer      *pool.Buffer
	reader      *index.Reader
	lookupCount int

	reads    []blockRead
	requests []vfs.Request
	// onStart and onBlocksRead are beginLookup and verifyBlocks, bound once for all uses of the object.
	onStart, onBlocksRead func()
}

var startedReads = pool.Pool[startedRead, *startedRead]{MaxIdleCount: 512}

// ResetObject implements pool.Object.
func (r *startedRead) ResetObject() {
	r.buffer.ReleaseBuffer()
	r.reader.ReleaseReader()
	*r = startedRead{
		window:       blockWindow{sources: pool.ResetSlice(r.window.sources, 2*MaxStartedBlockCount)},
		reads:        pool.ResetSlice(r.reads, 2*MaxStartedBlockCount),
		requests:     pool.ResetSlice(r.requests, 2*MaxStartedBlockCount),
		onStart:      r.onStart,
		onBlocksRead: r.onBlocksRead,
	}
}

// StartRead is ReadBuffer for an event loop: it never blocks, and leaves even the lookup to the
// filesystem's threads. It calls done once, on any goroutine or before it returns.
// The result is nil if the read is large, needs a descriptor or an unapplied
// mutation, or meets any error; ReadBuffer then gives the result.
func (s *Store) StartRead(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence, done func(*pool.Buffer)) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil || blockCount > MaxStartedBlockCount {
		done(nil)
		return
	}
	r := startedReads.AllocateObject()
	if r.onBlocksRead == nil {
		r.onStart, r.onBlocksRead = r.beginLookup, r.verifyBlocks
	}
	r.store, r.group, r.at, r.done = s, group, at, done
	r.window.volume, r.window.blocks = volume, blocks
	s.options.Filesystem.PostReadCallback(r.onStart)
}

func (r *startedRead) beginLookup() {
	blockCount := r.window.blocks.End - r.window.blocks.Start
	r.buffer = pool.AllocateDirtyBuffer(int(blockCount) * BlockSizeBytes)
	r.reader = r.store.index.NewReader()
	r.continueRead()
}

// finishRead requires that no disk request is in flight. It recycles r.
func (r *startedRead) finishRead(isValid bool) {
	var result *pool.Buffer
	if isValid {
		result = r.buffer.RetainBuffer()
	}
	done := r.done
	startedReads.ReleaseObject(r)
	done(result)
}

// continueRead looks up the blocks, and starts to read either them or the missing index pages.
func (r *startedRead) continueRead() {
	if !r.store.indexMutex.lockOrQueueRead(r) {
		return
	}
	plan := readPlan{buffer: r.buffer.Data, reads: r.reads[:0]}
	r.lookupCount++
	err := r.planRead(&plan)
	r.store.indexMutex.RUnlock()
	r.reads = plan.reads
	switch {
	case errors.Is(err, index.ErrPagesMissing) && r.lookupCount < maxStartedLookupCount:
		r.startPageReads()
	case err != nil || len(plan.cachedPlaceholders) > 0:
		r.finishRead(false)
	case len(plan.reads) == 0:
		r.finishRead(true)
	default:
		r.startBlockReads()
	}
}

func (r *startedRead) planRead(plan *readPlan) error {
	s := r.store
	view, requiredPosition := s.captureView(r.group, requireState(r.at), true)
	if view.stateError != nil {
		return view.stateError
	}
	if s.getFailure() != nil || requiredPosition > Position(s.appliedPosition.Load()) {
		return errReadWouldBlock
	}
	view.reader = r.reader
	if err := s.planBlocks(&view, &r.window, r.at, plan); err != nil {
		return err
	}
	return s.resolveSegments(plan.reads)
}

func (r *startedRead) startPageReads() {
	references := r.reader.ListMissingPages()
	scratch := allocatePageBuffer(references)
	requests, requestIndexes, err := r.store.planPageReads(references, scratch.Data)
	isClosed := func(request vfs.Request) bool { return !request.Source.(*segment.File).KeepOpen() }
	if err != nil || slices.ContainsFunc(requests, isClosed) {
		r.finishRead(false)
		return
	}
	r.store.options.Filesystem.StartReads(requests, func() {
		for pageIndex, requestIndex := range requestIndexes {
			page, isValid := extractPage(&requests[requestIndex], references[pageIndex])
			if !isValid {
				r.finishRead(false)
				return
			}
			r.reader.AddPage(references[pageIndex], page)
		}
		scratch.ReleaseBuffer()
		r.continueRead()
	})
}

func (r *startedRead) startBlockReads() {
	reads := r.reads
	sortReads(reads)
	for start, end := 0, 1; start < len(reads); end++ {
		first := &reads[start]
		if end < len(reads) && reads[end].Location == first.Location+segment.Location((end-start)*BlockSizeBytes) && reads[end].bufferIndex == first.bufferIndex+end-start {
			continue
		}
		if !first.segment.KeepOpen() {
			r.finishRead(false)
			return
		}
		r.requests = append(r.requests, vfs.Request{
			Source: first.segment.File, Offset: int64(first.Location.GetOffset()),
			Buffer: r.buffer.Data[first.bufferIndex*BlockSizeBytes:][:(end-start)*BlockSizeBytes],
		})
		start = end
	}
	r.store.options.Filesystem.StartReads(r.requests, r.onBlocksRead)
}

func (r *startedRead) verifyBlocks() {
	isValid := !slices.ContainsFunc(r.requests, func(request vfs.Request) bool { return request.Err != nil })
	for index := range r.reads {
		read := &r.reads[index]
		isValid = isValid && !read.segment.IsReleased.Load() &&
			codec.ComputeUncachedChecksum(getBlockData(r.buffer.Data, read.bufferIndex)) == read.Checksum
	}
	r.finishRead(isValid)
}
