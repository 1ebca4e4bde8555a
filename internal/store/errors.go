package store

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt reports that repeated reads of the index or the metadata returned the same bytes, and
	// that these fail their checksum. It always comes in a *ReadError.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrUnreadable reports that repeated reads failed or disagreed. The data may be intact.
	ErrUnreadable = errors.New("disk is unreadable")
	// ErrInconsistent reports that data with valid checksums violates an invariant or names a missing
	// file. The cause is a bug or a change to the directory, and not the disk.
	ErrInconsistent = errors.New("store is inconsistent")
	// ErrFailed reports that a write, a sync or an index update failed. The store refuses all
	// blocking calls until it is opened again.
	ErrFailed = errors.New("store has failed")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
	// ErrNotRetained reports that the store does not hold the requested record or version.
	ErrNotRetained = errors.New("not retained")
	// ErrUnsupportedFormat reports a directory that another version of the program wrote.
	ErrUnsupportedFormat = errors.New("unsupported store format")
	// ErrNoSpace accompanies ErrFailed if a caller ignored SpaceFull until the capacity was exhausted.
	ErrNoSpace = errors.New("store capacity is exhausted")
)

// CorruptionError reports one block that is unreadable or does not match its checksum in repeated reads.
// It does not wrap ErrCorrupt: the store stays usable, and RepairBlock replaces the block.
type CorruptionError struct {
	Group    GroupID
	Volume   VolumeID
	Block    uint64
	Sequence Sequence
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
