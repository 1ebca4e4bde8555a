package replication

import (
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Records hold whole blocks, so a request that covers a block in part needs the block's newest
// content, which may be unacknowledged. That content is read while the request waits, and is kept
// current as earlier writes get their sequences.

type blockAddress struct {
	volume store.VolumeID
	block  uint64
}

// edgeBlock is the content of a block as of the owner's last sequence.
type edgeBlock struct {
	address        blockAddress
	referenceCount int
	// Both are nil until the block is loaded.
	data []byte
	err  error
	// buffer is a reference that keeps data valid.
	buffer *pool.Buffer
}

// setContent retains buffer, which holds data.
func (b *edgeBlock) setContent(data []byte, buffer *pool.Buffer) {
	previous := b.buffer
	b.data, b.err, b.buffer = data, nil, buffer.RetainBuffer()
	previous.ReleaseBuffer()
}

// writeEdge is a block of which a write replaces the bytes [start, end).
type writeEdge struct {
	block      uint64
	dataIndex  int
	start, end int
	content    *edgeBlock
}

// recentRecordCount is how far back the log in memory is searched for an edge block. A database
// that appends to its log in sectors finds the block in one of the last records.
const recentRecordCount = 32

// maxPreparedWriteCount is how many of a group's first waiting writes have their edges loaded. It
// bounds the memory of the edges, and the work of updateEdgeBlocks.
const maxPreparedWriteCount = 64

var zeroBlock = make([]byte, store.BlockSizeBytes)

// prepareRecord fills the record's data and checksums, except for what its edges lack. It runs outside the loop.
func (w *write) prepareRecord() {
	record := &w.record
	endOffset := record.Offset + record.Length
	headBytes, tailBytes := int(record.Offset%store.BlockSizeBytes), int(endOffset%store.BlockSizeBytes)
	if headBytes == 0 && tailBytes == 0 {
		if record.Kind == store.KindWrite {
			w.setData(w.request.Buffer.RetainBuffer())
		}
		return
	}
	blockCount := int(record.CountDataBlocks())
	buffer := pool.AllocateBuffer(blockCount * store.BlockSizeBytes)
	if record.Kind == store.KindWrite {
		copy(buffer.Data[headBytes:], w.request.Data)
		w.request.Buffer.ReleaseBuffer() // The request is charged for one copy.
		w.request.Data, w.request.Buffer = nil, nil
	}
	w.setData(buffer)
	w.edges = w.edgeStorage[:0]
	firstBlock, lastBlock := record.Offset/store.BlockSizeBytes, endOffset/store.BlockSizeBytes
	if firstBlock == lastBlock {
		w.edges = append(w.edges, writeEdge{block: firstBlock, start: headBytes, end: tailBytes})
		return
	}
	if headBytes != 0 {
		w.edges = append(w.edges, writeEdge{block: firstBlock, start: headBytes, end: store.BlockSizeBytes})
	}
	if tailBytes != 0 {
		w.edges = append(w.edges, writeEdge{block: lastBlock, dataIndex: blockCount - 1, end: tailBytes})
	}
}

// setData gives the record the blocks of buffer. It takes over the caller's reference.
func (w *write) setData(buffer *pool.Buffer) {
	buffer.Checksums = store.AppendBlockChecksums(buffer.Checksums, buffer.Data)
	w.record.Data, w.record.Checksums, w.record.Buffer = buffer.Data, buffer.Checksums, buffer
}

// findBlockData returns the content that record gives the block, or nil if it does not touch it.
func findBlockData(record *store.Record, address blockAddress) []byte {
	if record.Volume != address.volume {
		return nil
	}
	var versions [3]store.Version
	for _, version := range record.AppendVersions(versions[:0]) {
		if index := address.block - version.Block; address.block >= version.Block && index < version.BlockCount {
			if version.Data == nil {
				return zeroBlock
			}
			return version.Data[index*store.BlockSizeBytes : (index+1)*store.BlockSizeBytes]
		}
	}
	return nil
}

// loadEdges starts to load the edges of the waiting write at queueIndex, if that is due and not yet done.
func (o *owner) loadEdges(queueIndex int) {
	if queueIndex >= min(o.waitingWrites.count, maxPreparedWriteCount) {
		return
	}
	w := *o.waitingWrites.getItem(queueIndex)
	for index := 0; index < len(w.edges) && w.edges[index].content == nil; index++ {
		address := blockAddress{w.record.Volume, w.edges[index].block}
		content := o.edgeBlocks[address]
		if content == nil {
			content = &edgeBlock{address: address}
			if o.edgeBlocks == nil {
				o.edgeBlocks = map[blockAddress]*edgeBlock{}
			}
			o.edgeBlocks[address] = content
			o.loadEdgeBlock(content)
		}
		content.referenceCount++
		w.edges[index].content = content
	}
}

func (o *owner) loadEdgeBlock(content *edgeBlock) {
	for index := o.log.count - 1; !o.isLoading && index >= max(0, o.log.count-recentRecordCount); index-- {
		record := &o.log.getItem(index).record
		if record.Sequence <= o.fork {
			break // An inherited record can hold a placeholder, which only the store recognizes.
		}
		if data := findBlockData(record, content.address); data != nil {
			content.setContent(data, record.Buffer)
			return
		}
	}
	r := o.group.newBlockRead(content.address, 1, o.group.end)
	r.owner, r.edge = o, content
	r.startRead()
}

// finishEdgeRead takes over the reference to buffer, which is nil after an error.
func (o *owner) finishEdgeRead(content *edgeBlock, buffer *pool.Buffer, err error) {
	switch {
	case content.data != nil: // A later record has replaced the block.
	case err != nil:
		content.err = err
	default:
		content.setContent(buffer.Data, buffer)
	}
	buffer.ReleaseBuffer()
	o.scheduleAdmission()
}

func (w *write) hasEdgesLoaded() bool {
	for _, edge := range w.edges {
		if edge.content.data == nil && edge.content.err == nil {
			return false
		}
	}
	return true
}

// mergeEdges completes the record's partly covered blocks.
func (w *write) mergeEdges(group *wire.GroupRecord) error {
	for _, edge := range w.edges {
		// Zeros follow the volume's end, so a write through it replaces the whole last block, even a corrupt one.
		if edge.start == 0 && edge.block*store.BlockSizeBytes+uint64(edge.end) == group.FindVolumeByID(uint32(w.record.Volume)).GetSizeBytes() {
			continue
		}
		if edge.content.err != nil {
			return edge.content.err
		}
		block := w.record.Data[edge.dataIndex*store.BlockSizeBytes:][:store.BlockSizeBytes]
		copy(block[:edge.start], edge.content.data)
		copy(block[edge.end:], edge.content.data[edge.end:])
		w.record.Checksums[edge.dataIndex] = store.ComputeChecksum(block)
	}
	return nil
}

// updateEdgeBlocks applies a new record to the edge blocks, visiting whichever of the two is smaller.
func (o *owner) updateEdgeBlocks(record *store.Record) {
	update := func(content *edgeBlock) {
		if data := findBlockData(record, content.address); data != nil {
			content.setContent(data, record.Buffer)
		}
	}
	firstBlock, lastBlock := record.Offset/store.BlockSizeBytes, (record.Offset+record.Length)/store.BlockSizeBytes
	if uint64(len(o.edgeBlocks)) <= lastBlock-firstBlock {
		for _, content := range o.edgeBlocks {
			update(content)
		}
		return
	}
	for block := firstBlock; block <= lastBlock; block++ {
		if content := o.edgeBlocks[blockAddress{record.Volume, block}]; content != nil {
			update(content)
		}
	}
}

func (o *owner) releaseEdges(w *write) {
	for _, edge := range w.edges {
		if edge.content == nil {
			continue
		}
		if edge.content.referenceCount--; edge.content.referenceCount == 0 {
			delete(o.edgeBlocks, edge.content.address)
			edge.content.setContent(nil, nil)
		}
	}
	w.edges = nil
}
