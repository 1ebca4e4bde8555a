// Package polling calls each node several times a second. A call registers a starting process,
// delivers the records that have changed, and returns the statuses of the node and its groups.
package polling

import (
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/commands"
	"github.com/epochvol/epochvol/internal/coordinator/deletion"
	"github.com/epochvol/epochvol/internal/coordinator/lossreport"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/coordinator/planner"
	"github.com/epochvol/epochvol/internal/coordinator/recovery"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// Poller lives for one term of leadership. Its methods are called on the loop.
type Poller struct {
	*clusterstate.State
	allocator *allocation.Allocator
	fencer    *deletion.Fencer
	reporter  *lossreport.Reporter
	recoverer *recovery.Recoverer
	planner   *planner.Planner
	service   *commands.Service

	sessions map[*clusterstate.Node]*session
	// lateLogTimes holds, by source region and then by destination, when a node last reported late writes.
	lateLogTimes map[*clusterstate.Region]map[string]time.Duration
	rebuildStall placement.RebuildStall
}

// session is the state of the polls of one node.
type session struct {
	*clusterstate.Node
	calls pollCalls
	// eagerPollEnds holds the end of the eager polls of each owned group whose record the node has just received.
	eagerPollEnds map[uint64]time.Duration
	// hasNewFloors means that an owned group may have a higher floor than Node.Floors.
	hasNewFloors     bool
	isAnnouncingStop bool
}

// NewPoller returns a Poller that works on state.
func NewPoller(
	state *clusterstate.State, allocator *allocation.Allocator, fencer *deletion.Fencer,
	reporter *lossreport.Reporter, recoverer *recovery.Recoverer, planner *planner.Planner,
	service *commands.Service,
) *Poller {
	return &Poller{
		State: state, allocator: allocator, fencer: fencer, reporter: reporter, recoverer: recoverer,
		planner: planner, service: service,
		sessions:     map[*clusterstate.Node]*session{},
		lateLogTimes: map[*clusterstate.Region]map[string]time.Duration{},
	}
}

// SchedulePolls follows each update of the cache. It starts to poll the new nodes, and advances the
// next poll of those whose records have changed.
func (c *Poller) SchedulePolls() {
	for _, n := range c.NodeList {
		if c.sessions[n] == nil {
			c.startSession(n)
		} else if c.hasChangesFor(n) {
			n.Wakeup.NotifyWaiters()
		}
	}
}

func (c *Poller) startSession(n *clusterstate.Node) {
	c.sessions[n] = &session{Node: n, eagerPollEnds: map[uint64]time.Duration{}}
	c.SpawnTask(func(task *eventloop.Task) {
		c.pollNode(task, c.sessions[n])
		delete(c.sessions, n)
	})
}
