package fairqueue

import "container/heap"

// level orders the tenants of a queue, or the flows of a tenant, by start-time fair queueing.
type level[V any] struct {
	ready memberHeap[V]
	// virtualTime is the highest startTag at which a member was served.
	virtualTime int64
	turnCount   uint64
}

// member is the position of value in a level.
type member[V any] struct {
	value V
	// startTag grows by the cost of each item. Tags may wrap, so only their differences count.
	startTag int64
	// Members are ordered by startTag plus nextCost.
	nextCost int64
	// turnNumber breaks ties by arrival.
	turnNumber uint64
	heapIndex  int
	isReady    bool
}

func (l *level[V]) newMember(value V, idleCredit int64) member[V] {
	return member[V]{value: value, startTag: l.virtualTime - idleCredit}
}

// limitCredit puts m at most idleCredit ahead of the others. It applies when m gets work or service,
// and not while m waits: suspended members would all get the same tag, and the costliest would starve.
func (l *level[V]) limitCredit(m *member[V], idleCredit int64) {
	m.startTag = l.virtualTime + max(m.startTag-l.virtualTime, -idleCredit)
}

// setReady adds or removes m.
func (l *level[V]) setReady(m *member[V], isReady bool) {
	if m.isReady == isReady {
		return
	}
	m.isReady = isReady
	if !isReady {
		heap.Remove(&l.ready, m.heapIndex)
		return
	}
	l.assignTurn(m)
	heap.Push(&l.ready, m)
}

func (l *level[V]) chargeCost(m *member[V], cost, idleCredit int64) {
	// A member that is served out of turn does not advance the time of the others.
	if len(l.ready) > 0 {
		l.virtualTime += max(l.ready[0].startTag-l.virtualTime, 0)
	}
	l.limitCredit(m, idleCredit)
	m.startTag += cost
	if m.isReady {
		l.assignTurn(m)
		heap.Fix(&l.ready, m.heapIndex)
	}
}

func (l *level[V]) setNextCost(m *member[V], cost int64) {
	if m.nextCost == cost {
		return
	}
	m.nextCost = cost
	if m.isReady {
		heap.Fix(&l.ready, m.heapIndex)
	}
}

func (l *level[V]) assignTurn(m *member[V]) {
	l.turnCount++
	m.turnNumber = l.turnCount
}

// memberHeap implements heap.Interface.
type memberHeap[V any] []*member[V]

func (h memberHeap[V]) Len() int { return len(h) }

func (h memberHeap[V]) Less(i, j int) bool {
	if difference := h[i].startTag + h[i].nextCost - h[j].startTag - h[j].nextCost; difference != 0 {
		return difference < 0
	}
	return h[i].turnNumber < h[j].turnNumber
}

func (h memberHeap[V]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *memberHeap[V]) Push(value any) {
	m := value.(*member[V])
	m.heapIndex = len(*h)
	*h = append(*h, m)
}

func (h *memberHeap[V]) Pop() any {
	lastIndex := len(*h) - 1
	m := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return m
}
