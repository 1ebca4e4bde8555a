package store

import (
	"errors"
	"fmt"
)

var (
	// ErrFailed reports that a write, a sync or an index update failed. The store refuses all
	// blocking calls until it is opened again.
	ErrFailed = errors.New("store has failed")
	// ErrNotRetained reports that the store does not hold the requested record or version.
	ErrNotRetained = errors.New("not retained")
	// ErrUnsupportedFormat reports a directory that another version of the program wrote.
	ErrUnsupportedFormat = errors.New("unsupported store format")
)

// CorruptionError reports one block that is unreadable or does not match its checksum in repeated reads.
// It does not wrap ErrCorrupt: the store stays usable, and RepairBlock replaces the block.
type CorruptionError struct {
	Group    GroupID
	Volume   VolumeID
	Block    uint64
	Sequence Sequence
	// Checksum is that of the good data. An archive can hold another write with the same sequence.
	Checksum uint32
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("block is unreadable or fails its checksum: group=%d volume=%d block=%d sequence=%d", e.Group, e.Volume, e.Block, e.Sequence)
}

// corruptionList is the error of a read that met at least one corrupt block, and nothing worse.
type corruptionList []*CorruptionError

func (l corruptionList) Error() string { return fmt.Sprintf("%v (corruptBlockCount=%d)", l[0], len(l)) }

func (l corruptionList) Unwrap() error { return l[0] }

// ListCorruptions returns every corrupt block that the error of a read reports.
func ListCorruptions(err error) []*CorruptionError {
	list, _ := errors.AsType[corruptionList](err)
	return list
}
