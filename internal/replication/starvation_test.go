package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/replication/flow"
)

func TestOtherLinkAdmitsOnlyLightWritesAheadOfAStarvedGroup(t *testing.T) {
	for _, test := range []struct {
		hasStarvedGroup bool
		dataBytes       int
		hasRoom         bool
	}{
		{hasStarvedGroup: false, dataBytes: 1 << 20, hasRoom: true},
		{hasStarvedGroup: true, dataBytes: 1 << 20, hasRoom: false},
		{hasStarvedGroup: true, dataBytes: 4 << 10, hasRoom: true},
	} {
		full := newTestPeer()
		full.sender.flow.ReplaceShare(flow.Share{}, flow.Share{UnconfirmedBytes: flow.MinBudgetBytes})
		if test.hasStarvedGroup {
			full.sender.starvedAdmissionEndTickCount = 1
		}
		o, witness := full.engine.addBacklog(t, "standby", "north").owner, newTestStream(full)
		o.witness, witness.owner = witness, o
		if hasRoom := o.hasLinkRoom(test.dataBytes); hasRoom != test.hasRoom {
			t.Errorf("hasLinkRoom=%t, expected %+v", hasRoom, test)
		}
	}
}
