package index

import "unsafe"

// Memory goes first to the inner nodes, then to their buffers, and the rest to the leaf cache.
const (
	contentBytes       = int(unsafe.Sizeof(content{}))
	childBytes         = int(unsafe.Sizeof(node{}) + unsafe.Sizeof(&node{}))
	leafReferenceBytes = int(unsafe.Sizeof(leafReference{}))
	updateBytes        = int(unsafe.Sizeof(update{}))
	versionBytes       = int(unsafe.Sizeof(Version{}))

	// meanLeafBytes and meanUpdateBytes include the higher levels and the unused parts of arrays.
	meanLeafBytes   = uint64(leafReferenceBytes + 9)
	meanUpdateBytes = uint64(updateBytes + 2)
	// The buffers leave 1/leafCacheDivisor of the memory to the leaf cache.
	leafCacheDivisor = 12
	// EvictNodes keeps 1/evictionDivisor of the memory available for the nodes that readers load.
	evictionDivisor = 64
)

// SetMemoryLimit bounds GetMemoryBytes. The inner nodes can exceed it until the next EvictNodes.
func (x *Index) SetMemoryLimit(limitBytes uint64) {
	x.limitBytes.Store(int64(limitBytes))
	x.leafCache.shrinkCache(x.getLeafCacheLimit())
}

// GetMemoryBytes returns the size of the inner nodes, their buffers and the cached leaves.
// Any goroutine may call it.
func (x *Index) GetMemoryBytes() uint64 {
	return uint64(x.nodeBytes.Load() + x.leafCache.sizeBytes.Load())
}

func (c *content) getMemoryBytes() int {
	childrenBytes := cap(c.leaves)*leafReferenceBytes + len(c.children)*childBytes
	return contentBytes + childrenBytes + cap(c.updates)*updateBytes + cap(c.zeroRuns)*versionBytes
}

func (x *Index) chargeContent(c *content, memoryBytes, dirtyBytes int) {
	if addedBytes := memoryBytes - int(c.memoryBytes); addedBytes != 0 {
		x.nodeBytes.Add(int64(addedBytes))
		x.leafCache.shrinkCache(x.getLeafCacheLimit())
	}
	x.dirtyBytes += uint64(dirtyBytes - int(c.dirtyBytes))
	c.memoryBytes, c.dirtyBytes = int32(memoryBytes), int32(dirtyBytes)
}

// attachContent gives a clean node its decoded page, unless another goroutine was first.
func (x *Index) attachContent(n *node, c *content) {
	memoryBytes := c.getMemoryBytes()
	c.memoryBytes = int32(memoryBytes)
	c.isUsed.Store(true)
	if n.content.CompareAndSwap(nil, c) {
		x.nodeBytes.Add(int64(memoryBytes))
		x.leafCache.shrinkCache(x.getLeafCacheLimit())
	}
}

func (x *Index) getLeafCacheLimit() int64 { return x.limitBytes.Load() - x.nodeBytes.Load() }

// cacheLeafIfFree caches a leaf that no client asked for, unless that would evict another.
func (x *Index) cacheLeafIfFree(reference PageReference, body []byte) {
	if x.leafCache.sizeBytes.Load()+getCachedBytes(len(body)) <= x.getLeafCacheLimit() {
		x.leafCache.addLeaf(reference, append([]byte(nil), body...), x.getLeafCacheLimit())
	}
}

// HasExcessUpdates reports whether the buffers exceed their memory, or twice the size at which
// they are due on average. If the inner nodes alone nearly fill the memory, merging early would not
// keep them in it. The buffers then have no memory limit, and are evicted with their nodes.
func (x *Index) HasExcessUpdates() bool {
	maxCount := 2*x.total.DataCount/pendingDivisor + x.limits.mergeCount
	limitBytes := uint64(x.limitBytes.Load())
	directoryBytes := x.total.LeafCount*meanLeafBytes + uint64(len(x.trees)*contentBytes)
	if directoryBytes <= limitBytes/4*3 {
		bufferBytes := limitBytes - limitBytes/leafCacheDivisor - directoryBytes
		maxCount = min(maxCount, bufferBytes/meanUpdateBytes)
	}
	return x.total.UpdateCount > maxCount
}

func (x *Index) hasExcessNodes() bool {
	return x.getLeafCacheLimit() < x.limitBytes.Load()/evictionDivisor
}

// EvictNodes evicts clean nodes by the CLOCK algorithm. It returns false if the
// dirty nodes alone exceed the limit, which WriteDirtyNodes remedies.
func (x *Index) EvictNodes() (isWithinLimit bool) {
	for count := 0; count < 2*len(x.trees) && x.hasExcessNodes(); count++ {
		x.evictionTreeIndex = (x.evictionTreeIndex + 1) % len(x.trees)
		if root := &x.trees[x.evictionTreeIndex].root; root.content.Load() != nil {
			x.mutex.Lock()
			x.evictSubtree(root)
			x.mutex.Unlock()
		}
	}
	return !x.hasExcessNodes()
}

// evictSubtree reports whether n is out of memory afterwards.
func (x *Index) evictSubtree(n *node) bool {
	c := n.content.Load()
	if c == nil || !x.hasExcessNodes() {
		return c == nil
	}
	wasUsed := c.isUsed.Swap(false)
	canEvict := !wasUsed && !n.isDirty()
	for _, child := range c.children {
		canEvict = x.evictSubtree(child) && canEvict
	}
	if canEvict {
		x.chargeContent(c, 0, 0)
		n.content.Store(nil)
	}
	return canEvict
}
