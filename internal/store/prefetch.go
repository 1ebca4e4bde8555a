package store

// prefetchMutations reads what applying the mutations will. Each loop takes one dependent memory
// access for all mutations, so that the processor overlaps their cache misses (journal/store.md).
func (s *Store) prefetchMutations(mutations []mutation) {
	var replicas [prefetchMutationCount]*replica
	sum := uint64(0)
	for index := range mutations {
		replicas[index] = s.applied.replicas[mutations[index].group]
		if e := mutations[index].entry; e != nil {
			sum += uint64(e.sequence) + uint64(e.inlineBlocks[0].Location)
		}
	}
	for _, r := range replicas[:len(mutations)] {
		if r != nil {
			sum += uint64(len(r.tail)) + uint64(r.singleRange[0].End)
		}
	}
	for _, r := range replicas[:len(mutations)] {
		if r != nil && len(r.tail) > 0 {
			sum += uint64(r.tail[0].unixNanoseconds) + uint64(len(r.tail[0].blocks))
		}
	}
	s.applied.prefetchSum += sum
}
