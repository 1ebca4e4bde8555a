package polling

import (
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A poll normally delivers the changed records and returns the statuses of the node and its groups. The records
// and the groups' statuses can each take seconds on a saturated link. So once a call with either has lasted
// PollInterval, the polls continue without that part. A node has at most three calls in flight.

// pollCalls describes the polls of one node.
type pollCalls struct {
	// isSendingAssignment means that a call with an assignment is in flight, and isAwaitingGroups
	// that one without an assignment requests the statuses of groups.
	isSendingAssignment, isAwaitingGroups bool
	// wasAnswered is the outcome of the call that ended last.
	wasAnswered bool
	// statusStamp and groupStamp identify the replies whose node status and group statuses were applied last.
	statusStamp, groupStamp replyStamp
}

// replyStamp orders the replies of one node.
type replyStamp struct {
	arrivalTime     time.Duration
	processID       uint64
	nodeNanoseconds int64
}

// isNewerThan reports whether the node is known to have sent s, which answers a call from startTime, after other.
func (s replyStamp) isNewerThan(other replyStamp, startTime time.Duration) bool {
	return startTime >= other.arrivalTime || s.processID == other.processID && s.nodeNanoseconds > other.nodeNanoseconds
}

// pollCall is one call of a node's polls.
type pollCall struct {
	request              *wire.SynchronizeRequest
	startTime            time.Duration
	startUnixNanoseconds int64
	// omitsAssignment means that an earlier call with an assignment was in flight at startTime.
	omitsAssignment   bool
	isDone, hasFailed bool
}

func (call *pollCall) requestsGroups() bool {
	return call.request.IncludeGroups || len(call.request.GroupIds) > 0
}

func (c *Poller) pollNode(task *eventloop.Task, n *session) {
	for !n.IsRemoved {
		call := &pollCall{startTime: c.GetTime(), startUnixNanoseconds: c.GetUnixNanoseconds(), omitsAssignment: n.calls.isSendingAssignment}
		call.request = c.createPollRequest(n, call.startTime)
		if mayOverlap := call.request.Assignment != nil || call.requestsGroups(); mayOverlap && n.IsReachable(call.startTime) {
			c.SpawnTask(func(task *eventloop.Task) { c.runPollCall(task, n, call) })
			task.WaitUntil(&n.Wakeup, clusterstate.PollInterval, func() bool { return call.isDone })
		} else {
			c.runPollCall(task, n, call)
		}
		if call.hasFailed {
			task.SleepFor(clusterstate.PollInterval / 2)
		} else {
			c.waitForNextPoll(task, n, call.startTime)
		}
	}
}

func (c *Poller) createPollRequest(n *session, now time.Duration) *wire.SynchronizeRequest {
	request := &wire.SynchronizeRequest{Registration: c.createRegistration(n.Node), UnansweringOwners: c.planner.UnansweringOwners}
	// A first assignment counts as contact, so a short call must have shown that the node runs.
	// A silent node gets none: after a failover, each of its polls would encode thousands of records.
	if !n.calls.isSendingAssignment && (n.calls.wasAnswered || n.Status.GetRevision() != 0 && n.HasReplied(now)) {
		request.Assignment = c.CreateAssignment(n.Node)
	}
	request.LateRegions = c.listLateRegions(n.Region, now)
	request.MayStop = c.canStop(n.Node, now)
	request.MayEvictSecondCopies = c.rebuildStall.TakePermission(n.Record.Name, c.Lateness.ConvertTime(now))
	request.MinIncarnation, request.ObsoleteGroups = n.GetMinIncarnation(), c.fencer.ListObsoleteGroups(n.Node)
	request.ReadLease, n.ReadLease = n.ReadLease, nil
	request.MeasuresReadLimit, n.Health.ReadLimit.IsRequested = n.Health.ReadLimit.IsRequested, false
	maps.DeleteFunc(n.eagerPollEnds, func(_ uint64, end time.Duration) bool { return now >= end })
	for _, record := range request.Assignment.GetGroups() {
		if record.Owner.Node == n.Record.Name {
			n.eagerPollEnds[record.Id] = now + clusterstate.EagerPollTime
		}
	}
	if n.calls.isAwaitingGroups {
		return request
	}
	request.IncludeGroups, n.IsRefreshRequested = n.IsRefreshRequested || now-n.GroupRequestTime >= clusterstate.GroupPollInterval, false
	request.BaseReportId = n.Report.ID
	if !request.IncludeGroups {
		request.GroupIds = slices.Sorted(maps.Keys(n.eagerPollEnds))
	}
	return request
}

func (c *Poller) runPollCall(task *eventloop.Task, n *session, call *pollCall) {
	request := call.request
	switch {
	case request.Assignment != nil:
		n.calls.isSendingAssignment = true
		defer func() { n.calls.isSendingAssignment = false }()
		if n.Status.Revision == 0 {
			n.FirstAssignment.BeginCall(c.Options.Cluster.Timeouts.RegionTimeout, call.startTime)
		}
	case call.requestsGroups():
		n.calls.isAwaitingGroups = true
		defer func() { n.calls.isAwaitingGroups = false }()
	}
	timeout := clusterstate.PollTimeout + clusterstate.RecordTimeout*time.Duration(len(request.Assignment.GetGroups()))
	nodeRequest := &wire.NodeRequest{Kind: &wire.NodeRequest_Synchronize{Synchronize: request}}
	response, arrival, err := c.CallNodeWithArrival(task, n.Node, nodeRequest, timeout)
	call.isDone, call.hasFailed, n.calls.wasAnswered = true, err != nil, response != nil
	n.Wakeup.NotifyWaiters()
	if request.Assignment != nil {
		n.FirstAssignment.EndCall(response != nil, c.GetTime())
	}
	if n.IsRemoved {
		return // The cache and the placement no longer have the node that the reply describes.
	}
	// A call that omitted the assignment cannot show that the node accepts it.
	if response != nil && response.Error != n.LastError && (err != nil || !call.omitsAssignment) {
		if n.LastError = response.Error; err != nil {
			c.Logger.Warn("a node refused its records", "error", err)
		}
	}
	if !n.WasPolled {
		n.WasPolled = true
		c.StateChanged.NotifyWaiters()
	}
	if response.GetStatus() != nil && c.applyPollReply(n, call, response.Status, arrival) {
		c.registerNode(task, n.Node)
		c.announceStop(n)
	}
}

// applyPollReply applies each part of status that is newer than the part that it replaces, since
// a node can serve overlapping calls in any order. It reports whether status has become n.status.
func (c *Poller) applyPollReply(
	n *session, call *pollCall, status *wire.NodeStatus, arrival clusterstate.Arrival,
) (isNewest bool) {
	defer c.StateChanged.NotifyWaiters()
	now := max(arrival.Time, n.ReplyTime) // Overlapping calls can reach the loop in either order.
	stamp := replyStamp{arrivalTime: now, processID: status.ProcessId, nodeNanoseconds: status.MonotonicNanoseconds}
	if isNewest = stamp.isNewerThan(n.calls.statusStamp, call.startTime); isNewest {
		n.calls.statusStamp = stamp
		n.Clock.AddSample(status.ProcessId, clusterstate.ClockSample{NodeNanoseconds: status.MonotonicNanoseconds, RequestUnixNanoseconds: call.startUnixNanoseconds, ReplyUnixNanoseconds: arrival.UnixNanoseconds})
		c.applyStatus(n.Node, status, now)
	}
	isCurrentProcess := status.ProcessId == n.Status.ProcessId && c.isFromRegisteredProcess(n.Node, status)
	if call.requestsGroups() && isCurrentProcess && stamp.isNewerThan(n.calls.groupStamp, call.startTime) {
		n.calls.groupStamp = stamp
		if call.request.IncludeGroups {
			n.GroupRequestTime = max(n.GroupRequestTime, call.startTime)
			c.applyGroupReport(n.Node, status, now)
		} else {
			c.applyGroupStatuses(status.Groups, now)
		}
	}
	status.Groups = nil
	return isNewest
}

// waitForNextPoll omits PollIntervalPerNode for both owners of a planned move, whose clients
// wait until the record arrives. The pace of the moves bounds the number of those calls.
func (c *Poller) waitForNextPoll(task *eventloop.Task, n *session, lastTime time.Duration) {
	getDelay := func(interval time.Duration) time.Duration { return max(0, lastTime+interval-c.GetTime()) }
	task.SleepFor(getDelay(clusterstate.MinPollInterval))
	if task.WaitUntil(&n.Wakeup, getDelay(clusterstate.PollIntervalPerNode*time.Duration(len(c.NodeList))), func() bool { return c.planner.Moves.IsAwaitingOwner(n.Node, c.GetTime()) }) {
		return
	}
	interval := clusterstate.PollInterval
	if len(n.eagerPollEnds) > 0 || n.Status.GetRevision() == 0 {
		interval = min(max(clusterstate.EagerPollInterval, c.GetMaxStatusAge()/2), clusterstate.PollInterval)
	}
	task.WaitUntil(&n.Wakeup, getDelay(interval), func() bool {
		return n.IsRefreshRequested && !n.calls.isAwaitingGroups || !n.calls.isSendingAssignment && c.hasChangesFor(n.Node)
	})
}
