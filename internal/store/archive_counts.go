package store

// WriteTotal counts the records that are not markers, and adds their Length.
type WriteTotal struct{ WriteCount, ByteCount uint64 }

// CountArchivedWrites returns the total of each volume that has a write in an archive. It reads no disk.
func (s *Store) CountArchivedWrites(group GroupID, archive Epoch) map[VolumeID]WriteTotal {
	totals := map[VolumeID]WriteTotal{}
	for _, e := range s.getArchiveEntries(group, archive) {
		if e.kind != KindMarker {
			total := totals[e.volume]
			totals[e.volume] = WriteTotal{total.WriteCount + 1, total.ByteCount + e.length}
		}
	}
	return totals
}

func (s *Store) getArchiveEntries(group GroupID, archive Epoch) []*entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r := s.replicas[group]; r != nil {
		if index, exists := searchArchives(r.archives, archive); exists {
			return r.archives[index].entries
		}
	}
	return nil
}
