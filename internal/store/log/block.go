package log

import "github.com/epochvol/epochvol/internal/store/segment"

type (
	// GroupID identifies a group, and so the one replica of it that a store holds.
	GroupID uint64
	// VolumeID identifies a volume within its group. An ID is never reused.
	VolumeID uint32
	// Sequence is an index in one group's write order; the first write is 1.
	Sequence uint64
)

// BlockReference is the address and the checksum of one stored block.
type BlockReference struct {
	Location segment.Location
	Checksum uint32
}

// BlockIdentity names one version of one block.
type BlockIdentity struct {
	Group    GroupID
	Volume   VolumeID
	Block    uint64
	Sequence Sequence
}

// StoredBlock is a block and where it was written.
type StoredBlock struct {
	BlockIdentity
	Location segment.Location
}

// BlockRun is consecutive blocks of one version to write. Writing sets the location of each reference.
type BlockRun struct {
	BlockIdentity
	Data       []byte
	References []BlockReference
}
