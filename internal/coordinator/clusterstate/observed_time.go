package clusterstate

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
)

// A late coordinator polls late and reads the replies late, which looks like silent nodes. So each
// timeout that counts against a node runs in observed time, which omits the loop's lateness. That
// can only postpone a verdict. Leases, evidence that a node has returned, and the times in reports
// use the clock itself. journal/recovery-first.md has the argument.

// GetObservedAge returns for how long the coordinator has been able to hear the nodes since startTime.
func (c *State) GetObservedAge(startTime, now time.Duration) time.Duration {
	return c.Lateness.GetObservedTime(startTime, now)
}

// IsWithin reports whether the observed age of startTime is below timeout.
func (n *Node) IsWithin(timeout, startTime, now time.Duration) bool {
	return now-startTime < timeout || n.lateness.GetObservedTime(startTime, now) < timeout
}

// GetReplyAge returns the observed time since the last reply of n arrived.
func (n *Node) GetReplyAge(now time.Duration) time.Duration {
	return n.lateness.GetObservedTime(n.ReplyTime, now)
}

// IsObservationNew reports whether a node that has not answered this coordinator may still be up.
func (c *State) IsObservationNew(now time.Duration) bool {
	return c.GetObservedAge(c.ObservationStart, now) < ReplyTimeout
}

// AwaitLateReplies precedes an answer to a client. It waits for each of nodes whose last reply or
// report is valid only because of the loop's lateness, until that is replaced or has expired. So no
// answer rests on a report that is older than ReplyTimeout. nodes may repeat a node, and contain nil.
func (c *State) AwaitLateReplies(task *eventloop.Task, nodes []*Node) {
	oldestTime := c.GetTime() - ReplyTimeout
	for _, n := range nodes {
		for n != nil && !n.IsRemoved && c.hasLateReply(n, oldestTime) {
			task.AwaitSignal(&c.Lateness.Ticked)
		}
	}
}

func (c *State) hasLateReply(n *Node, oldestTime time.Duration) bool {
	now := c.GetTime()
	isLate := func(arrivalTime time.Duration) bool {
		return arrivalTime != 0 && arrivalTime <= oldestTime && n.IsWithin(ReplyTimeout, arrivalTime, now)
	}
	return isLate(n.ReplyTime) || isLate(n.Report.Time)
}
