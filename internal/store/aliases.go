package store

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// BlockSizeBytes is the unit of storage, of checksums and of the index.
const BlockSizeBytes = codec.BlockSizeBytes

type (
	// GroupID identifies a group, and so the one replica of it that a store holds.
	GroupID = log.GroupID
	// VolumeID identifies a volume within its group.
	VolumeID = log.VolumeID
	// Sequence is an index in one group's write order.
	Sequence = log.Sequence
	// ReadError reports a part of the index, the log or the metadata that gave no valid data.
	ReadError = segment.ReadError
)

// The errors that the store passes on. The packages that define them describe them.
var (
	ErrInconsistent = codec.ErrInconsistent
	ErrCorrupt      = segment.ErrCorrupt
	ErrUnreadable   = segment.ErrUnreadable
	ErrClosed       = segment.ErrClosed
	ErrNoSpace      = segment.ErrNoSpace
)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return codec.ComputeChecksum(data) }
