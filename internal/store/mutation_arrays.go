package store

import "github.com/epochvol/epochvol/internal/pool"

// The arrays of applied commits serve later ones, within these bounds.
const (
	maxIdleMutationArrayCount = 64
	maxIdleMutationCount      = 2048
)

// takeMutationArray returns an empty slice, which may be nil. It requires s.mutex.
func (s *Store) takeMutationArray() (array []mutation) {
	if lastIndex := len(s.idleMutationArrays) - 1; lastIndex >= 0 {
		array, s.idleMutationArrays[lastIndex] = s.idleMutationArrays[lastIndex], nil
		s.idleMutationArrays = s.idleMutationArrays[:lastIndex]
	}
	return array
}

func (s *Store) recycleMutationArrays(applied []commitBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, batch := range applied[:min(len(applied), maxIdleMutationArrayCount-len(s.idleMutationArrays))] {
		if array := pool.ResetSlice(batch.mutations, maxIdleMutationCount); cap(array) > 0 {
			s.idleMutationArrays = append(s.idleMutationArrays, array)
		}
	}
}
