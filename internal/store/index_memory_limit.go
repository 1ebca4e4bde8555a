package store

// GetIndexMemoryLimit returns Options.IndexMemoryBytes, or its default.
func (s *Store) GetIndexMemoryLimit() uint64 { return s.options.IndexMemoryBytes }
