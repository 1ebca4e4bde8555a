package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestLinkYieldsOnlyToAnOlderBacklogOfAResponsiveLinkToItsRegion(t *testing.T) {
	for _, test := range []struct {
		ownAge                time.Duration
		otherRegion           string
		hasFailed, isYielding bool
	}{
		{0, "west", false, true},
		{1599 * time.Millisecond, "west", false, true},
		{1600 * time.Millisecond, "west", false, false},
		{0, "north", false, false},
		{0, "west", true, false},
	} {
		p := newTestPeer()
		other := p.engine.getPeer("other")
		other.record = &wire.NodeRecord{Region: test.otherRegion}
		other.sender.overdueAge, other.sender.hasFailed = 2*time.Second, test.hasFailed
		p.sender.overdueAge, p.sender.link = test.ownAge, &link{}
		if isYielding := p.sender.shouldYield(0); isYielding != test.isYielding {
			t.Errorf("isYielding=%t, expected %+v", isYielding, test)
		}
	}
}
