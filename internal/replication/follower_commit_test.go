package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestFollowerCommitWaitsOnlyAfterOwnerCommit(t *testing.T) {
	var f followerCommit
	requireDue := func(description string, now time.Duration, expected bool) {
		if actual := f.isDue(now); actual != expected {
			t.Errorf("%s: isDue=%t, expected %t", description, actual, expected)
		}
	}
	f.recordCommitStart(false, false, time.Second)
	requireDue("without an owner's commit", time.Second, true)
	f.recordCommitStart(true, false, time.Second)
	requireDue("after an owner's commit", time.Second, false)
	requireDue("after the delay", time.Second+followerCommitDelay, true)
	f.pendingBytes = maxDelayedFollowerBytes
	requireDue("with a large backlog", time.Second, true)
}

func TestSynchronousVolumeDoesNotWaitForOwnerCommit(t *testing.T) {
	for _, isSynchronous := range []bool{false, true} {
		e := &Engine{}
		r := &receiver{engine: e}
		record := &wire.GroupRecord{Epoch: 1, Volumes: []*wire.VolumeRecord{{IsSynchronous: isSynchronous}}}
		e.groups = map[store.GroupID]*group{1: {
			engine: e, metadata: &wire.ReplicaMetadata{},
			inbound: inboundStream{receiver: r, isFlowing: true},
		}}
		e.groups[1].setRecord(record)
		e.commit.follower.recordCommitStart(true, false, time.Second)
		r.applyFragment(&receivedFragment{group: 1, epoch: 1})
		if isDue := e.commit.follower.isDue(time.Second); isDue != isSynchronous {
			t.Errorf("isDue=%t with isSynchronous=%t", isDue, isSynchronous)
		}
	}
}
