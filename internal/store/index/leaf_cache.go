package index

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// cachedLeafOverheadBytes is the size of a cachedLeaf with its list element and its map entry.
const cachedLeafOverheadBytes = 144

// leafCache keeps the encoded bodies of the most recently used leaves. A body is immutable.
type leafCache struct {
	sizeBytes atomic.Int64

	mutex    sync.Mutex
	elements map[PageReference]*list.Element
	// order has the most recently used *cachedLeaf first.
	order list.List
}

type cachedLeaf struct {
	reference PageReference
	body      []byte
}

func getCachedBytes(bodyBytes int) int64 { return int64(bodyBytes + cachedLeafOverheadBytes) }

// findLeaf returns nil if the leaf is not cached.
func (c *leafCache) findLeaf(reference PageReference) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[reference]
	if element == nil {
		return nil
	}
	c.order.MoveToFront(element)
	return element.Value.(*cachedLeaf).body
}

// addLeaf keeps body. If the page has been freed meanwhile, no lookup has its checksum.
func (c *leafCache) addLeaf(reference PageReference, body []byte, limitBytes int64) {
	c.mutex.Lock()
	if c.elements == nil {
		c.elements = map[PageReference]*list.Element{}
	}
	if c.elements[reference] == nil {
		c.elements[reference] = c.order.PushFront(&cachedLeaf{reference, body})
		c.sizeBytes.Add(getCachedBytes(cap(body)))
	}
	c.mutex.Unlock()
	c.shrinkCache(limitBytes)
}

func (c *leafCache) removeLeaf(reference PageReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[reference]; element != nil {
		c.removeElement(element)
	}
}

func (c *leafCache) shrinkCache(limitBytes int64) {
	if c.sizeBytes.Load() <= limitBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.sizeBytes.Load() > max(limitBytes, 0) {
		c.removeElement(c.order.Back())
	}
}

func (c *leafCache) removeElement(element *list.Element) {
	leaf := c.order.Remove(element).(*cachedLeaf)
	delete(c.elements, leaf.reference)
	c.sizeBytes.Add(-getCachedBytes(cap(leaf.body)))
}
