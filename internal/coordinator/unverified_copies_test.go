package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// A comparison of the standby has included the full witness, whose region is still resyncing.
func TestComparedWitnessInResyncingRegionCausesNoRepeatedCommit(t *testing.T) {
	witnessRegion := &region{name: "west", state: wire.RegionState_REGION_STATE_RESYNCING, revision: 1}
	c := &Coordinator{cache: cache{cluster: &wire.ClusterRecord{QuorumId: 1}, regions: map[string]*region{"west": witnessRegion}}}
	witness := &wire.Follower{
		Member: &wire.Member{Node: "west-1", Region: "west"}, Number: 2, Role: wire.Role_ROLE_WITNESS, IsFullWitness: true,
	}
	g := &group{record: &wire.GroupRecord{Epoch: 1, Followers: []*wire.Follower{witness}}, verifiedEpoch: 1}
	// applyComparison plans until the record is stable, and reports whether that lists the witness as unverified.
	applyComparison := func() bool {
		const maxCommitCount = 2
		g.verifiedWitness = c.describeVerification(witness)
		for range maxCommitCount + 1 {
			edit := recordEdit{record: g.record}
			c.planVerifiedStandby(g, &edit)
			if !edit.isChanged {
				return isUnverified(g.record, witness)
			}
			g.record = edit.record
		}
		t.Fatalf("one comparison has caused more than %d commits in a region that is %s", maxCommitCount, witnessRegion.state)
		return false
	}
	if !applyComparison() {
		t.Fatal("the witness is verified while its region is resyncing")
	}
	witnessRegion.state, witnessRegion.revision = wire.RegionState_REGION_STATE_ACTIVE, 2
	if applyComparison() {
		t.Fatal("the witness is unverified after a comparison in its active region")
	}
}
