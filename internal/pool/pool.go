// Package pool recycles the buffers and objects of the data path, so that a request allocates nothing.
//
// Everything here is ordinary Go memory with a reference count. The last release recycles it.
//
//   - A missed release is safe: Go's collector frees the memory. Rare paths, such as a closed session
//     or a fenced owner, therefore release nothing.
//   - A function that keeps a parameter after it returns takes its own reference, unless its comment
//     says that it takes over the caller's.
//   - Retaining or releasing what is already free panics.
//
// poison.go has the further checks of tests. journal/buffer-pools.md compares the designs.
package pool

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// maxIdleObjectCount is the default of Pool.MaxIdleCount.
const maxIdleObjectCount = 4096

// Counter is the reference count that a pooled type embeds.
type Counter struct{ referenceCount atomic.Int64 }

func (c *Counter) getCounter() *Counter { return c }

// AssertReferenced panics if the object is free.
func (c *Counter) AssertReferenced() {
	if count := c.referenceCount.Load(); count <= 0 {
		panic(fmt.Sprintf("use of a free object: referenceCount=%d", count))
	}
}

func (c *Counter) addFirstReference() {
	if count := c.referenceCount.Swap(1); count != 0 {
		panic(fmt.Sprintf("reuse of an object that is not free: referenceCount=%d", count))
	}
}

func (c *Counter) addReference() {
	if count := c.referenceCount.Add(1); count <= 1 {
		panic(fmt.Sprintf("retain of a free object: referenceCount=%d", count-1))
	}
}

func (c *Counter) removeReference() (wasLast bool) {
	count := c.referenceCount.Add(-1)
	if count < 0 {
		panic(fmt.Sprintf("release of a free object: referenceCount=%d", count+1))
	}
	return count == 0
}

// Object is a pointer to a struct that embeds Counter.
type Object[T any] interface {
	*T
	getCounter() *Counter
	// ResetObject releases what the object holds, and zeroes all fields except reusable storage.
	ResetObject()
}

// Pool recycles objects of one type. The zero value is empty. It is safe for concurrent use.
type Pool[T any, P Object[T]] struct {
	// MaxIdleCount bounds the free objects. Go's collector frees those beyond it. 0 selects the default.
	MaxIdleCount int

	mutex sync.Mutex
	idle  freeList[idleObject[T]]
}

type idleObject[T any] struct {
	object   *T
	checksum uint32
}

// AllocateObject returns a zero or reset object with one reference.
func (p *Pool[T, P]) AllocateObject() P {
	p.mutex.Lock()
	idle, exists := p.idle.popItem()
	p.mutex.Unlock()
	if !exists {
		idle.object = new(T)
	} else if idle.checksum != computeObjectChecksum(idle.object) {
		panic(fmt.Sprintf("a free %T was modified", idle.object))
	}
	P(idle.object).getCounter().addFirstReference()
	return idle.object
}

// RetainObject adds a reference, and returns object.
func (*Pool[T, P]) RetainObject(object P) P {
	object.getCounter().addReference()
	return object
}

// ReleaseObject removes one reference. After the last, it resets and recycles object.
func (p *Pool[T, P]) ReleaseObject(object P) {
	if !object.getCounter().removeReference() {
		return
	}
	object.ResetObject()
	idle := idleObject[T]{object, computeObjectChecksum[T](object)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < cmp.Or(p.MaxIdleCount, maxIdleObjectCount) {
		p.idle = append(p.idle, idle)
	}
}

// freeList is a stack, since the last item is the most likely to be in the processor's cache.
type freeList[T any] []T

// popItem skips the items in quarantine.
func (l *freeList[T]) popItem() (item T, exists bool) {
	index := len(*l) - 1 - getQuarantineCount()
	if index < 0 {
		return item, false
	}
	item = (*l)[index]
	*l = slices.Delete(*l, index, index+1)
	return item, true
}

// ResetSlice empties elements, and keeps its storage if the capacity is at most maxCapacity.
func ResetSlice[T any](elements []T, maxCapacity int) []T {
	if cap(elements) > maxCapacity {
		return nil
	}
	clear(elements)
	return elements[:0]
}
