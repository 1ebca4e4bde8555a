package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The file has one block: checksum(4), then the integers scrubFormatVersion, the fields of
// ScrubProgress, and the group, volume and block of the cursor. It is not in the log, because a
// mutation would advance the Position by which peers recognize a restored store.
const (
	scrubFileName      = "scrub-progress"
	scrubFormatVersion = 1
)

// ScrubProgress describes the latest pass. The zero value means that there was none.
type ScrubProgress struct {
	StartUnixNanoseconds int64
	ReadBytes            uint64
	IsComplete           bool
}

// SaveScrubProgress durably stores progress with the cursor of RunScrubStep.
// An error does not fail the store.
func (s *Store) SaveScrubProgress(progress ScrubProgress) error {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	var group GroupID
	if len(s.scrub.groups) > 0 {
		group = s.scrub.groups[0]
	}
	block := vfs.AllocateBuffer(BlockSizeBytes)
	codec.AppendIntegers(block[:4], scrubFormatVersion, uint64(progress.StartUnixNanoseconds),
		progress.ReadBytes, codec.ConvertToInteger(progress.IsComplete),
		uint64(group), uint64(s.scrub.Volume), s.scrub.Block)
	codec.ByteOrder.PutUint32(block, ComputeChecksum(block[4:]))
	return s.accessScrubFile(func(file vfs.File) error {
		return errors.Join(file.WriteRange(0, block), file.SyncData(),
			s.options.Filesystem.SyncDirectory(s.options.Directory))
	})
}

// ResumeScrub restores the saved cursor, and returns the saved progress. If the file is missing,
// corrupt or of another version, the progress is zero and the next step begins a pass.
func (s *Store) ResumeScrub() (ScrubProgress, error) {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	block := vfs.AllocateBuffer(BlockSizeBytes)
	err := s.accessScrubFile(func(file vfs.File) error { return file.ReadRange(block, 0) })
	d := codec.Decoder{Data: block[4:]}
	isValid := codec.ByteOrder.Uint32(block) == ComputeChecksum(block[4:])
	if err != nil || !isValid || d.ReadInteger() != scrubFormatVersion {
		return ScrubProgress{}, err
	}
	progress := ScrubProgress{int64(d.ReadInteger()), d.ReadInteger(), d.ReadInteger() != 0}
	group := GroupID(d.ReadInteger())
	cursor := Cursor{Volume: VolumeID(d.ReadInteger()), Block: d.ReadInteger()}
	if group != 0 {
		groups := s.ListGroups()
		laterGroups := slices.DeleteFunc(groups, func(other GroupID) bool { return other <= group })
		s.scrub = scrubCursor{groups: slices.Insert(laterGroups, 0, group), Cursor: cursor}
	}
	return progress, nil
}

func (s *Store) accessScrubFile(access func(vfs.File) error) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	file, err := s.options.Filesystem.OpenFile(filepath.Join(s.options.Directory, scrubFileName))
	if err != nil {
		return fmt.Errorf("open the scrub's progress: %w", err)
	}
	return errors.Join(access(file), file.Close())
}
