package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// A promotion omits a large record above the proven ends of the remote followers.
func TestResetStandbyProvesNoEnd(t *testing.T) {
	m := startTestMirror(t)
	m.changeRecord(func(record *wire.GroupRecord) {
		record.Followers[0].Role, record.Followers[0].Number = wire.Role_ROLE_STANDBY, 2
	})
	r := &receiver{engine: m.engine, isAwaitingCommit: true}
	m.inbound = inboundStream{receiver: r, isFlowing: true}
	m.endProof.applyStart(&wire.StreamStart{Confirmed: new(uint64(0))})
	m.receiveData(createTestWrite(1))
	if seal := m.describeReplica(0); m.end != 1 || seal.IsEndUnproven {
		t.Fatalf("the seal is {%v}, expected a proven end at sequence 1", seal)
	}
	r.applyCommand(&wire.StreamCommand{GroupId: m.record.Id, Epoch: 1, IsReset: true})
	if seal := m.describeReplica(0); m.end != 0 || !seal.IsEndUnproven {
		t.Errorf("the seal is {%v}, expected an unproven end at sequence 0", seal)
	}
}
