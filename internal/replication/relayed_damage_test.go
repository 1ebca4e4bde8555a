package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// startRelayFollower returns a follower in role with the confirmed writes 1 to 4. The node "other" has otherRole.
func startRelayFollower(t *testing.T, role, otherRole wire.Role) *testMirror {
	follower := startTestMirror(t)
	follower.inbound = inboundStream{}
	follower.changeRecord(func(record *wire.GroupRecord) {
		record.Followers[0].Role = role
		record.Followers = append(record.Followers, &wire.Follower{Member: &wire.Member{Node: "other"}, Role: otherRole, Number: 2})
	})
	for follower.end < 4 {
		follower.appendRecord(createTestWrite(follower.end + 1))
	}
	follower.raiseHorizon(follower.end)
	return follower
}

func TestWitnessKeepsRelayedRangesThatARepairAwaits(t *testing.T) {
	standby := startRelayFollower(t, wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS)
	witness := startRelayFollower(t, wire.Role_ROLE_WITNESS, wire.Role_ROLE_STANDBY)
	witness.engine.getPeer("standby").leaseExpiry = witness.engine.getTime() + LeaseDuration
	for _, extents := range [][]*wire.DamagedExtent{{{FirstVolume: 1, LastVolume: 1, Through: 1}}, nil} {
		standby.metadata.DamagedExtents = extents
		witness.witnessRelay.progress = standby.acceptGroupOffer(standby.engine.getPeer("other"), witness.createOffer(0))
		witness.discardRelayedRanges()
		if isKept := witness.getCompleteEnd() == standby.end; isKept != (extents != nil) {
			t.Errorf("the witness has the ranges %v while the standby has %d damaged extents", witness.getRanges(), len(extents))
		}
	}
}
