package replication

// queue is a first-in, first-out ring that grows on demand. The zero value is empty.
type queue[T any] struct {
	items       []T // The length is 0 or a power of two.
	head, count int
}

// maxIdleQueueCapacity bounds the memory that an empty queue keeps after a burst.
const maxIdleQueueCapacity = 64

func (q *queue[T]) pushBack(item T) {
	if q.count == len(q.items) {
		items := make([]T, max(4, 2*q.count))
		copied := copy(items, q.items[q.head:])
		copy(items[copied:], q.items[:q.head])
		q.items, q.head = items, 0
	}
	q.count++
	*q.getItem(q.count - 1) = item
}

// getItem returns the item at index, counted from the front. The pointer is valid until the next change.
func (q *queue[T]) getItem(index int) *T { return &q.items[(q.head+index)&(len(q.items)-1)] }

func (q *queue[T]) popFront() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.count--
	return item
}

// moveToFront keeps the order of the other items.
func (q *queue[T]) moveToFront(index int) {
	item := *q.getItem(index)
	for ; index > 0; index-- {
		*q.getItem(index) = *q.getItem(index - 1)
	}
	*q.getItem(0) = item
}

// releaseMemory frees the ring if it is empty and large.
func (q *queue[T]) releaseMemory() {
	if q.count == 0 && len(q.items) > maxIdleQueueCapacity {
		*q = queue[T]{}
	}
}
