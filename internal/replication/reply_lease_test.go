package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// inlineLoop runs each callback at once, at a time that the test sets.
type inlineLoop struct {
	eventloop.Loop
	now time.Duration
}

func (l *inlineLoop) GetMonotonicTime() time.Duration { return l.now }

func (*inlineLoop) PostCallback(callback func()) { callback() }
func (*inlineLoop) PostUrgent(callback func())   { callback() }

func TestLeaseOfAReplyIsRenewedOnlyUntilTheFence(t *testing.T) {
	n, loop := startSharedNode(t), &inlineLoop{}
	o, standby := n.addOwners("", 1)[0], n.getPeer("standby")
	n.options.Loop, standby.leaseExpiry = loop, LeaseDuration
	flush := &blockio.Request{Command: blockio.CommandFlush, OnComplete: func(*blockio.Request) {}}
	o.replyWhenServing(flush, 0)
	if flush.Lease == nil || !flush.Lease.IsValid() {
		t.Fatal("the reply has no valid lease")
	}
	for _, o.isFenced = range []bool{false, true} {
		loop.now += LeaseDuration
		standby.leaseExpiry += LeaseDuration
		wasValid := flush.Lease.IsValid()
		if isRenewed := flush.Lease.IsValid(); wasValid || isRenewed == o.isFenced {
			t.Errorf("isFenced=%t wasValid=%t isRenewed=%t", o.isFenced, wasValid, isRenewed)
		}
	}
}
