package coordinator

import (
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
		lease.RequiredRevision = c.snapshotRevision
		for _, revision := range n.changedGroups {
			lease.RequiredRevision = max(lease.RequiredRevision, revision)
		}
		n.readLease = lease
	})
}
