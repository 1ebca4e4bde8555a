package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// outdatedPeer leads to a node of d70e919, which does not know the field pin_sequence.
type outdatedPeer struct{ *testNode }

func (p outdatedPeer) SendRequest(request *wire.SourceRequest) {
	request.PinSequence = 0
	p.testNode.SendRequest(request)
}

// A returned region becomes active only after this comparison.
func TestSnapshotIsComparedWithOutdatedStandby(t *testing.T) {
	owner, standby := startNodePair(t, 0)
	for _, n := range []*testNode{owner, standby} {
		n.AppendRecord(createWrite(1, 1))
		n.AppendRecord(createWrite(2, 2))
		n.AwaitDurable(nil)
		n.metadata.Record.Snapshots = []*wire.SnapshotRecord{{Id: 1, Name: "nightly", Sequence: 1}}
		n.pins = []*Pin{{Sequence: 1}}
	}
	owner.runTask(func(task *eventloop.Task) {
		request, result := &wire.VerifyRequest{CoversAllCopies: true}, &wire.GroupResult{}
		if err := owner.manager.verifyGroup(task, owner.group, request, result); err != nil || result.SnapshotCount != 1 {
			t.Errorf("with an upgraded standby, error=%v result={%v}, expected one compared snapshot", err, result)
		}
		owner.source = owner.manager.NewSource(outdatedPeer{owner})
		err := owner.manager.verifyGroup(task, owner.group, request, &wire.GroupResult{})
		knownissue.ExpectFailure(t, "A returned region of d70e919 stays resyncing until its upgrade", err)
	})
}
