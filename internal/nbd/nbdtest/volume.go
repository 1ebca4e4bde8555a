package nbdtest

import (
	"maps"
	"slices"
	"sync"

	"github.com/epochvol/epochvol/internal/nbd"
)

const blockBytes = 4096

// Volume is a sparse disk in memory. Each write, trim and write-zeroes takes the next sequence.
// Its methods are safe for concurrent use.
type Volume struct {
	mutex       sync.Mutex
	info        nbd.ExportInfo
	blocks      map[uint64]*[blockBytes]byte
	epoch       uint64
	sequence    uint64
	interceptor func(*nbd.Request)
}

// NewVolume returns an empty volume in epoch 1.
func NewVolume(sizeBytes uint64) *Volume {
	return &Volume{info: nbd.ExportInfo{SizeBytes: sizeBytes}, blocks: map[uint64]*[blockBytes]byte{}, epoch: 1}
}

// CloneVolume returns a copy of the present content and sequence, in the next epoch.
func (v *Volume) CloneVolume() *Volume {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	clone := &Volume{info: v.info, blocks: maps.Clone(v.blocks), epoch: v.epoch + 1, sequence: v.sequence}
	for index, block := range clone.blocks {
		clone.blocks[index] = new(*block)
	}
	return clone
}

// GetInfo returns what new connections are told.
func (v *Volume) GetInfo() nbd.ExportInfo {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.info
}

// SetInfo changes what new connections are told.
func (v *Volume) SetInfo(info nbd.ExportInfo) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.info = info
}

// GetPosition returns the epoch and the last sequence.
func (v *Volume) GetPosition() (epoch, sequence uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.epoch, v.sequence
}

// SetInterceptor passes each new request to interceptor, which must eventually complete it or
// pass it to ExecuteRequest. nil restores immediate execution.
func (v *Volume) SetInterceptor(interceptor func(*nbd.Request)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.interceptor = interceptor
}

func (v *Volume) submitRequest(request *nbd.Request) {
	v.mutex.Lock()
	interceptor := v.interceptor
	v.mutex.Unlock()
	if interceptor != nil {
		interceptor(request)
	} else {
		v.ExecuteRequest(request)
	}
}

// ExecuteRequest applies request and completes it.
func (v *Volume) ExecuteRequest(request *nbd.Request) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch request.Command {
	case nbd.CommandRead:
		request.Data = v.copyContent(request.Offset, uint64(request.Length))
	case nbd.CommandWrite:
		visitBlocks(request.Offset, uint64(request.Length), func(index, start, end, position uint64) {
			if v.blocks[index] == nil {
				v.blocks[index] = new([blockBytes]byte)
			}
			copy(v.blocks[index][start:end], request.Data[position:])
		})
	case nbd.CommandTrim, nbd.CommandWriteZeroes:
		visitBlocks(request.Offset, uint64(request.Length), func(index, start, end, _ uint64) {
			if end-start == blockBytes {
				delete(v.blocks, index)
			} else if block := v.blocks[index]; block != nil {
				clear(block[start:end])
			}
		})
	case nbd.CommandBlockStatus:
		request.Extents = v.listExtents(request.Offset, uint64(request.Length))
	}
	if request.Command.IsModification() {
		v.sequence++
		request.Epoch, request.Sequence = v.epoch, v.sequence
	}
	// Completing under the mutex keeps the replies in sequence order.
	request.CompleteRequest(nil)
}

// GetContent returns a copy of length bytes at offset.
func (v *Volume) GetContent(offset, length uint64) []byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.copyContent(offset, length)
}

func (v *Volume) copyContent(offset, length uint64) []byte {
	data := make([]byte, length)
	visitBlocks(offset, length, func(index, start, end, position uint64) {
		if block := v.blocks[index]; block != nil {
			copy(data[position:], block[start:end])
		}
	})
	return data
}

func (v *Volume) listExtents(offset, length uint64) []nbd.Extent {
	var extents []nbd.Extent
	end := offset + length
	for _, index := range slices.Sorted(maps.Keys(v.blocks)) {
		blockStart, blockEnd := max(index*blockBytes, offset), min((index+1)*blockBytes, end)
		if blockStart < blockEnd {
			extents = append(extents, nbd.Extent{LengthBytes: blockStart - offset, IsZero: true}, nbd.Extent{LengthBytes: blockEnd - blockStart})
			offset = blockEnd
		}
	}
	return append(extents, nbd.Extent{LengthBytes: end - offset, IsZero: true})
}

// visitBlocks calls visit for each block of a range, with the covered bytes of the block and their position in the range.
func visitBlocks(offset, length uint64, visit func(index, start, end, position uint64)) {
	for position := uint64(0); position < length; {
		start := (offset + position) % blockBytes
		end := min(blockBytes, start+length-position)
		visit((offset+position)/blockBytes, start, end, position)
		position += end - start
	}
}

// HoldRequests leaves each new request pending, and sends it to the returned channel, which holds 4,096.
func (v *Volume) HoldRequests() <-chan *nbd.Request {
	requests := make(chan *nbd.Request, 4096)
	v.SetInterceptor(func(request *nbd.Request) { requests <- request })
	return requests
}
