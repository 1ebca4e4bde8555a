package simulation

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// loseVolatileSeal replaces the isolated owner, and restarts the standby without its seal.
// The returned function connects the old owner to the standby.
func (c *scenario) loseVolatileSeal() (connectStandby func()) {
	connectStandby = c.isolateOwnerBesideStalledStandby()
	c.waitUntilEpoch(c.group.record.Epoch + 1)
	c.requirePath("seal answered from memory")
	c.standby.cutPower()
	c.beginOutage(c.standby, 0)
	return connectStandby
}

// The standby's new record has no volatile_seal_incarnation.
func TestOldOwnerTakesNoLeaseFromAFollowerThatWasAddedAgain(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.loseVolatileSeal()
		c.drainAndRemoveNode(c.standby)
		c.addRemovedNode(c.task, c.standby)
		c.restartNode(c.standby)
		connectStandby()
		c.requireNoReadReply()
	})
}

// applyGrantEdit returns data, a message of a lease session, after networkState.editGrant.
func (s *simulation) applyGrantEdit(from *node, data []byte) []byte {
	header := s.decodeHeader(data)
	if header.GetLeaseGrant() == nil {
		return data
	}
	s.network.editGrant(from, header.GetLeaseGrant())
	encoded := wire.AppendPeerMessage(nil, header)
	prefix := binary.LittleEndian.AppendUint32(nil, uint32(len(encoded)))
	return append(binary.LittleEndian.AppendUint32(prefix, store.ComputeChecksum(encoded)), encoded...)
}

// useEarlierGrants gives the further grants of n the fields of 77829a80.
func (c *scenario) useEarlierGrants(n *node) {
	c.network.editGrant = func(from *node, grant *wire.LeaseGrant) {
		if from == n {
			grant.Incarnation, grant.MinListedIncarnation = 0, 0
		}
	}
}

func TestOldOwnerTakesNoLeaseFromAFollowerThatWasRolledBack(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.loseVolatileSeal()
		c.useEarlierGrants(c.standby)
		connectStandby()
		c.requireNoReadReply()
	})
}

// The owner has no grant that names the standby's process, and so could not recognize its successor.
func TestFollowerAnswersFromMemoryOnlyIfTheOwnerKnowsItsProcess(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.useEarlierGrants(c.standby)
		c.restartNode(c.standby)
		c.task.SleepFor(5 * time.Second)
		connectStandby := c.isolateOwnerBesideStalledStandby()
		epoch := c.group.record.Epoch
		c.task.SleepFor(10 * time.Second)
		if c.group.record.Epoch != epoch {
			c.reportFailure("the group has epoch %d, expected that epoch %d waits for a durable seal", c.group.record.Epoch, epoch)
		}
		c.standby.cutPower()
		c.beginOutage(c.standby, 0)
		connectStandby()
	})
}

func TestOwnerServesOnTheLeaseOfAFollowerThatWasRolledBack(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.waitUntilMirrorComplete()
		c.restartNode(c.standby)
		c.useEarlierGrants(c.standby)
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && (from.node.region == c.witness.region || from.remote.node.region == c.witness.region)
		})
		c.task.SleepFor(10 * time.Second)
		c.requireWritableOn(c.owner, time.Second)
	})
}
