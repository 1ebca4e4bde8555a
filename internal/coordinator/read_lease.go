package coordinator

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// grantReadLease answers request, if it is not nil, in a later poll. The lease counts only for a node
// that has every change of its groups from before the request. A node that lacks a deletion therefore
// stops answering reads of snapshots and drills within wire.ReadLeaseWait of that deletion's commit.
func (c *Coordinator) grantReadLease(n *node, request *wire.ReadLease) {
	if request == nil {
		return
	}
	c.SpawnTask(func(task *eventloop.Task) {
		if c.awaitCurrentCache(task) != nil || c.checkQuorum() != nil {
			return
		}
		lease := proto.CloneOf(request)
		lease.RequiredRevision = c.getRequiredRevision(n)
		n.readLease = lease
	})
}

// getRequiredRevision returns the revision from which n has every change of its groups.
func (c *Coordinator) getRequiredRevision(n *node) int64 {
	required := c.snapshotRevision
	for _, revision := range n.changedGroups {
		required = max(required, revision)
	}
	return required
}

// checkReadersClosed refuses the removal of a drained node that may still serve a snapshot or a drill,
// since no deletion waits for a removed node.
func (c *Coordinator) checkReadersClosed(n *node) error {
	isLeaseExpired := c.getTime()-max(n.replyTime, c.snapshotTime) >= wire.ReadLeaseWait
	isLeaseUnused := n.status != nil && n.status.ReadLeaseRequest == nil
	if isLeaseExpired || isLeaseUnused || c.hasApplied(n, c.getRequiredRevision(n)) {
		return nil
	}
	return createError(connect.CodeUnavailable, "node %s may still serve a snapshot or a drill", n.record.Name)
}
