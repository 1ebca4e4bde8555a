package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Each process of a node in a crash loop is heard, and none serves. Such a node counts as silent since
// the loop began, until one process has run for connectTimeout.

const minCrashLoopProcessCount = 3

// crashHistory describes a node's consecutive processes that ended unplanned within connectTimeout.
type crashHistory struct {
	processCount int
	// startTime is the last reply of the process before them.
	startTime time.Duration
	// beganWithCrash means that the process before them was seen, and ended unplanned too.
	beganWithCrash bool
}

func (n *node) isProcessNew() bool { return n.replyTime-n.processTime < connectTimeout }

// isInCrashLoop accepts a nil node.
func (n *node) isInCrashLoop() bool {
	return n.hasCrashedRepeatedly() && n.crashes.processCount >= minCrashLoopProcessCount
}

// hasCrashedRepeatedly reports whether the present process follows two crashes in quick succession. It accepts a nil node.
func (n *node) hasCrashedRepeatedly() bool {
	return n != nil && n.isProcessNew() && (n.crashes.processCount > 1 || n.crashes.processCount == 1 && n.crashes.beganWithCrash)
}

// noteNewProcess runs while n.status is still that of the previous process.
func (c *Coordinator) noteNewProcess(n *node, now time.Duration) {
	isPrompt := now-n.replyTime < c.options.Cluster.Timeouts.NodeTimeout
	if n.status != nil && n.isProcessNew() && !n.isStopping() && isPrompt {
		n.crashes.processCount++
	} else {
		n.crashes = crashHistory{startTime: n.replyTime, beganWithCrash: n.status != nil && !n.isStopping()}
	}
	if n.status == nil {
		n.crashes.startTime = now
	}
	n.processTime = now
}

// discountCrashLoops removes from contacts what was heard of a node during its crash loop.
func (c *Coordinator) discountCrashLoops(contacts []*wire.PeerContact, now time.Duration) {
	for _, contact := range contacts {
		if n := c.nodes[contact.Node]; n.isInCrashLoop() {
			contact.SilenceNanoseconds = max(contact.SilenceNanoseconds, int64(now-n.crashes.startTime))
		}
	}
}
