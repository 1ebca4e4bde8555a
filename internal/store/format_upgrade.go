package store

import "fmt"

// overlapFormatVersion is the first version in which a commit may overlap its predecessor.
const overlapFormatVersion = 5

// RaiseFormatVersion lets the next commit raise the store to the newest format, which earlier releases
// refuse to open. It never blocks.
func (s *Store) RaiseFormatVersion() { s.isFormatRaised.Store(true) }

func (s *Store) isFormatUpgradeDue() bool {
	return s.log.version < formatVersion && s.isFormatRaised.Load()
}

func (s *Store) setLogFormat(version uint32) {
	s.log.version, s.log.frameCopies = version, getFrameCopyLayout(version, s.options.SegmentBytes)
	s.space.superblockBytes.Store(s.log.frameCopies.getFileBytes())
}

// upgradeFormatIfDue requires commitMutex. The slots of the frame copies move, so a log mark first takes
// over the protection of the last commit.
func (s *Store) upgradeFormatIfDue() error {
	if !s.isFormatUpgradeDue() {
		return nil
	}
	return s.runMaintenance(func() error {
		err := s.writeLogMark(nil)
		if err == nil {
			s.applied.superblock.version = formatVersion
			err = s.writeSuperblock()
		}
		if err != nil {
			return fmt.Errorf("raise the format to version=%d: %w", formatVersion, err)
		}
		s.setLogFormat(formatVersion)
		return s.allocateFrameCopies()
	})
}
