package replication

import (
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/blockio"
)

// A reply can wait for its socket, or for a paused process, until after a failover. The server
// therefore checks the owner's lease again just before it sends an acknowledgement.

// replyLease publishes an owner's lease to other goroutines.
type replyLease struct {
	expiryNanoseconds atomic.Int64
	isUpdatePosted    atomic.Bool
}

// publishedLease implements blockio.Lease.
type publishedLease struct{ owner *owner }

// IsValid asks the loop for the present lease if the published one has expired.
func (l publishedLease) IsValid() bool {
	lease, loop := &l.owner.replyLease, l.owner.engine.options.Loop
	if expiry := lease.expiryNanoseconds.Load(); int64(loop.GetMonotonicTime()) < expiry {
		return true
	}
	if lease.isUpdatePosted.CompareAndSwap(false, true) {
		loop.PostCallback(func() {
			lease.isUpdatePosted.Store(false)
			l.owner.publishLease()
		})
	}
	return false
}

// publishLease ignores the grants after a fence, which are for the node's other groups.
func (o *owner) publishLease() {
	published := &o.replyLease.expiryNanoseconds
	for _, s := range [...]*stream{o.standby, o.witness} {
		if !o.isFenced && s != nil && s.peer.leaseStoreID == s.storeID && int64(s.peer.leaseExpiry) > published.Load() {
			published.Store(int64(s.peer.leaseExpiry))
		}
	}
}

// attachLease omits a read, whose data was current at a moment between its request and its reply.
func (o *owner) attachLease(request *blockio.Request) {
	if request.Command.IsModification() || request.Command == blockio.CommandFlush {
		o.publishLease()
		request.Lease = publishedLease{o}
	}
}
