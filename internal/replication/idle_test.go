package replication

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestOwnerPassTicksEachOwnerOnceInBoundedSteps(t *testing.T) {
	e := &Engine{ownerPass: ownerPass{isRunning: true}}
	for range 5 {
		o := &owner{engine: e, isLoading: true}
		o.activateOwner()
		e.owners = append(e.owners, o)
	}
	requireStep := func(expectedHasMore bool, expectedNeedsTick ...bool) {
		t.Helper()
		hasMore := e.advanceOwnerPass(2, 0)
		var needsTick []bool
		for _, o := range e.owners {
			needsTick = append(needsTick, o.needsTick)
		}
		if hasMore != expectedHasMore || !slices.Equal(needsTick, expectedNeedsTick) {
			t.Fatalf("hasMore=%t needsTick=%v, expected %t and %v",
				hasMore, needsTick, expectedHasMore, expectedNeedsTick)
		}
	}
	requireStep(true, false, false, true, true, true)
	e.owners[0].activateOwner()
	requireStep(true, true, false, false, false, true)
	e.owners[1].isFenced = true // The pass removes it although it has already had its tick.
	requireStep(false, true, false, false, false)
}

// An empty witness has a copy only while logStart is 0, and a tick trims the log after updateStreams.
func TestTrimOfLogPrecedesAnotherTick(t *testing.T) {
	const now = time.Hour
	p := newTestPeer()
	e, record := p.engine, &wire.GroupRecord{}
	o := &owner{engine: e, appliedRecord: record, isForkConfirmed: true}
	o.group = &group{engine: e, owner: o, metadata: &wire.ReplicaMetadata{Record: record}}
	o.group.transfer = transfer.NewManager(transfer.Options{}).NewGroup(o.group.id, transferReplica{o.group})
	e.scheduler = eventloop.NewScheduler(eventloop.NewRunner(&clock.Clock{}))
	addStream := func(role wire.Role, end uint64) *stream {
		s := &stream{owner: o, peer: p, isStarted: true, isActive: role != wire.Role_ROLE_WITNESS, position: 1, sentHorizon: 1}
		s.setFollower(&wire.Follower{Role: role, HoldsCopy: true})
		s.hasConfirmation, s.end, s.rangeBounds = true, store.Sequence(end), []uint64{0, end}
		return s
	}
	o.standby, o.witness = addStream(wire.Role_ROLE_STANDBY, 1), addStream(wire.Role_ROLE_WITNESS, 0)
	o.mirror = addStream(wire.Role_ROLE_MIRROR, 0)
	runTicks := func() {
		o.activateOwner()
		for range 3 {
			e.ownerPass = ownerPass{isRunning: true}
			e.advanceOwnerPass(math.MaxInt, now)
		}
	}
	o.log.pushBack(logEntry{})
	o.appended, o.durable, o.confirmed = 1, 1, 1
	runTicks()
	if count := o.mirror.sentCopies.FollowerCount; count != 2 {
		t.Fatalf("FollowerCount=%d before the trim, expected 2", count)
	}
	o.acknowledged = 1
	runTicks()
	if count := o.mirror.sentCopies.FollowerCount; o.isActive || count != 1 {
		t.Fatalf("isActive=%t and the mirror has FollowerCount=%d, expected false and 1", o.isActive, count)
	}
}

// selectWitness replaces such a peer by the spare, long before it counts as unresponsive.
func TestSilenceOfPeerActivatesIdleOwners(t *testing.T) {
	p := &peer{record: &wire.NodeRecord{}, streamCount: 1}
	p.sender, p.hasContact, p.leaseExpiry = sender{peer: p, flow: flow.NewLink()}, true, time.Hour
	e := &Engine{peerList: []*peer{p}}
	e.observePeers(0)
	o := &owner{engine: e}
	e.owners = []*owner{o}
	if e.observePeers(flow.SilenceTimeout - 1); o.isActive {
		t.Fatal("the owner is active before flow.SilenceTimeout")
	}
	if e.observePeers(flow.SilenceTimeout); !o.isActive {
		t.Fatal("the owner is idle after flow.SilenceTimeout")
	}
}
