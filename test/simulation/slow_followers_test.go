package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const heavyWriterCount, followerDelay = 20, 330 * time.Millisecond

// closedLoopWriter keeps queueDepth writes of writeBytes pending, and limits the time between replies.
type closedLoopWriter struct {
	class                      string
	connection                 *connection
	queueDepth                 int
	writeBytes                 uint32
	maxStallTime, progressTime time.Duration
}

func (c *scenario) runClosedLoopWriters(writers []*closedLoopWriter, duration time.Duration) error {
	for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(20 * time.Millisecond) {
		for _, w := range writers {
			for w.connection.pendingCount < w.queueDepth {
				c.submitRequest(w.connection, nbd.Request{Command: nbd.CommandWrite, Length: w.writeBytes})
				w.progressTime = c.now
			}
			if stallTime := c.now - w.progressTime; stallTime > w.maxStallTime {
				return fmt.Errorf("a %s volume has had no reply for %s, expected at most %s",
					w.class, stallTime, w.maxStallTime)
			}
		}
	}
	return nil
}

// createWritersOfTwoStandbys returns heavy and light writers whose standby is c.standby, and heavy
// ones whose standby is the other node of that region. c.owner owns all of their volumes.
func (c *scenario) createWritersOfTwoStandbys() []*closedLoopWriter {
	const lightCount, unaffectedCount = 2, 6
	var heavy, light, unaffected []*closedLoopWriter
	for index := 0; len(heavy) < heavyWriterCount; index++ {
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{fmt.Sprint("volume", index)}, Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		if !c.isOwnedBy(c.owner) {
			continue
		}
		c.connectToOwner()
		w := &closedLoopWriter{connection: c.connection, queueDepth: 4, writeBytes: maxVolumeBytes}
		switch {
		case c.findFollower(wire.Role_ROLE_STANDBY) != c.standby:
			w.class, w.maxStallTime = "unaffected", 1500*time.Millisecond
			unaffected = append(unaffected, w)
		case len(light) < lightCount:
			w.class, w.maxStallTime, w.queueDepth, w.writeBytes = "light", 3*time.Second, 1, store.BlockSizeBytes
			light = append(light, w)
		default:
			w.class, w.maxStallTime = "heavy", 5*time.Second
			heavy = append(heavy, w)
		}
	}
	return slices.Concat(heavy, light, unaffected[:unaffectedCount])
}

var followerFaults = map[string]func(*scenario, *node){
	"disk":    func(c *scenario, n *node) { c.addDelayFor(&n.instance.diskDelay, followerDelay, untilEnd) },
	"network": func(c *scenario, n *node) { c.addDelayFor(&n.instance.sendDelay, followerDelay, untilEnd) },
	"CPU": func(c *scenario, n *node) {
		c.limitCPU(n.instance.process, 30*time.Millisecond, followerDelay, untilEnd)
	},
}

// prepareOverload also stops the quorum, so that no node is declared slow, as when too many are.
func (c *scenario) prepareOverload() []*closedLoopWriter {
	c.capacityBytes = 256 << 20
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
	c.network.wanBytesPerSecond, c.maxDiskLatency = 12_000_000, time.Millisecond
	c.owner = c.findNode(c.group.record.Owner.Node)
	writers := c.createWritersOfTwoStandbys()
	c.incrementFor(&c.quorum.outageCount, untilEnd)
	return writers
}

// overloadSlowFollowers makes a standby and both witnesses confirm late, while the link to the
// standby's peer uses the whole budget of their region.
func (c *scenario) overloadSlowFollowers(injectFault func(*scenario, *node), duration time.Duration) {
	writers := c.prepareOverload()
	for _, n := range append(c.listNodesOfRegion(west), c.standby) {
		injectFault(c, n)
	}
	c.requireSuccess(c.runClosedLoopWriters(writers, duration))
}

func TestEveryVolumeProgressesBesideABusyLinkToTheSameRegion(t *testing.T) {
	t.Parallel()
	for name, injectFault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 2*time.Minute, func(c *scenario) { c.overloadSlowFollowers(injectFault, 20*time.Second) })
		})
	}
}

func TestLossWindowHoldsWhenBandwidthFallsBesideStarvedVolumes(t *testing.T) {
	t.Parallel()
	for name, injectFault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 2*time.Minute, func(c *scenario) {
				c.overloadSlowFollowers(injectFault, 5*time.Second)
				c.network.wanBytesPerSecond = 2 * minPairBytesPerSecond
				c.requireLossWindowFor(2 * lossWindow)
			})
		})
	}
}
