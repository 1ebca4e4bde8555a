package store

import (
	"errors"
	"sync"
	"sync/atomic"
)

const (
	nodeOverheadBytes  = 160
	cachedVersionBytes = 32
	cachedChildBytes   = 64
	// After evictionStepCount nodes, eviction tolerates an eighth more than its limit until the next call.
	evictionStepCount = 4096
)

// pageCache accounts for the nodes in memory, and evicts them by the CLOCK algorithm. Readers load
// nodes; only the writer evicts them.
type pageCache struct {
	// sizeBytes is the sum of the nodes' chargedBytes.
	sizeBytes atomic.Int64

	mutex sync.Mutex
	// nodes has every node with content, at that content's cacheIndex.
	nodes []*node
	// handIndex is the last node that eviction examined.
	handIndex int
}

func (c *nodeContent) getCachedBytes() int64 {
	return int64(nodeOverheadBytes + cap(c.versions)*cachedVersionBytes + len(c.children)*cachedChildBytes)
}

func (c *nodeContent) markUsed() {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
}

// attachContent reports false if n already has content.
func (p *pageCache) attachContent(n *node, content *nodeContent) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if n.content.Load() != nil {
		return false
	}
	content.cacheIndex, p.nodes = int32(len(p.nodes)), append(p.nodes, n)
	content.markUsed()
	p.updateCharge(content)
	n.content.Store(content)
	return true
}

// updateCharge accounts for a change of the content's size.
func (p *pageCache) updateCharge(content *nodeContent) {
	if addedBytes := content.getCachedBytes() - int64(content.chargedBytes); addedBytes != 0 {
		content.chargedBytes += int32(addedBytes)
		p.sizeBytes.Add(addedBytes)
	}
}

// removeNode forgets a node that has content and has left its tree.
func (p *pageCache) removeNode(n *node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detachContent(n)
}

// detachContent needs p.mutex. The last node takes the index of n.
func (p *pageCache) detachContent(n *node) {
	content, lastIndex := n.content.Load(), len(p.nodes)-1
	last := p.nodes[lastIndex]
	p.nodes[content.cacheIndex], last.content.Load().cacheIndex = last, content.cacheIndex
	p.nodes[lastIndex], p.nodes = nil, p.nodes[:lastIndex]
	p.sizeBytes.Add(-int64(content.chargedBytes))
	n.content.Store(nil)
}

// evictNodes evicts clean nodes that were not used since the hand last passed them, until limitBytes
// remain or it has passed all nodes twice. The descendants of a clean node are clean, so they can stay,
// unreachable, until their turn. A reader that holds evicted content keeps using it: the writer will
// modify another copy.
func (p *pageCache) evictNodes(limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count, maxCount := 0, 2*len(p.nodes); count < maxCount && p.sizeBytes.Load() > limitBytes; count++ {
		if count == evictionStepCount {
			limitBytes += limitBytes / 8
		}
		if p.handIndex++; p.handIndex >= len(p.nodes) {
			p.handIndex = 0
		}
		if n := p.nodes[p.handIndex]; !n.isDirty() && !n.content.Load().isUsed.Swap(false) {
			p.detachContent(n)
		}
	}
}

// isCacheOverfull means that eviction is behind, so readers must not add nodes.
func (s *Store) isCacheOverfull() bool {
	return s.cache.sizeBytes.Load() > int64(s.options.IndexMemoryBytes+s.options.IndexMemoryBytes/4)
}

// loadNode returns the node's content, which stays attached to the node if isForWriting.
func (s *Store) loadNode(n *node, isForWriting bool) (*nodeContent, error) {
	if content := n.content.Load(); content != nil {
		content.markUsed()
		return content, nil
	}
	var content *nodeContent
	err := s.readPages([]pageReference{n.page}, func(_ int, header pageHeader, body []byte) (err error) {
		content, err = decodeNodeBody(header.level, body)
		return err
	})
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInconsistent) {
		return nil, s.failStore(err) // No replica can repair an index page.
	}
	if err == nil && (isForWriting || !s.isCacheOverfull()) && !s.cache.attachContent(n, content) && isForWriting {
		content = n.content.Load() // A reader attached its own copy first.
	}
	return content, err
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
			s.cache.attachContent(nodes[index], content)
		}
		return err
	})
}

// limitIndexMemory writes the dirty nodes if they take half of the cache, and evicts clean
// nodes if the cache is full. The caller must not hold a path.
func (s *Store) limitIndexMemory() error {
	// Pages that are written now free their predecessors only at the next checkpoint.
	if s.applied.dirtyBytes > s.options.IndexMemoryBytes/2 && s.pool.GetFreeCount() > s.countReservedSegments() {
		if err := s.writeDirtyNodes(); err != nil {
			return err
		}
	}
	if s.cache.sizeBytes.Load() > int64(s.options.IndexMemoryBytes) {
		s.cache.evictNodes(int64(s.options.IndexMemoryBytes))
	}
	return nil
}
