package coordinator

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// An earlier step of the plan has exchanged the roles, so the ready learner is in the witness's region.
func TestLearnerIsRetiredWhenTheStandbyChangesRegion(t *testing.T) {
	t.Parallel()
	m := newFleetModel(t, 2)
	m.createVolumes("east", make([]placement.Load, 1))
	m.runFor(10 * time.Second)
	c := m.coordinator
	g := c.listGroups()[0]
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	witness := g.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	edit := recordEdit{record: g.record}
	for _, n := range c.regions[standby.Member.Region].nodes {
		if n.record.Name != standby.Member.Node {
			edit.addLearner(n, wire.Role_ROLE_STANDBY)
		}
	}
	edit.editFollower(standby).Role = wire.Role_ROLE_WITNESS
	edit.editFollower(witness).Role = wire.Role_ROLE_STANDBY

	c.planReplacement(g, &wire.GroupStatus{IsLearnerReady: true}, &edit, c.newPlacement(m.now))
	actual := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode()
	if actual != witness.Member.Node || edit.record.FindLearner(wire.Role_ROLE_STANDBY) != nil {
		t.Errorf("the followers are %v, expected standby %s and no learner", edit.record.Followers, witness.Member.Node)
	}
}
