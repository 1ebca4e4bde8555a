package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios no fault is outside the documented bounds, so checkShipped covers every write.

var runsAllInterruptions = flag.Bool("all-interruptions", false, "interrupt the owner in each way, under each load, after each delay")

// isQueued reports whether p, which e has sent from east to another region, still waits for the link.
func (c *scenario) isQueued(e *endpoint, p *packet) bool {
	to := e.remote.node.region
	return e.node.region == east && to != east && e.lane != replication.LaneLease && p.data != nil &&
		p.arrivalTime > c.now+c.network.latencies[east][to]*5/4
}

// rescheduleQueuedPackets follows a change of the rate or the queues of east's links.
func (c *scenario) rescheduleQueuedPackets() {
	if c.network.fairUplink != nil {
		return // It applies the present rate to each byte.
	}
	type queuedPacket struct {
		*packet
		from *endpoint
	}
	var queue []queuedPacket
	for _, n := range c.nodes {
		c.changeInstance(n, func(i *instance) {
			for _, e := range i.endpoints {
				for index := range e.inFlight {
					if c.isQueued(e, &e.inFlight[index]) {
						queue = append(queue, queuedPacket{&e.inFlight[index], e})
					}
				}
			}
		})
	}
	slices.SortStableFunc(queue, func(a, b queuedPacket) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	c.network.idleTimes[east] = [regionCount]time.Duration{}
	for _, p := range queue {
		from, to := p.from.node.host, p.from.remote.node.host
		delay := c.chooseLatency(from, to) + c.reserveBandwidth(from, to, len(p.data)-p.savedBytes)
		if p.arrivalTime = c.now + delay; p.packet == &p.from.inFlight[0] {
			c.scheduleEvent(delay, p.from.deliverNext)
		}
	}
}

// discardSendBuffers drops the queued packets of the selected sessions of the owner, as a crash or a reset does.
func (c *scenario) discardSendBuffers(isSelected func(*endpoint) bool) {
	c.discardSendBuffersOf(c.owner, isSelected)
}

func (c *scenario) discardSendBuffersOf(n *node, isSelected func(*endpoint) bool) {
	isChanged := false
	for _, e := range n.instance.endpoints {
		if count := len(e.inFlight); isSelected(e) {
			e.inFlight = slices.DeleteFunc(e.inFlight, func(p packet) bool { return c.isQueued(e, &p) })
			isChanged = isChanged || len(e.inFlight) < count
		}
	}
	if isChanged {
		c.rescheduleQueuedPackets()
	}
}

func isAnySession(*endpoint) bool { return true }

// reduceBandwidthToASixteenth also slows what is already queued.
func (c *scenario) reduceBandwidthToASixteenth() {
	c.network.wanBytesPerSecond /= 16
	c.rescheduleQueuedPackets()
}

func (c *scenario) crashOwner(outageDuration time.Duration) {
	c.discardSendBuffers(isAnySession)
	c.owner.killProcess()
	c.beginOutage(c.owner, outageDuration)
}

func (c *scenario) startOwnerChange(name string) {
	c.tasks.SpawnTask(func(task *eventloop.Task) { _ = ownerChanges[name](c, task) })
}

// ownerInterruptions are the events through which the loss window must hold.
var ownerInterruptions = map[string]func(*scenario){
	"none":    func(*scenario) {},
	"kill":    func(c *scenario) { c.crashOwner(untilEnd) },
	"restart": func(c *scenario) { c.crashOwner(300 * time.Millisecond) },
	"power loss": func(c *scenario) {
		c.discardSendBuffers(isAnySession)
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
	},
	"pause": func(c *scenario) {
		c.markNodeStopped(c.owner, untilEnd)
		c.pauseProcess(c.owner.instance.process, untilEnd)
		c.tasks.SpawnTask(func(task *eventloop.Task) { // The kernel still sends, and obeys a reset.
			for endTime := c.now + lossWindow; c.now < endTime; task.SleepFor(40 * time.Millisecond) {
				c.discardSendBuffers(func(e *endpoint) bool { return e.remote.isClosed })
			}
		})
	},
	"termination": func(c *scenario) { c.terminateNode(c.owner, time.Second) },
	"handover":    func(c *scenario) { c.startOwnerChange("handover") },
	"takeover":    func(c *scenario) { c.startOwnerChange("takeover") },
	"promotion":   func(c *scenario) { c.startOwnerChange("promotion") },
	"switchover":  func(c *scenario) { c.startOwnerChange("switchover") },
}

// prepareMirroredLinks returns connections to volumeCount volumes of c.owner, whose standby is c.standby.
func (c *scenario) prepareMirroredLinks(bytesPerSecond, volumeCount int) []*connection {
	return c.prepareStandbyRegions(bytesPerSecond, volumeCount, []int{north})
}

// prepareStandbyRegions returns connections to volumeCount volumes of c.owner. They take turns with standbyRegions, which begin with north.
func (c *scenario) prepareStandbyRegions(bytesPerSecond, volumeCount int, standbyRegions []int) (connections []*connection) {
	c.capacityBytes = 256 << 20
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
	first := c.group
	c.owner = c.findNode(first.record.Owner.Node)
	for index := 0; len(connections) < volumeCount; index++ {
		if index > 0 {
			standbyRegion := regionNames[standbyRegions[len(connections)%len(standbyRegions)]]
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("volume-", index)}, Region: regionNames[east], StandbyRegion: standbyRegion, RemoteCopies: 1,
			})
		}
		if c.group.record.Owner.Node == c.owner.name {
			c.connectToOwner()
			connections = append(connections, c.connection)
		}
	}
	c.group, c.connection = first, connections[0]
	if c.nodesPerRegion > 1 {
		c.waitUntilMirrorComplete()
	}
	c.network.wanBytesPerSecond, c.maxDiskLatency = bytesPerSecond, time.Millisecond
	c.task.SleepFor(2 * lossWindow)
	return connections
}

// startClosedLoop keeps queueDepth writes of 32 KiB pending on writing, for duration.
func (c *scenario) startClosedLoop(writing *connection, queueDepth int, duration time.Duration) {
	endTime := c.now + duration
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; c.now < endTime && writing.isUsable(); task.SleepFor(time.Millisecond) {
			for writing.pendingCount < queueDepth && writing.instance.pauseCount == 0 {
				c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: 8 * store.BlockSizeBytes})
			}
		}
	})
}

// measureWorstLag returns the longest time from the reply to a write of connections until another region has it.
func (c *scenario) measureWorstLag(connections []*connection, duration time.Duration) (worstLag time.Duration) {
	deliveredCounts := make([]int, len(connections))
	for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(10 * time.Millisecond) {
		for index, writing := range connections {
			for _, entry := range writing.epoch.log[deliveredCounts[index]:] {
				o := entry.operation
				if o != nil && !o.isAcknowledged {
					break
				}
				if o != nil && !c.hasLeftRegion(o) && !c.isBufferedRemotely(o) {
					worstLag = max(worstLag, c.now-o.acknowledgeTime)
					break
				}
				deliveredCounts[index]++
			}
		}
	}
	return worstLag
}

// slowLinkLoad saturates links of linkBytesPerSecond, with volumeCount volumes of one owner.
type slowLinkLoad struct {
	linkBytesPerSecond, volumeCount int
	// start returns when the links have just become as slow as the documented bounds permit.
	start func(*scenario, []*connection)
	// worstDelay is the time from then until the most harmful interruption.
	worstDelay     time.Duration
	standbyRegions []int
}

func (l slowLinkLoad) prepareVolumes(c *scenario) []*connection {
	return c.prepareStandbyRegions(l.linkBytesPerSecond, l.volumeCount, l.standbyRegions)
}

// spreadStandbys puts every second standby in west, so that each link has a budget of its own volumes.
func (l slowLinkLoad) spreadStandbys() slowLinkLoad {
	l.standbyRegions = []int{north, west}
	return l
}

const fastLinkBytesPerSecond, warmUpTime = 12_000_000, 2 * time.Second

// createFallingLoad has steadyCount volumes that write with queueDepth before the bandwidth falls, and burstCount that start after it.
func createFallingLoad(steadyCount, queueDepth, burstCount int, worstDelay time.Duration) slowLinkLoad {
	return slowLinkLoad{fastLinkBytesPerSecond, steadyCount + burstCount, func(c *scenario, connections []*connection) {
		for _, writing := range connections[:steadyCount] {
			c.startClosedLoop(writing, queueDepth, warmUpTime+time.Second)
		}
		c.task.SleepFor(warmUpTime)
		c.reduceBandwidthToASixteenth()
		for _, writing := range connections[steadyCount:] {
			c.startClosedLoop(writing, 64, time.Second)
		}
		if burstCount > 0 {
			c.task.SleepFor(20 * time.Millisecond)
		}
	}, worstDelay, []int{north}}
}

var slowLinkLoads = map[string]slowLinkLoad{
	"minimum budget": {minPairBytesPerSecond, 4, func(c *scenario, connections []*connection) {
		for _, writing := range connections {
			c.startClosedLoop(writing, 16, 100*time.Millisecond)
		}
		c.task.SleepFor(50 * time.Millisecond)
	}, 2500 * time.Millisecond, []int{north}},
	"one volume":                   createFallingLoad(1, 64, 0, 500*time.Millisecond),
	"four volumes":                 createFallingLoad(4, 16, 0, 500*time.Millisecond),
	"forty volumes":                createFallingLoad(40, 3, 0, 500*time.Millisecond),
	"burst beside a steady volume": createFallingLoad(1, 4, 3, 0),
	"bursts beside a busy volume":  createFallingLoad(1, 64, 12, 500*time.Millisecond),
	"four volumes on two links":    createFallingLoad(4, 32, 0, 500*time.Millisecond).spreadStandbys(),
	"forty volumes on two links":   createFallingLoad(40, 6, 0, 500*time.Millisecond).spreadStandbys(),
}

var interruptionDelays = []time.Duration{0, 500 * time.Millisecond, 2500 * time.Millisecond}

func TestLossWindowHoldsThroughEachInterruptionOfTheOwner(t *testing.T) {
	t.Parallel()
	for loadName, load := range slowLinkLoads {
		for name, interruptOwner := range ownerInterruptions {
			for _, delay := range interruptionDelays {
				isWorstCase := delay == load.worstDelay && (load.volumeCount <= 4 || name == "power loss" || name == "pause")
				// The restart follows a confirmed write whose reply waits, so the later writes have no reply either.
				isWorstCase = isWorstCase || loadName == "burst beside a steady volume" && name == "restart" && delay > time.Second
				if !isWorstCase && !*runsAllInterruptions {
					continue
				}
				t.Run(fmt.Sprint(loadName, ", ", name, " after ", delay), func(t *testing.T) {
					runScenario(t, 2, time.Minute, func(c *scenario) {
						connections := load.prepareVolumes(c)
						load.start(c, connections)
						c.scheduleEvent(delay, func() { interruptOwner(c) })
						worstLag := c.measureWorstLag(connections, 2*lossWindow)
						t.Logf("worstLag=%s", worstLag)
						c.network.wanBytesPerSecond = 0
						c.task.SleepFor(time.Second)
						for _, n := range c.nodes {
							// The reported lag ends with the confirmation, which can follow the delivery by a second.
							if n.instance != nil && worstLag < lossWindow-time.Second {
								c.requireBreachCount(n, 0)
							}
						}
					})
				})
			}
		}
	}
}

const largeVolumeBlockCount = 1024

// selectLargeVolume creates a volume that takes writes of several MiB, on links of bytesPerSecond.
func (c *scenario) selectLargeVolume(bytesPerSecond int) {
	c.prepareMirroredLinks(0, 1)
	c.selectNewVolume(largeVolumeBlockCount, 2)
	c.waitUntilMirrorComplete()
	c.network.wanBytesPerSecond = bytesPerSecond
}

// The mirror's horizon precedes the large write, although the write is confirmed.
func TestMirrorOffersTheWritesAfterAConfirmedLargeWrite(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.selectLargeVolume(8_000_000)
		c.dropControllerCalls()
		c.startClosedLoop(c.connection, 8, 2*time.Second)
		c.task.SleepFor(2600 * time.Millisecond)
		large := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 2112 << 10})
		c.waitUntilTrue("the large write has a sequence", func() bool { return large.sequence != 0 })
		for range 32 {
			c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 48 << 10})
		}
		for c.connection.epoch.acknowledged <= large.sequence {
			c.task.SleepFor(100 * time.Microsecond)
		}
		c.task.SleepFor(time.Millisecond)
		c.crashOwner(untilEnd)
		last := c.connection.epoch.log[c.connection.epoch.acknowledged-1].operation
		if !last.isAcknowledged || c.hasLeftRegion(last) {
			c.reportFailure("isAcknowledged=%t, and the scenario needs an acknowledged write that is in one region", last.isAcknowledged)
		}
		c.task.SleepFor(2 * lossWindow)
	})
}

func TestPartlySentWriteContinuesAfterTheOwnersCrash(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kill", "restart", "power loss", "switchover"} {
		for _, delay := range []time.Duration{300 * time.Millisecond, 2250 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				runScenario(t, 2, time.Minute, func(c *scenario) {
					c.selectLargeVolume(minPairBytesPerSecond)
					write := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 1200 << 10})
					c.requireSuccess(c.awaitOperation(c.task, write))
					if c.task.SleepFor(delay); c.hasLeftRegion(write) {
						c.reportFailure("the write has left after %s, and the scenario needs a partly sent one", delay)
					}
					ownerInterruptions[name](c)
					t.Logf("worstLag=%s", c.measureWorstLag([]*connection{c.connection}, 2*lossWindow))
				})
			})
		}
	}
}

// The standby answers the offer of the owner's pause only after the offer of its crash was made.
func TestReplyToAnOldTailOfferKeepsTheNewOne(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.dropControllerCalls()
		c.network.wanBytesPerSecond = minPairBytesPerSecond
		c.writeBlocks(2)
		c.task.SleepFor(15 * time.Millisecond)
		c.markNodeStopped(c.owner, 1200*time.Millisecond)
		c.pauseProcess(c.owner.instance.process, 1200*time.Millisecond)
		var replies []*endpoint
		c.network.isSessionBlocked = func(from *endpoint) bool {
			next := from.inFlight[0].data
			isHeld := from.remote.node == mirror && next != nil && c.decodeHeader(next).GetTailReply() != nil
			if isHeld && !slices.Contains(replies, from) {
				replies = append(replies, from)
			}
			return isHeld
		}
		c.task.SleepFor(1600 * time.Millisecond)
		c.startClosedLoop(c.connection, 16, time.Millisecond)
		c.task.SleepFor(50 * time.Millisecond)
		if len(replies) == 0 {
			c.reportFailure("no follower has answered an offer during the owner's pause")
			return
		}
		oldReply, session := replies[0].inFlight[0], replies[0]
		c.network.isSessionBlocked = nil
		c.crashOwner(untilEnd)
		// A copy of the reply arrives at every moment at which the new offer may begin.
		for range 100 {
			session.remote.receivePacket(oldReply.data, 0)
			c.task.SleepFor(10 * time.Millisecond)
		}
		c.task.SleepFor(2 * lossWindow)
	})
}

// The takeover waits for the standby, so the witness only buffers the tail.
func TestEmptiedOwnerDoesNotEndTheTailOffer(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.prepareMirroredLinks(minPairBytesPerSecond, 1)
		c.stopNode(c.standby)
		c.task.SleepFor(1500 * time.Millisecond)
		c.startClosedLoop(c.connection, 20, time.Millisecond)
		c.task.SleepFor(50 * time.Millisecond)
		c.crashOwner(4 * time.Second)
		c.countDiskLoss(c.owner)
		c.owner.replaceDisk(vfs.NewMemory())
		c.task.SleepFor(3 * lossWindow)
		c.requirePath("write buffered at the end of the loss window")
	})
}

// The mirror could have sent the write until its region was lost, long after the last contact with the owner.
func TestReportCountsTheLossWindowFromTheLossOfTheMirror(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return isSealCall(request) }
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.stopNode(c.owner)
		c.task.SleepFor(lossWindow + 3*time.Second)
		c.cutRegionPower(east, untilEnd)
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
		if report := c.getFailover("first"); report.MayExceedLossWindow != nil && !*report.MayExceedLossWindow {
			c.reportFailure("the report is %v, expected that may_exceed_loss_window is not false", report)
		}
	})
}

// An unsealed follower's records count as confirmed, although the owner's disk may lack a mirror's record.
func TestFollowerStoresNoBufferedTailBeforeItsSeal(t *testing.T) {
	t.Parallel()
	for operationCount := 15; operationCount <= 75; operationCount += 20 {
		t.Run(fmt.Sprint("power loss at disk operation ", operationCount), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.prepareMirroredLinks(0, 1)
				c.capacityBytes = 16 << 20 // A commit has 1/32 of it.
				c.restartNode(c.standby)
				c.task.SleepFor(2 * time.Second)
				c.dropControllerCalls()
				e, standby := c.group.getCurrentEpoch(), c.standby
				last := c.writeUnconfirmed(c.witness)
				for range 24 { // The tail needs several commits.
					last = c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 8 * store.BlockSizeBytes})
				}
				c.requireSuccess(c.awaitOperation(c.task, last))
				c.stopNode(c.owner)
				c.waitUntilTrue("the standby has buffered the tail", func() bool { return c.isBufferedRemotely(last) })
				sealing := standby.instance
				sealing.PostCallback(func() {
					sealing.crashCountdown = operationCount
					sealing.engine.HandleRequest(&wire.NodeRequest{
						FormatVersion: wire.FormatVersion, ClusterId: c.cluster.ClusterID, NodeName: standby.name, StoreId: sealing.getIdentity().StoreId,
						Kind: &wire.NodeRequest_Seal{Seal: &wire.SealRequest{Records: []*wire.GroupRecord{c.group.record}}},
					}, func(*wire.NodeResponse) {})
				})
				c.waitUntilTrue("the standby has restarted", func() bool { return standby.instance != nil && standby.instance != sealing })
				if replica := standby.instance.getReplica(c.group); replica.SealedEpoch < e.number && getReplicaEnd(replica.ReplicaState) > e.confirmed {
					c.reportFailure("the unsealed standby has ranges %v, expected an end of %d", replica.Ranges, e.confirmed)
				}
			})
		})
	}
}

func TestUnregisteredOwnerOffersItsTailToTheSpare(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failRegionAndSettle(north)
		spare, mirror := c.findFollower(wire.Role_ROLE_SPARE), c.findFollower(wire.Role_ROLE_MIRROR)
		c.dropControllerCalls()
		write := c.writeUnconfirmed(c.findFollower(wire.Role_ROLE_WITNESS))
		c.stopNode(mirror)
		c.restartNode(c.owner)
		c.task.SleepFor(lossWindow)
		if end := uint64(spare.instance.engine.GetTailEnd(c.group.id)); end < write.sequence {
			c.reportFailure("the spare's tail ends at %d, expected sequence %d", end, write.sequence)
		}
	})
}

// The owner reaches only its mirror, so only the seal starts the mirror's offer.
func TestSealedMirrorSuppliesTheTailOfAnOwnerThatItHears(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetFetch() != nil }
		write := c.writeUnconfirmed(nil)
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && from.node.region != from.remote.node.region
		})
		c.startOwnerChange("takeover")
		c.requireWriteSurvives(write)
	})
}
