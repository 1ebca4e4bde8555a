package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) setFailureDomain(n *node, domain string) {
	request := &epochvolv1.AddNodeRequest{
		Name: n.name, Region: regionNames[n.region], FailureDomain: domain,
		NbdAddress: n.name + ":1", PeerAddress: n.name + ":2", ControlAddress: n.name + ":3",
	}
	c.waitUntil(c.task, recoveryTimeout, func() error {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).AddNode, request)
		return err
	})
}

// requireComparisonAsMirror starts the former owner, whose region has the volume again.
func (c *scenario) requireComparisonAsMirror() {
	generation := c.group.record.Volumes[0].Generation
	c.endAllFaults()
	c.requireReferenceCopyKept()
	c.requireVolumeGeneration(generation + 1)
	if c.findFollower(wire.Role_ROLE_MIRROR) != c.owner {
		c.reportFailure("expected the reference as the mirror: %s", describeRecord(c.group.record))
	}
	c.requireSuccess(c.promoteGroup(c.task, c.group, true))
	c.requireCorrectCopies()
}

func TestReferenceInTheOwnersFailureDomainIsCompared(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.failOverFromDrainingOwner()
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue("east owns the volume", func() bool { return isOwnedByEast(c.group) })
		c.setFailureDomain(c.owner, "shared")
		c.setFailureDomain(c.findNode(c.group.record.Owner.Node), "shared")
		c.requireComparisonAsMirror()
	})
}

// Six of the seven nodes share a domain, in which none exchanges heartbeats with the third after it.
func TestReferenceThatIsNoHeartbeatPeerOfTheOwnerIsCompared(t *testing.T) {
	runScenario(t, 7, 3*time.Second, func(c *scenario) {
		nodes := c.listNodesOfRegion(east)
		separateIndex := slices.IndexFunc(nodes, func(n *node) bool { return n != c.owner })
		c.drainNode(nodes[separateIndex])
		nodes = slices.Delete(nodes, separateIndex, separateIndex+1)
		nextOwner := nodes[(slices.Index(nodes, c.owner)+3)%len(nodes)]
		for _, n := range nodes {
			if n != c.owner && n != nextOwner {
				c.drainNode(n)
			}
		}
		// Once they share the domain, the owner has no contact with nextOwner unless that is its mirror.
		c.waitUntilTrue(nextOwner.name+" is the mirror", func() bool {
			return c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode() == nextOwner.name
		})
		for _, n := range nodes {
			c.setFailureDomain(n, "shared")
		}
		c.failOverFromDrainingOwner()
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue(nextOwner.name+" owns the volume", func() bool { return c.isOwnedBy(nextOwner) })
		c.requireComparisonAsMirror()
	})
}
