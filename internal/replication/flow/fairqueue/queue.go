// Package fairqueue shares one resource equally among tenants, and a tenant's part equally among
// its flows. A flow is a first-in, first-out queue, usually that of one volume. Shares are
// measured in the caller's unit of cost, such as bytes.
//
// The order is deterministic. Nothing allocates in the steady state, and nothing is safe for
// concurrent use. The caller bounds the number of items. A consumer looks like this:
//
//	for flow := queue.GetNextFlow(); flow != nil; flow = queue.GetNextFlow() {
//		if item := flow.PeekItem(); canRun(item) {
//			run(flow.PopItem(item.cost))
//		} else {
//			flow.SuspendFlow()
//		}
//	}
//	queue.ResumeAll()
package fairqueue

import "cmp"

// maxIdleItemCount bounds the storage that an empty flow keeps.
const maxIdleItemCount = 1024

// Queue selects the flow whose turn it is. The zero value is an empty queue.
type Queue[T any] struct {
	// IdleCredit is the cost that a tenant or flow that was idle may use ahead of the busy ones.
	// About the cost of one large item keeps light flows first.
	IdleCredit int64
	// MaxFlowCost, unless it is 0, limits what one item costs among the flows of its tenant.
	// Beside thousands of busy flows, one large item would otherwise stop its flow for many seconds.
	MaxFlowCost int64

	tenants          map[string]*tenant[T]
	level            level[*tenant[T]]
	suspendedFlows   []*Flow[T]
	suspendedTenants []*tenant[T]
	itemCount        int
}

type tenant[T any] struct {
	name        string
	member      member[*tenant[T]]
	level       level[*Flow[T]]
	flowCount   int
	itemCount   int
	isSuspended bool
}

// Flow holds the items of one volume or background task.
type Flow[T any] struct {
	queue  *Queue[T]
	tenant *tenant[T]
	member member[*Flow[T]]
	// The items before headIndex have been removed.
	items       []T
	headIndex   int
	isSuspended bool
}

// OpenFlow returns an empty flow. The queue keeps the tenant until its last flow is closed.
func (q *Queue[T]) OpenFlow(tenantName string) *Flow[T] {
	f := &Flow[T]{queue: q}
	f.joinTenant(tenantName)
	return f
}

// GetItemCount includes the items of suspended flows.
func (q *Queue[T]) GetItemCount() int { return q.itemCount }

// GetReadyTenantCount returns the number of tenants that wait for a turn.
func (q *Queue[T]) GetReadyTenantCount() int { return len(q.level.ready) }

// GetNextFlow returns the flow to serve next, or nil if each is empty or suspended.
func (q *Queue[T]) GetNextFlow() *Flow[T] {
	if len(q.level.ready) == 0 {
		return nil
	}
	return q.level.ready[0].value.level.ready[0].value
}

// IterateReadyFlows yields the flows that are neither empty nor suspended, in a deterministic order.
// The queue must not change meanwhile.
func (q *Queue[T]) IterateReadyFlows(yield func(*Flow[T]) bool) {
	for _, t := range q.level.ready {
		for _, f := range t.value.level.ready {
			if !yield(f.value) {
				return
			}
		}
	}
}

// ResumeAll ends every suspension.
func (q *Queue[T]) ResumeAll() {
	for _, f := range q.suspendedFlows {
		f.isSuspended = false
		f.updateReadiness()
	}
	for _, t := range q.suspendedTenants {
		t.isSuspended = false
		q.updateReadiness(t)
	}
	clear(q.suspendedFlows)
	clear(q.suspendedTenants)
	q.suspendedFlows, q.suspendedTenants = q.suspendedFlows[:0], q.suspendedTenants[:0]
}

func (q *Queue[T]) getFlowCost(cost int64) int64 { return min(cost, cmp.Or(q.MaxFlowCost, cost)) }

func (q *Queue[T]) updateReadiness(t *tenant[T]) {
	if len(t.level.ready) > 0 {
		q.level.setNextCost(&t.member, t.level.ready[0].nextCost)
	}
	q.level.setReady(&t.member, len(t.level.ready) > 0 && !t.isSuspended)
}

func (f *Flow[T]) updateReadiness() { f.setReady(f.GetItemCount() > 0 && !f.isSuspended) }

func (f *Flow[T]) setReady(isReady bool) {
	f.tenant.level.setReady(&f.member, isReady)
	f.queue.updateReadiness(f.tenant)
}

// GetItemCount returns the length of the flow.
func (f *Flow[T]) GetItemCount() int { return len(f.items) - f.headIndex }

// PushItem appends item to the flow.
func (f *Flow[T]) PushItem(item T) {
	if len(f.items) == cap(f.items) && f.headIndex > len(f.items)/2 {
		itemCount := copy(f.items, f.items[f.headIndex:])
		clear(f.items[itemCount:])
		f.items, f.headIndex = f.items[:itemCount], 0
	}
	if f.GetItemCount() == 0 {
		f.tenant.level.limitCredit(&f.member, f.queue.IdleCredit)
	}
	if f.tenant.itemCount == 0 {
		f.queue.level.limitCredit(&f.tenant.member, f.queue.IdleCredit)
	}
	f.items = append(f.items, item)
	f.tenant.itemCount++
	f.queue.itemCount++
	f.updateReadiness()
}

// SetNextCost announces the cost of the flow's next turn, so that a cheap turn precedes an
// expensive one that is due at about the same time. It holds until the next call.
func (f *Flow[T]) SetNextCost(cost int64) {
	f.tenant.level.setNextCost(&f.member, f.queue.getFlowCost(cost))
	f.queue.updateReadiness(f.tenant)
}

// PeekItem returns the oldest item of a flow that is not empty.
func (f *Flow[T]) PeekItem() T { return f.items[f.headIndex] }

// PopItem removes the oldest item, and charges cost to the flow and its tenant.
// It need not be the flow's turn.
func (f *Flow[T]) PopItem(cost int64) T {
	item := f.PeekItem()
	f.ChargeCost(cost)
	f.removeItems(1)
	return item
}

// ChargeCost accounts for service that removes no item, such as a part of the oldest one.
func (f *Flow[T]) ChargeCost(cost int64) {
	f.setReady(true)
	f.tenant.level.chargeCost(&f.member, f.queue.getFlowCost(cost), f.queue.IdleCredit)
	f.queue.level.chargeCost(&f.tenant.member, cost, f.queue.IdleCredit)
	f.updateReadiness()
}

func (f *Flow[T]) removeItems(count int) {
	clear(f.items[f.headIndex:][:count])
	f.headIndex += count
	f.tenant.itemCount -= count
	f.queue.itemCount -= count
	if f.GetItemCount() > 0 {
		return
	}
	f.items, f.headIndex = f.items[:0], 0
	if cap(f.items) > maxIdleItemCount {
		f.items = nil
	}
	f.updateReadiness()
}

// SuspendFlow hides the flow from GetNextFlow until ResumeAll. It is charged nothing.
func (f *Flow[T]) SuspendFlow() {
	if !f.isSuspended {
		f.isSuspended = true
		f.queue.suspendedFlows = append(f.queue.suspendedFlows, f)
		f.updateReadiness()
	}
}

// SuspendTenant is SuspendFlow for all flows of the flow's tenant.
func (f *Flow[T]) SuspendTenant() {
	if t := f.tenant; !t.isSuspended {
		t.isSuspended = true
		f.queue.suspendedTenants = append(f.queue.suspendedTenants, t)
		f.queue.updateReadiness(t)
	}
}

// SetTenant moves the flow, with its items, to another tenant.
func (f *Flow[T]) SetTenant(tenantName string) {
	if tenantName != f.tenant.name {
		f.leaveTenant()
		f.joinTenant(tenantName)
		f.updateReadiness()
	}
}

// Close discards the flow's items. The flow must not be used afterwards.
func (f *Flow[T]) Close() {
	f.removeItems(f.GetItemCount())
	f.leaveTenant()
}

func (f *Flow[T]) joinTenant(name string) {
	q := f.queue
	if q.tenants == nil {
		q.tenants = map[string]*tenant[T]{}
	}
	t := q.tenants[name]
	if t == nil {
		t = &tenant[T]{name: name}
		t.member = q.level.newMember(t, q.IdleCredit)
		q.tenants[name] = t
	}
	t.flowCount++
	t.itemCount += f.GetItemCount()
	f.tenant, f.member = t, t.level.newMember(f, q.IdleCredit)
}

func (f *Flow[T]) leaveTenant() {
	f.setReady(false)
	f.tenant.flowCount--
	f.tenant.itemCount -= f.GetItemCount()
	if f.tenant.flowCount == 0 {
		delete(f.queue.tenants, f.tenant.name)
	}
}
