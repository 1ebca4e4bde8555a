package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A backfill's chunks are read one after another. On a node without clients they overlap, while
	// it reads fewer than maxOverlappedReadCount.
	maxOverlappedReadCount = 4
	// sharedChunkBytes bounds a chunk on a node with clients, whose commits wait behind its reads.
	sharedChunkBytes = 128 << 10
	// secondCopyPriorityTime is how long a chunk for a group's second copy in the node's region
	// keeps the first copies of other regions at one chunk in each yieldInterval.
	secondCopyPriorityTime = 200 * time.Millisecond
	yieldInterval          = 100 * time.Millisecond
)

// servedChunk is the last chunk of a replica that one peer has requested.
type servedChunk struct {
	index   uint32
	isDone  bool
	changed eventloop.Signal
	// next is known before the data is read. It stays nil for the last chunk of a scan. The chunk
	// can still end elsewhere, which the reader detects from the ChunkStart of the next one.
	next *store.Cursor
}

// awaitNextCursor returns once the chunk after c may be read. It returns nil if there is none.
func (c *servedChunk) awaitNextCursor(task *eventloop.Task, m *Manager) *store.Cursor {
	isPlanned := func() bool { return c.isDone || c.next != nil }
	for !isPlanned() {
		task.WaitUntil(&c.changed, SourceTimeout, isPlanned)
	}
	mayRead := func() bool { return c.isDone || m.backfill.readCount < maxOverlappedReadCount && !m.node.HasClients() }
	for !mayRead() {
		task.WaitUntil(&m.backfill.readDone, SourceTimeout, mayRead)
	}
	return c.next
}

// serveChunk answers a scan with a ChunkIndex. The requests of one peer must arrive in order.
func (g *Group) serveChunk(task *eventloop.Task, scan servedScan, result *Result) error {
	m := g.manager
	if g.servedChunks == nil {
		g.servedChunks = map[*Source]*servedChunk{}
	}
	previous, chunk := g.servedChunks[scan.reader], &servedChunk{index: scan.request.GetChunkIndex()}
	g.servedChunks[scan.reader] = chunk
	defer func() {
		chunk.isDone = true
		chunk.changed.NotifyWaiters()
		m.backfill.readDone.NotifyWaiters()
	}()
	if chunk.index > 0 {
		if previous == nil || previous.index+1 != chunk.index || previous.awaitNextCursor(task, m) == nil {
			return fmt.Errorf("chunk_index=%d continues no scan", chunk.index)
		}
		scan.cursor = *previous.next
	}
	if !g.replica.GetState().IsOwner && g.replica.GetMetadata().UndoneDeletions != nil {
		return errors.New("the replica may lack the data of a restored volume or snapshot")
	}
	if g.yieldToSecondCopies(task, scan.reader, scan.span) {
		scan.maxBytes = min(scan.maxBytes, minSourceBytes)
	} else if m.node.HasClients() {
		scan.maxBytes = min(scan.maxBytes, sharedChunkBytes)
	}
	scan.onPlanned = func(next store.Cursor) {
		m.options.Scheduler.PostCallback(func() {
			chunk.next = cmp.Or(chunk.next, &next)
			chunk.changed.NotifyWaiters()
		})
	}
	m.backfill.readCount++
	err := g.scanVersions(task, scan, result)
	m.backfill.readCount--
	result.ChunkStart = &wire.ScanCursor{Volume: uint32(scan.cursor.Volume), Block: scan.cursor.Block}
	if err == nil && !result.IsDone {
		chunk.next = &store.Cursor{Volume: store.VolumeID(result.CursorVolume), Block: result.CursorBlock}
	}
	return err
}

// yieldToSecondCopies gives the node's disk to the mirrors of groups that have a single copy, as
// after a failover. They finish sooner than copies across the WAN. It reports whether it has waited.
func (g *Group) yieldToSecondCopies(task *eventloop.Task, reader *Source, span store.Range) bool {
	m := g.manager
	switch {
	case span.Start > 0:
	case !reader.peer.IsRemote() && g.replica.IsOnlyCopy():
		m.backfill.secondCopyDeadline = m.getTime() + secondCopyPriorityTime
	case reader.peer.IsRemote() && m.getTime() < m.backfill.secondCopyDeadline && !g.isAwaitedByFlushes():
		task.SleepFor(yieldInterval)
		return true
	}
	return false
}
