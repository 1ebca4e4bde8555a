package store

import (
	"maps"
	"slices"
	"sync/atomic"
)

const (
	nodeOverheadBytes  = 160
	cachedVersionBytes = 32
	cachedChildBytes   = 64
	maxCacheAge        = 31
)

// pageCache accounts for the nodes in memory. Readers load nodes; only the writer evicts them.
type pageCache struct {
	// sizeBytes is an estimate that each eviction pass corrects.
	sizeBytes atomic.Int64
	// tick counts the eviction passes.
	tick atomic.Uint32
}

func (c *nodeContent) getCachedBytes() int64 {
	return int64(nodeOverheadBytes + cap(c.versions)*cachedVersionBytes + len(c.children)*cachedChildBytes)
}

func (s *Store) touchNode(content *nodeContent) {
	if tick := s.cache.tick.Load(); content.lastUseTick.Load() != tick {
		content.lastUseTick.Store(tick)
	}
}

// isCacheOverfull means that eviction is behind, so readers must not add nodes.
func (s *Store) isCacheOverfull() bool {
	return s.cache.sizeBytes.Load() > int64(s.options.IndexCacheBytes+s.options.IndexCacheBytes/4)
}

// loadNode returns the node's content, which stays attached to the node if isForWriting.
func (s *Store) loadNode(n *node, isForWriting bool) (*nodeContent, error) {
	if content := n.content.Load(); content != nil {
		s.touchNode(content)
		return content, nil
	}
	var content *nodeContent
	err := s.readPages([]pageReference{n.page}, func(_ int, header pageHeader, body []byte) (err error) {
		content, err = decodeNodeBody(header.level, body)
		return err
	})
	if err == nil && (isForWriting || !s.isCacheOverfull()) && !s.attachContent(n, content) && isForWriting {
		content = n.content.Load() // A reader attached its own copy first.
	}
	return content, err
}

func (s *Store) attachContent(n *node, content *nodeContent) bool {
	s.touchNode(content)
	if !n.content.CompareAndSwap(nil, content) {
		return false
	}
	s.cache.sizeBytes.Add(content.getCachedBytes())
	return true
}

// loadNodes reads clean nodes into the cache, in parallel.
func (s *Store) loadNodes(nodes []*node) error {
	references := make([]pageReference, len(nodes))
	for index, n := range nodes {
		references[index] = n.page
	}
	return s.readPages(references, func(index int, header pageHeader, body []byte) error {
		content, err := decodeNodeBody(header.level, body)
		if err == nil {
			s.attachContent(nodes[index], content)
		}
		return err
	})
}

// listAppliedReplicas returns the replicas of the applied state in the order of their groups.
func (s *Store) listAppliedReplicas() []*replica {
	replicas := make([]*replica, 0, len(s.applied.replicas))
	for _, group := range slices.Sorted(maps.Keys(s.applied.replicas)) {
		replicas = append(replicas, s.applied.replicas[group])
	}
	return replicas
}

// listTrees includes the deleted trees that are not yet freed.
func (s *Store) listTrees() []*tree {
	trees := s.listDeletedTrees()
	for _, r := range s.listAppliedReplicas() {
		trees = append(trees, r.trees...)
	}
	return trees
}

func (s *Store) listDeletedTrees() []*tree {
	return slices.DeleteFunc(slices.Clone(s.applied.queuedTrees), func(t *tree) bool { return !t.isDeleted })
}

// limitIndexMemory writes the dirty nodes if they take half of the cache, and evicts the least
// recently used clean nodes if the cache is full. The caller must not hold a path.
func (s *Store) limitIndexMemory() error {
	// Pages that are written now free their predecessors only at the next checkpoint.
	if s.applied.dirtyBytes > s.options.IndexCacheBytes/2 && s.pool.freeCount.Load() > s.countReservedSegments() {
		if err := s.writeDirtyNodes(); err != nil {
			return err
		}
	}
	if s.cache.sizeBytes.Load() > int64(s.options.IndexCacheBytes) {
		s.evictNodes()
	}
	return nil
}

// writeDirtyNodes needs no indexMutex, because readers use a node's page only after its eviction.
func (s *Store) writeDirtyNodes() error {
	for _, t := range s.listTrees() {
		if err := s.writeSubtree(t, t.root, allBlocks); err != nil {
			return err
		}
	}
	s.applied.dirtyBytes = 0
	return s.flushPages()
}

func (s *Store) writeSubtree(t *tree, n *node, bounds blockRange) (err error) {
	if !n.isDirty() {
		return nil
	}
	content := n.content.Load()
	for index, child := range content.children {
		if err := s.writeSubtree(t, child, content.getChildRange(index, bounds)); err != nil {
			return err
		}
	}
	w := &s.applied.pages
	w.body = appendNodeBody(w.body[:0], content)
	n.page, err = s.writePage(pageHeader{t.group, bounds.start, t.volume, content.level}, w.body)
	return err
}

// evictionPass evicts the clean nodes older than cutoffAge, and quotaBytes of those of that age.
type evictionPass struct {
	tick, cutoffAge            uint32
	quotaBytes, remainingBytes int64
	cleanBytesByAge            [maxCacheAge + 1]int64
}

// evictNodes shrinks the cache to 7/8 of its limit. A reader that holds evicted content keeps
// using it: it is clean, and the writer will modify another copy.
func (s *Store) evictNodes() {
	trees := s.listTrees()
	measurement := evictionPass{tick: s.cache.tick.Add(1), cutoffAge: maxCacheAge + 1}
	estimatedBytes := s.cache.sizeBytes.Load()
	for _, t := range trees {
		measurement.visitNode(t.root)
	}
	pass := evictionPass{tick: measurement.tick, cutoffAge: maxCacheAge}
	pass.quotaBytes = measurement.remainingBytes - int64(s.options.IndexCacheBytes/8*7)
	for ; pass.cutoffAge > 0 && pass.quotaBytes > measurement.cleanBytesByAge[pass.cutoffAge]; pass.cutoffAge-- {
		pass.quotaBytes -= measurement.cleanBytesByAge[pass.cutoffAge]
	}
	for _, t := range trees {
		pass.visitNode(t.root)
	}
	s.cache.sizeBytes.Add(pass.remainingBytes - estimatedBytes)
}

// visitNode reports whether n stays in memory.
func (p *evictionPass) visitNode(n *node) bool {
	content := n.content.Load()
	if content == nil {
		return false
	}
	isNeeded := n.isDirty()
	for _, child := range content.children {
		isNeeded = p.visitNode(child) || isNeeded
	}
	age, sizeBytes := min(p.tick-content.lastUseTick.Load(), maxCacheAge), content.getCachedBytes()
	if !isNeeded && (age > p.cutoffAge || age == p.cutoffAge && p.quotaBytes > 0) {
		if age == p.cutoffAge {
			p.quotaBytes -= sizeBytes
		}
		n.content.Store(nil)
		return false
	}
	if !n.isDirty() {
		p.cleanBytesByAge[age] += sizeBytes
	}
	p.remainingBytes += sizeBytes
	return true
}
