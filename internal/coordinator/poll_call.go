package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A poll normally delivers the changed records and returns the statuses of the node and its groups. The records
// and the groups' statuses can each take seconds on a saturated link. So once a call with either has lasted
// pollInterval, the polls continue without that part. A node has at most three calls in flight.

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

func (c *Coordinator) pollNode(task *eventloop.Task, n *node) {
	for !n.isRemoved {
		call := &pollCall{startTime: c.getTime(), startUnixNanoseconds: c.getUnixNanoseconds(), omitsAssignment: n.calls.isSendingAssignment}
		call.request = c.createPollRequest(n, call.startTime)
		if mayOverlap := call.request.Assignment != nil || call.requestsGroups(); mayOverlap && n.isReachable(call.startTime) {
			c.SpawnTask(func(task *eventloop.Task) { c.runPollCall(task, n, call) })
			task.WaitUntil(&n.wakeup, pollInterval, func() bool { return call.isDone })
		} else {
			c.runPollCall(task, n, call)
		}
		if call.hasFailed {
			task.SleepFor(pollInterval / 2)
		} else {
			c.waitForNextPoll(task, n, call.startTime)
		}
	}
}

func (c *Coordinator) createPollRequest(n *node, now time.Duration) *wire.SynchronizeRequest {
	request := &wire.SynchronizeRequest{Registration: c.createRegistration(n), UnansweringOwners: c.unansweringOwners}
	// A first assignment counts as contact, so a short call must have shown that the node runs.
	if !n.calls.isSendingAssignment && (n.calls.wasAnswered || n.status.GetRevision() != 0) {
		request.Assignment = c.createAssignment(n)
	}
	request.LateRegions = n.region.listLateRegions(now)
	request.MayStop = c.canStop(n, now)
	request.MinIncarnation, request.ObsoleteGroups = n.getMinIncarnation(), c.listObsoleteGroups(n)
	request.ReadLease, n.readLease = n.readLease, nil
	request.MeasuresReadLimit, n.health.readLimit.isRequested = n.health.readLimit.isRequested, false
	maps.DeleteFunc(n.eagerPollEnds, func(_ uint64, end time.Duration) bool { return now >= end })
	for _, record := range request.Assignment.GetGroups() {
		if record.Owner.Node == n.record.Name {
			n.eagerPollEnds[record.Id] = now + eagerPollTime
		}
	}
	if n.calls.isAwaitingGroups {
		return request
	}
	request.IncludeGroups, n.isRefreshRequested = n.isRefreshRequested || now-n.groupRequestTime >= groupPollInterval, false
	request.BaseReportId = n.report.id
	if !request.IncludeGroups {
		request.GroupIds = slices.Sorted(maps.Keys(n.eagerPollEnds))
	}
	return request
}

func (c *Coordinator) runPollCall(task *eventloop.Task, n *node, call *pollCall) {
	request := call.request
	switch {
	case request.Assignment != nil:
		n.calls.isSendingAssignment = true
		defer func() { n.calls.isSendingAssignment = false }()
		if n.status.Revision == 0 {
			n.firstAssignment.beginCall(c.options.Cluster.Timeouts.RegionTimeout, call.startTime)
		}
	case call.requestsGroups():
		n.calls.isAwaitingGroups = true
		defer func() { n.calls.isAwaitingGroups = false }()
	}
	timeout := pollTimeout + recordTimeout*time.Duration(len(request.Assignment.GetGroups()))
	response, err := c.callNode(task, n, &wire.NodeRequest{Kind: &wire.NodeRequest_Synchronize{Synchronize: request}}, timeout)
	call.isDone, call.hasFailed, n.calls.wasAnswered = true, err != nil, response != nil
	n.wakeup.NotifyWaiters()
	if request.Assignment != nil {
		n.firstAssignment.endCall(response != nil, c.getTime())
	}
	if n.isRemoved {
		return // The cache and the placement no longer have the node that the reply describes.
	}
	// A call that omitted the assignment cannot show that the node accepts it.
	if response != nil && response.Error != n.lastError && (err != nil || !call.omitsAssignment) {
		if n.lastError = response.Error; err != nil {
			c.logger.Warn("a node refused its records", "error", err)
		}
	}
	if !n.wasPolled {
		n.wasPolled = true
		c.stateChanged.NotifyWaiters()
	}
	if response.GetStatus() != nil && c.applyPollReply(n, call, response.Status) {
		c.registerNode(task, n)
		c.announceStop(n)
	}
}

// applyPollReply applies each part of status that is newer than the part that it replaces, since
// a node can serve overlapping calls in any order. It reports whether status has become n.status.
func (c *Coordinator) applyPollReply(n *node, call *pollCall, status *wire.NodeStatus) (isNewest bool) {
	defer c.stateChanged.NotifyWaiters()
	now := c.getTime()
	stamp := replyStamp{arrivalTime: now, processID: status.ProcessId, nodeNanoseconds: status.MonotonicNanoseconds}
	if isNewest = stamp.isNewerThan(n.calls.statusStamp, call.startTime); isNewest {
		n.calls.statusStamp = stamp
		n.clock.addSample(status.ProcessId, clockSample{status.MonotonicNanoseconds, call.startUnixNanoseconds, c.getUnixNanoseconds()})
		c.applyStatus(n, status)
	}
	isCurrentProcess := status.ProcessId == n.status.ProcessId && c.isFromRegisteredProcess(n, status)
	if call.requestsGroups() && isCurrentProcess && stamp.isNewerThan(n.calls.groupStamp, call.startTime) {
		n.calls.groupStamp = stamp
		if call.request.IncludeGroups {
			n.groupRequestTime = max(n.groupRequestTime, call.startTime)
			c.applyGroupReport(n, status, now)
		} else {
			c.applyGroupStatuses(status.Groups, now)
		}
	}
	status.Groups = nil
	return isNewest
}

// waitForNextPoll omits pollIntervalPerNode for both owners of a planned move, whose clients
// wait until the record arrives. The pace of the moves bounds the number of those calls.
func (c *Coordinator) waitForNextPoll(task *eventloop.Task, n *node, lastTime time.Duration) {
	getDelay := func(interval time.Duration) time.Duration { return max(0, lastTime+interval-c.getTime()) }
	task.SleepFor(getDelay(minPollInterval))
	if task.WaitUntil(&n.wakeup, getDelay(pollIntervalPerNode*time.Duration(len(c.nodeList))), func() bool { return c.moves.isAwaitingOwner(n, c.getTime()) }) {
		return
	}
	interval := pollInterval
	if len(n.eagerPollEnds) > 0 || n.status.GetRevision() == 0 {
		interval = min(max(eagerPollInterval, c.getMaxStatusAge()/2), pollInterval)
	}
	task.WaitUntil(&n.wakeup, getDelay(interval), func() bool {
		return n.isRefreshRequested && !n.calls.isAwaitingGroups || !n.calls.isSendingAssignment && c.hasChangesFor(n)
	})
}
