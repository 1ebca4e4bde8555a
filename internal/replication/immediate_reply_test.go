package replication

import (
	"math"
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestReplyIsImmediateOnlyIfNothingHoldsIt(t *testing.T) {
	for cause, holdReply := range map[string]func(*owner){
		"":                 func(*owner) {},
		"expired lease":    func(o *owner) { o.standby.peer.leaseExpiry = 0 },
		"unconfirmed fork": func(o *owner) { o.isForkConfirmed = false },
		"unconfirmed log":  func(o *owner) { o.confirmed = 0 },
		"earlier reply":    func(o *owner) { o.heldReplies = []heldReply{{}} },
	} {
		s := newTestStream(newTestPeer())
		o := s.owner
		o.group = &group{metadata: &wire.ReplicaMetadata{}}
		o.engine.scheduler = eventloop.NewScheduler(eventloop.NewRunner(&clock.Clock{}))
		o.engine.identity = &wire.NodeMetadata{FormatVersion: wire.FormatVersion}
		o.appliedRecord = &wire.GroupRecord{IsRemotePrefixWhole: true}
		o.standby, o.isForkConfirmed, o.confirmed = s, true, 1
		s.peer.leaseExpiry = math.MaxInt64
		holdReply(o)
		isAnswered := false
		o.replyWhenServing(&blockio.Request{OnComplete: func(*blockio.Request) { isAnswered = true }}, 1)
		if isAnswered != (cause == "") {
			t.Errorf("isAnswered=%t with cause=%q", isAnswered, cause)
		}
	}
}
