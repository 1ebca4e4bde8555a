package flow

import "testing"

// Each change of a node's record calls SetRegion. The sum of the two shares has a higher size class than either.
func TestSetRegionMovesEachShare(t *testing.T) {
	share := Share{ExposedBytes: 2, UnsentBytes: 1, UnconfirmedBytes: maxShortLogBytes}
	link, region := NewLink(), &Region{}
	initialRegion := link.region
	for range 2 {
		link.ReplaceShare(Share{}, share)
	}
	for range 2 {
		link.SetRegion(region)
		if region.account != link.account || initialRegion.account != (account{}) {
			t.Fatalf("the regions have %+v and %+v, expected %+v and nothing", region.account, initialRegion.account, link.account)
		}
	}
	for range 2 {
		link.ReplaceShare(share, Share{})
	}
	if region.account != (account{}) {
		t.Errorf("the region has %+v after the removal of each share, expected nothing", region.account)
	}
}
