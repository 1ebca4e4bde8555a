package store

// prefetchKey is a block whose leaf the writer is about to use.
type prefetchKey struct {
	replica *replica
	volume  VolumeID
	block   uint64
	// tree, node and content follow the descent.
	tree    *tree
	node    *node
	content *nodeContent
}

// prefetchLeaves brings the paths of keys into the page cache, with one batch of reads for each
// level, and into the processor's cache. It consumes keys.
//
// A descent is about 15 dependent memory accesses. Each loop below takes one of them for all keys,
// so that the processor overlaps their cache misses (journal/store.md has the gain).
func (s *Store) prefetchLeaves(keys []prefetchKey) error {
	for index := range keys {
		if trees := keys[index].replica.trees; len(trees) > 0 {
			keys[index].tree = trees[0]
		}
	}
	keptCount := 0
	for _, key := range keys {
		if key.tree != nil && key.tree.volume != key.volume {
			key.tree = key.replica.findTree(key.volume)
		}
		if key.tree != nil {
			key.node = key.tree.root
			keys[keptCount] = key
			keptCount++
		}
	}
	for keys = keys[:keptCount]; len(keys) > 0; keys = keys[:keptCount] {
		if err := s.loadContents(keys); err != nil {
			return err
		}
		s.applied.prefetchSum += sumCacheLines(keys)
		keptCount = 0
		for _, key := range keys {
			if key.content.level > 0 {
				key.node = key.content.children[key.content.findChildIndex(key.block)]
				keys[keptCount] = key
				keptCount++
			}
		}
	}
	return nil
}

// loadContents sets the content of each key from its node.
func (s *Store) loadContents(keys []prefetchKey) error {
	hasMissingContent := false
	for index := range keys {
		keys[index].content = keys[index].node.content.Load()
		hasMissingContent = hasMissingContent || keys[index].content == nil
	}
	if !hasMissingContent {
		return nil
	}
	var nodes []*node
	isListed := map[*node]bool{}
	for _, key := range keys {
		if key.content == nil && !isListed[key.node] {
			nodes, isListed[key.node] = append(nodes, key.node), true
		}
	}
	if err := s.loadNodes(nodes); err != nil {
		return err
	}
	return s.loadContents(keys) // Only the caller evicts, so nothing is missing now.
}

// sumCacheLines reads one word of each 64 bytes that a search of the keys' nodes can need.
func sumCacheLines(keys []prefetchKey) (sum uint64) {
	for index := range keys {
		sum += uint64(len(keys[index].content.versions) + len(keys[index].content.children))
	}
	for keyIndex := range keys {
		content := keys[keyIndex].content
		for index := 0; index < len(content.versions); index += 64 / cachedVersionBytes {
			sum += content.versions[index].block
		}
		for index := 0; index < len(content.firstBlocks); index += 64 / 8 {
			sum += content.firstBlocks[index]
		}
	}
	return sum
}

// prefetchMutations reads what applying the mutations will, as prefetchLeaves does for the index.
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
