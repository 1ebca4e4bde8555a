package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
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
	mirror := newTestStream(newTestPeer())
	o, witness := mirror.owner, newTestStream(mirror.peer)
	mirror.setFollower(&wire.Follower{Role: wire.Role_ROLE_MIRROR})
	witness.setFollower(&wire.Follower{Role: wire.Role_ROLE_WITNESS})
	witness.owner, witness.hasConfirmation, witness.rangeBounds = o, true, []uint64{0, 0}
	o.witness, o.group = witness, &group{metadata: &wire.ReplicaMetadata{}}
	o.log.pushBack(logEntry{})
	o.appended, o.acknowledged, o.confirmed = 1, 1, 1
	countBefore := mirror.listOtherCopies(0).FollowerCount
	o.trimLog(0)
	if count := mirror.listOtherCopies(0).FollowerCount; countBefore != 1 || count != 0 {
		t.Fatalf("FollowerCount changed from %d to %d, expected from 1 to 0", countBefore, count)
	}
	if !o.needsTick {
		t.Fatal("needsTick=false although the list of complete copies has changed")
	}
	o.needsTick = false
	if o.trimLog(0); o.needsTick {
		t.Fatal("needsTick=true after the trim of an empty log")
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
