package transfer

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// secondCopyPriorityTime is how long a chunk for a group's second copy in the node's region
	// keeps the first copies of other regions at one chunk in each yieldInterval.
	secondCopyPriorityTime = 200 * time.Millisecond
	yieldInterval          = 100 * time.Millisecond
)

// servedChunk is the last chunk of a replica that one peer has requested.
type servedChunk struct {
	index  uint32
	isDone bool
	done   eventloop.Signal
	// next is nil if the chunk has failed, or is the last of its scan.
	next *store.Cursor
}

// serveChunk answers a scan with a ChunkIndex. The requests of one peer must arrive in order.
func (g *Group) serveChunk(
	task *eventloop.Task, reader *Source, span store.Range, cursor store.Cursor, maxBytes int,
	request *wire.SourceRequest, result *Result,
) error {
	if g.servedChunks == nil {
		g.servedChunks = map[*Source]*servedChunk{}
	}
	previous, chunk := g.servedChunks[reader], &servedChunk{index: request.GetChunkIndex()}
	g.servedChunks[reader] = chunk
	defer func() {
		chunk.isDone = true
		chunk.done.NotifyWaiters()
	}()
	if chunk.index > 0 {
		isChained := previous != nil && previous.index+1 == chunk.index
		for isChained && !previous.isDone {
			task.WaitUntil(&previous.done, SourceTimeout, func() bool { return previous.isDone })
		}
		if !isChained || previous.next == nil {
			return fmt.Errorf("chunk_index=%d continues no scan", chunk.index)
		}
		cursor = *previous.next
	}
	if !g.replica.GetState().IsOwner && g.replica.GetMetadata().UndoneDeletions != nil {
		return errors.New("the replica may lack the data of a restored volume or snapshot")
	}
	if g.yieldToSecondCopies(task, reader, span) {
		maxBytes = min(maxBytes, minSourceBytes)
	}
	if err := g.scanVersions(task, reader, span, cursor, maxBytes, request, result); err != nil {
		return err
	}
	result.ChunkStart = &wire.ScanCursor{Volume: uint32(cursor.Volume), Block: cursor.Block}
	if !result.IsDone {
		chunk.next = &store.Cursor{Volume: store.VolumeID(result.CursorVolume), Block: result.CursorBlock}
	}
	return nil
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
