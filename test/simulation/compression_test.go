package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/compression"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// The bits of a write's ID from randomPartShift say how many sixteenths of each sector are random.
	randomPartShift = 27
	// With databaseSixteenths, writes shrink to about a sixth, as those of PostgreSQL do.
	databaseSixteenths, incompressibleSixteenths = 2, 16
	// compressionTime is the time from a message's submission until the report of its size.
	compressionTime = 300 * time.Microsecond
)

// setRandomSixteenths applies to the later writes, and turns the network's compression on.
func (c *scenario) setRandomSixteenths(count uint32) {
	c.network.isCompressing = true
	c.clients.lastWriteID = c.clients.lastWriteID%(1<<randomPartShift) | count<<randomPartShift
}

func fillRandomPart(data []byte, writeID uint32, seed uint64) {
	var source rand.PCG
	source.Seed(seed, seed)
	for index := range len(data) / 8 * int(writeID>>randomPartShift) / incompressibleSixteenths {
		binary.LittleEndian.PutUint64(data[8*index:], source.Uint64())
	}
}

// compressMessage returns what compression removes from message, and reports that as the transport does.
func (e *endpoint) compressMessage(message *pool.Vector, messageBytes int) (savedBytes int) {
	s, i := e.node.simulation, e.instance
	if e.node.region == e.remote.node.region {
		return 0
	}
	if !s.network.isCompressing {
		return messageBytes * s.network.compressedPercent / 100
	}
	for start := 0; start < messageBytes; start += compression.MaxChunkBytes {
		end := min(start+compression.MaxChunkBytes, messageBytes)
		chunk := compression.Chunk{Message: message, Start: start, End: end}
		if encoded := compression.EncodeChunk(chunk); encoded != nil {
			savedBytes += chunk.End - chunk.Start - len(encoded.Data)
			encoded.ReleaseBuffer()
		}
	}
	if tag := message.Compression.Tag; tag != 0 && savedBytes > 0 {
		s.scheduleEvent(compressionTime, func() {
			i.PostCallback(func() { i.engine.HandleCompression(e, tag, savedBytes) })
		})
	}
	return savedBytes
}

// startOpenLoop submits writes of 32 KiB to connections in turn, and returns the times of their submission.
func (c *scenario) startOpenLoop(
	connections []*connection, bytesPerSecond int, duration time.Duration,
) map[*operation]time.Duration {
	const writeBytes, maxPendingCount = 8 * store.BlockSizeBytes, 256
	endTime, submitTimes := c.now+duration, map[*operation]time.Duration{}
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for index := 0; c.now < endTime; index++ {
			writing := connections[index%len(connections)]
			if writing.isUsable() && writing.pendingCount < maxPendingCount && writing.instance.pauseCount == 0 {
				submitTimes[c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes})] = c.now
			}
			task.SleepFor(writeBytes * time.Second / time.Duration(bytesPerSecond))
		}
	})
	return submitTimes
}

// The log of 260 ms at compressedLoadRate is several times the minimum budget, and its compressed size is below that.
const compressedLoadRate = 30_000_000

// requireWindowAfterFall lowers the links to a sixteenth of the compressed load, but not below the minimum.
func (c *scenario) requireWindowAfterFall(
	connections []*connection, nextSixteenths uint32, interruptOwner func(*scenario),
) {
	c.startOpenLoop(connections, compressedLoadRate, warmUpTime+time.Second)
	c.task.SleepFor(warmUpTime)
	c.setRandomSixteenths(nextSixteenths)
	c.network.wanBytesPerSecond = minPairBytesPerSecond
	c.rescheduleQueuedPackets()
	for _, writing := range connections { // A burst fills the budget.
		c.startClosedLoop(writing, 64, time.Second)
	}
	c.scheduleEvent(500*time.Millisecond, func() { interruptOwner(c) })
	if worstLag := c.measureWorstLag(connections, 2*lossWindow); worstLag >= lossWindow {
		c.reportFailure("worstLag=%s, expected less than %s", worstLag, lossWindow)
	}
	c.network.wanBytesPerSecond = 0
}

func TestLossWindowHoldsWhenTheBandwidthFallsUnderACompressedLoad(t *testing.T) {
	t.Parallel()
	interruptions := maps.Clone(ownerInterruptions)
	interruptions["loss of the standby"] = func(c *scenario) {
		c.standby.killProcess()
		c.beginOutage(c.standby, untilEnd)
	}
	for modelName := range uplinkModels { // A shared uplink takes the place of an interruption.
		interruptions[modelName] = ownerInterruptions["none"]
	}
	defaultNames := []string{
		"spare capacity, 16 sixteenths random, a larger share for the witness",
		"spare capacity, 2 sixteenths random, loss of the standby",
		"saturated, 2 sixteenths random, power loss",
	}
	for linkName, bytesPerSecond := range map[string]int{"spare capacity": 0, "saturated": 16 * minPairBytesPerSecond} {
		for _, nextSixteenths := range []uint32{databaseSixteenths, incompressibleSixteenths} {
			for interruptionName, interrupt := range interruptions {
				name := fmt.Sprintf("%s, %d sixteenths random, %s", linkName, nextSixteenths, interruptionName)
				if !slices.Contains(defaultNames, name) && !*runsAllInterruptions {
					continue
				}
				t.Run(name, func(t *testing.T) {
					runScenario(t, 2, time.Minute, func(c *scenario) {
						connections := c.prepareMirroredLinks(bytesPerSecond, 4)
						if applyModel := uplinkModels[interruptionName]; applyModel != nil {
							applyModel(c)
						}
						c.setRandomSixteenths(databaseSixteenths)
						for index := 0; bytesPerSecond > 0 && index < len(connections); index++ {
							c.startClosedLoop(connections[index], 64, warmUpTime)
						}
						c.requireWindowAfterFall(connections, nextSixteenths, interrupt)
					})
				})
			}
		}
	}
}

func TestLossWindowHoldsBesideAMirrorThatDoesNotCompress(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.owner.compression = config.CompressionAlways
		for _, n := range c.nodes {
			if n != c.owner && n.region == east {
				n.compression = config.CompressionOff
			}
		}
		connections := c.prepareMirroredLinks(0, 4)
		c.setRandomSixteenths(databaseSixteenths)
		c.requireWindowAfterFall(connections, databaseSixteenths, ownerInterruptions["kill"])
	})
}

// selectBusiestLink returns the most connections whose volumes have one standby node.
func selectBusiestLink(connections []*connection) (selected []*connection) {
	byStandby := map[string][]*connection{}
	for _, writing := range connections {
		name := writing.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member.Node
		byStandby[name] = append(byStandby[name], writing)
		if len(byStandby[name]) > len(selected) {
			selected = byStandby[name]
		}
	}
	return selected
}

func TestCompressionDelaysNoReply(t *testing.T) {
	t.Parallel()
	// No write may wait for another region, which takes at least 40 ms.
	const maxLatency = 20 * time.Millisecond
	for _, mirrorCompression := range []config.Compression{config.CompressionAuto, config.CompressionOff} {
		t.Run("mirror with "+mirrorCompression.String(), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				for _, n := range c.nodes {
					if n != c.owner && n.region == east {
						n.compression = mirrorCompression
					}
				}
				connections := selectBusiestLink(c.prepareMirroredLinks(0, 3))
				c.setRandomSixteenths(databaseSixteenths)
				c.network.localSender, c.network.localBytesPerSecond = c.owner.host, 100*fastBytesPerSecond
				startTime := c.now
				submitTimes := c.startOpenLoop(connections[1:], compressedLoadRate, warmUpTime+time.Second)
				c.task.SleepFor(warmUpTime + 500*time.Millisecond)
				// The burst of the idle volume fits in the budget of the log,
				// and on the wire only once it is compressed.
				for range 40 {
					request := nbd.Request{Command: nbd.CommandWrite, Length: 8 * store.BlockSizeBytes}
					submitTimes[c.submitRequest(connections[0], request)] = c.now
				}
				c.task.SleepFor(1500 * time.Millisecond)
				var worstLatency time.Duration
				for o, submitTime := range submitTimes {
					if !o.isAcknowledged {
						worstLatency = untilEnd
					} else if submitTime > startTime+warmUpTime {
						worstLatency = max(worstLatency, o.acknowledgeTime-submitTime)
					}
				}
				if worstLatency > maxLatency {
					c.reportFailure("worstLatency=%s, expected at most %s", worstLatency, maxLatency)
				}
			})
		})
	}
}
