package store

import (
	"slices"
	"sync"
)

// lazyValue is computed once, by the first goroutine that needs it or that has time for it.
type lazyValue[T any] struct {
	mutex sync.Mutex
	// load is nil once value is final.
	load  func() T
	value T
}

func (v *lazyValue[T]) getValue() T {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.loadValue()
	return v.value
}

// prefetchValue does not wait for another goroutine that is computing the value.
func (v *lazyValue[T]) prefetchValue() (hasLoaded bool) {
	if !v.mutex.TryLock() {
		return false
	}
	defer v.mutex.Unlock()
	return v.loadValue()
}

// cancelLoad waits for a running computation, and prevents a later one.
func (v *lazyValue[T]) cancelLoad() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.load = nil
}

func (v *lazyValue[T]) loadValue() (hasLoaded bool) {
	if v.load == nil {
		return false
	}
	v.value, v.load = v.load(), nil
	return true
}

// sharedQueue is a first-in, first-out queue that is safe for concurrent use.
type sharedQueue[T any] struct {
	mutex sync.Mutex
	items []T
}

func (q *sharedQueue[T]) pushItem(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
}

func (q *sharedQueue[T]) popItem() (item T, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.items) == 0 {
		return item, false
	}
	item = q.items[0]
	q.items = slices.Delete(q.items, 0, 1)
	return item, true
}

func (q *sharedQueue[T]) listItems() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.items)
}

func (q *sharedQueue[T]) countItems() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}
