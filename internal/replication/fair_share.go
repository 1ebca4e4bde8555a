package replication

import (
	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
	"github.com/epochvol/epochvol/internal/store"
)

// The commit, the disk's reads and each link take their work from a fairqueue.Queue. Work that has
// left that queue is served in order of arrival, so each resource holds little of it while the node
// is shared. journal/fair-shares.md has the measurements.

const (
	// idleCreditBytes is what a group that was idle may use ahead of the busy ones. It is also the
	// most that one request costs among the groups of its tenant.
	idleCreditBytes = 128 << 10
	// backgroundTenant has the share of the node's own work. It is not a valid tenant name.
	backgroundTenant = "(background)"
	// A node counts as shared for sharedTickCount ticks after writes of two groups.
	sharedTickCount = 20
)

// groupFlow is a group's flow in one queue. The zero value is closed, and openFlow opens it.
type groupFlow[T any] struct{ flow *fairqueue.Flow[T] }

func (f *groupFlow[T]) isEmpty() bool { return f.flow == nil || f.flow.GetItemCount() == 0 }

func (f *groupFlow[T]) openFlow(q *fairqueue.Queue[T], tenant string) *fairqueue.Flow[T] {
	if f.flow == nil {
		q.IdleCredit, q.MaxFlowCost = idleCreditBytes, idleCreditBytes
		f.flow = q.OpenFlow(tenant)
	}
	f.flow.SetTenant(tenant)
	return f.flow
}

// scheduleItem is for a flow whose only item stands for all of the group's waiting work.
func (f *groupFlow[T]) scheduleItem(q *fairqueue.Queue[T], g *group, item T) {
	if flow := f.openFlow(q, g.summary.tenant); flow.GetItemCount() == 0 {
		flow.PushItem(item)
	}
}

func (f *groupFlow[T]) closeFlow() {
	if f.flow != nil {
		f.flow.Close()
		f.flow = nil
	}
}

// sharingState detects whether several groups' clients write to the node.
type sharingState struct {
	lastGroupID  store.GroupID
	endTickCount uint64
	// Before writerEndTickCount, a client may be waiting for the next commit.
	writerEndTickCount uint64
	// Before clientEndTickCount, transfers leave most of the disk to clients.
	clientEndTickCount uint64
}

func (g *group) recordWrite() {
	s := &g.engine.sharing
	if s.lastGroupID != g.id && s.lastGroupID != nodeMetadataGroup {
		s.endTickCount = g.engine.tickCount + sharedTickCount
	}
	s.lastGroupID, s.writerEndTickCount = g.id, g.engine.tickCount+sharedTickCount
}

func (e *Engine) hasWriters() bool { return e.tickCount < e.sharing.writerEndTickCount }

func (e *Engine) isShared() bool { return e.tickCount < e.sharing.endTickCount }

// getGuaranteedLogBytes returns the log that a group may keep in memory beyond the node's limit.
func (e *Engine) getGuaranteedLogBytes() uint64 {
	return max(lightGroupBytes, e.options.MaxRetainedBytes/4/uint64(len(e.groups)))
}
