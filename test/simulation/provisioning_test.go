package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

var (
	provisionRequest = nbd.Request{Command: nbd.CommandWriteZeroes, ForbidsHole: true, Length: maxVolumeBytes}
	fullWriteRequest = nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes}
)

// isProvisioned takes the sequence of the last write to each sector of a block.
func (e *epochModel) isProvisioned(writers []uint16) bool {
	return !slices.ContainsFunc(writers, func(sequence uint16) bool {
		return sequence == 0 || e.log[sequence-1].operation == nil || !e.log[sequence-1].operation.request.ForbidsHole
	})
}

// countProvisioningBytes returns the size of the provisioned blocks in the groups of n.
func (s *simulation) countProvisioningBytes(n *node) (sizeBytes uint64) {
	if !s.clients.hasProvisioned {
		return 0
	}
	for _, g := range s.listLiveGroups() {
		if e := g.getCurrentEpoch(); slices.Contains(g.record.ListNodes(), n.name) {
			for _, volume := range g.record.Volumes {
				for writers := range slices.Chunk(e.getVolumeState(volume.Id, uint64(len(e.log)))[:], blockSectorCount) {
					if e.isProvisioned(writers) {
						sizeBytes += store.BlockSizeBytes
					}
				}
			}
		}
	}
	return sizeBytes
}

// submitToVolumes submits request to each of the volumes of g at once.
func (c *scenario) submitToVolumes(g *groupModel, request nbd.Request) (operations []*operation) {
	var connections []*connection
	for _, volume := range g.record.Volumes {
		connections = append(connections, c.requireAnswer(c.openVolume(c.findNode(g.record.Owner.Node), g, volume)))
	}
	for _, connection := range connections {
		operations = append(operations, c.submitRequest(connection, request))
	}
	return operations
}

// countRefusedVolumes executes request on one volume of g after another.
func (c *scenario) countRefusedVolumes(g *groupModel, request nbd.Request) (refusedCount int) {
	for _, volume := range g.record.Volumes {
		connection := c.requireAnswer(c.openVolume(c.findNode(g.record.Owner.Node), g, volume))
		refusedCount += c.countRefusals(c.submitRequest(connection, request))
		connection.closeConnection()
		c.task.SleepFor(300 * time.Millisecond)
	}
	return refusedCount
}

func (c *scenario) createSizedGroup(name string, percent uint64, region, standbyRegion int) *groupModel {
	return c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: name, Names: c.listVolumeNames(name, percent), Region: regionNames[region], StandbyRegion: regionNames[standbyRegion],
	})
}

// provisionLargeGroup provisions percent of a node.
func (c *scenario) provisionLargeGroup(percent uint64) {
	c.faults.allowsFullDisk, c.callFaultPercent = true, 0
	c.useLargeGroup(percent)
	c.requireNoRefusal(c.countRefusals(c.submitToVolumes(c.group, provisionRequest)...))
}

// requireRefusedGrowth writes g until it gets ENOSPC.
func (c *scenario) requireRefusedGrowth(g *groupModel) {
	if c.countRefusedVolumes(g, fullWriteRequest) == 0 {
		c.reportFailure("group %s has taken the provisioned space, expected ENOSPC", g.name)
	}
}

func TestProvisionedBlocksKeepTheirSpace(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fillerRegion, fillerStandbyRegion int
		before, after                     func(c *scenario)
	}{
		"on the owner":     {fillerRegion: east, fillerStandbyRegion: west},
		"on the standby":   {fillerRegion: north, fillerStandbyRegion: west},
		"under a snapshot": {fillerRegion: east, fillerStandbyRegion: west, before: (*scenario).snapshotLargeGroup},
		"after restarts": {fillerRegion: east, fillerStandbyRegion: west, before: func(c *scenario) {
			c.restartNode(c.standby)
			c.restartNode(c.owner)
			c.waitUntilEpoch(2)
			c.waitUntilRepaired()
		}},
		"after a failover": {fillerRegion: north, fillerStandbyRegion: east, after: func(c *scenario) {
			c.failHomeRegion()
			c.task.SleepFor(2 * lossWindow)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSmallScenario(t, 1, 10*time.Second, func(c *scenario) {
				filler := c.createSizedGroup("filler", 80, test.fillerRegion, test.fillerStandbyRegion)
				c.provisionLargeGroup(40)
				if test.before != nil {
					test.before(c)
				}
				c.requireRefusedGrowth(filler)
				if test.after != nil {
					test.after(c)
				}
				c.requireNoRefusal(c.countRefusedVolumes(c.group, fullWriteRequest))
			})
		})
	}
}

// The standby learns of the provisioning from a backfill, and later misses the writes to those blocks.
func TestFullStandbyCatchesUpOnProvisionedBlocks(t *testing.T) {
	runSmallScenario(t, 1, 10*time.Minute, func(c *scenario) {
		filler := c.createSizedGroup("filler", 80, north, east)
		c.useLargeGroup(25)
		missRequests := func(request nbd.Request) {
			c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
			c.task.SleepFor(2 * lossWindow)
			c.requireNoRefusal(c.countRefusedVolumes(c.group, request))
			c.task.SleepFor(2 * lossWindow)
			c.blockSessions(nil)
			c.waitUntilTrue("the standby has every write", func() bool { return c.hasWholeLog(c.standby) })
		}
		c.faults.allowsFullDisk = true
		missRequests(provisionRequest)
		c.requireSameAllocation(c.group)
		c.requireRefusedGrowth(filler)
		missRequests(fullWriteRequest)
	})
}

func TestZeroingWithAHoleReleasesProvisionedSpace(t *testing.T) {
	t.Parallel()
	for _, command := range []nbd.Command{nbd.CommandTrim, nbd.CommandWriteZeroes} {
		t.Run(command.String(), func(t *testing.T) {
			runSmallScenario(t, 1, time.Minute, func(c *scenario) {
				filler := c.createSizedGroup("filler", 70, east, north)
				c.provisionLargeGroup(50)
				c.requireRefusedGrowth(filler)
				c.applyToVolumes(c.group, command, c.group.record.Volumes)
				c.requireNoRefusal(c.countRefusedVolumes(filler, fullWriteRequest))
			})
		})
	}
}

func TestProvisioningCountsEachBlockOnce(t *testing.T) {
	runSmallScenario(t, 1, time.Minute, func(c *scenario) {
		c.provisionLargeGroup(70)
		unaligned := provisionRequest
		unaligned.Offset, unaligned.Length = sectorBytes, maxVolumeBytes-2*sectorBytes
		for _, request := range []nbd.Request{provisionRequest, unaligned, fullWriteRequest, provisionRequest} {
			c.requireNoRefusal(c.countRefusals(c.submitToVolumes(c.group, request)...))
		}
		filler := c.createSizedGroup("filler", 15, east, north)
		c.requireNoRefusal(c.countRefusals(c.submitToVolumes(filler, provisionRequest)...))
	})
}

// Each owner has room for its own group, and their standby for half of both.
func TestConcurrentProvisioningDoesNotOvercommitAStandby(t *testing.T) {
	runSmallScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		fromEast, fromWest := c.createSizedGroup("a", 80, east, north), c.createSizedGroup("b", 80, west, north)
		c.fillNodeExactly(c.standby, 10)
		operations := slices.Concat(c.submitToVolumes(fromEast, provisionRequest), c.submitToVolumes(fromWest, provisionRequest))
		provisionedBytes := uint64(len(operations)-c.countRefusals(operations...)) * maxVolumeBytes
		usage := c.standby.instance.store.GetUsage()
		limitBytes := capacity.RefusalLimit.GetBytes(usage.UsableBytes) - usage.LiveBytes
		if provisionedBytes > limitBytes+maxVolumeBytes/4 || provisionedBytes+3*maxVolumeBytes < limitBytes {
			c.reportFailure("provisionedBytes=%d, expected nearly limitBytes=%d", provisionedBytes, limitBytes)
		}
	})
}

// The mirror's node has room for half of the group.
func TestProvisioningFitsOnTheMirrorAndSurvivesItsTakeover(t *testing.T) {
	runSmallScenario(t, 2, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk, c.callFaultPercent = true, 0
		volumes := c.useLargeGroup(70)
		mirror, owner := c.waitUntilMirrorComplete(), c.findNode(c.group.record.Owner.Node)
		c.fillNodeExactly(mirror, 60)
		operations := c.submitToVolumes(c.group, provisionRequest)
		if refusedCount := c.countRefusals(operations...); refusedCount == 0 || refusedCount > len(volumes)*2/3 {
			c.reportFailure("refusedCount=%d, expected about half of %d", refusedCount, len(volumes))
		}
		c.task.SleepFor(2 * lossWindow)
		if count := mirror.instance.engine.GetMetrics().MirrorFallbackCount; count > 0 {
			c.reportFailure("the provisioning has evicted %d copies", count)
		}
		c.stopNode(owner)
		c.task.SleepFor(2 * lossWindow)
		if c.group.record.Owner.Node != mirror.name {
			c.reportFailure("the record is %s, expected the owner %s", describeRecord(c.group.record), mirror.name)
		}
		for index, volume := range volumes {
			if operations[index].request.Err == nil {
				c.applyToVolumes(c.group, nbd.CommandWrite, []*wire.VolumeRecord{volume})
			}
		}
	})
}

func TestDataEvictsAMirrorWhoseProvisionedBlocksNoLongerFit(t *testing.T) {
	runSmallScenario(t, 2, time.Minute, func(c *scenario) {
		c.provisionLargeGroup(50)
		mirror := c.waitUntilMirrorComplete()
		c.fillNodeExactly(mirror, 55)
		c.waitUntilTrue("the mirror has no copy", func() bool { return !c.hasMirrorCopy() })
		c.requireStableRecord()
	})
}

// requireSameAllocation compares the owner's allocation with that of each follower which has its whole log.
func (s *simulation) requireSameAllocation(g *groupModel) {
	owner := s.findNode(g.record.Owner.Node).instance
	ranges := owner.getReplica(g).Ranges
	listRuns := func(i *instance, volume *wire.VolumeRecord) (blocks []store.AllocationRun) {
		for len(blocks) < maxVolumeBlocks {
			start := uint64(len(blocks))
			runs, err := i.store.GetAllocation(g.id, store.VolumeID(volume.Id), start, maxVolumeBlocks-start, ranges[0].End)
			if err != nil {
				s.reportFailure("get the allocation of %s: %v", g.name, err)
				return nil
			}
			for _, run := range runs {
				blocks = append(blocks, slices.Repeat([]store.AllocationRun{{HasData: run.HasData, IsProvisioned: run.IsProvisioned}}, int(run.BlockCount))...)
			}
		}
		return blocks
	}
	for _, follower := range g.record.Followers {
		n := s.findNode(follower.Member.Node)
		if n.instance == nil || !slices.Equal(n.instance.getReplica(g).Ranges, ranges) {
			continue
		}
		for _, volume := range g.record.Volumes {
			expected, actual := listRuns(owner, volume), listRuns(n.instance, volume)
			if !slices.Equal(actual, expected) {
				s.reportFailure("node %s has the allocation %v of %s, expected %v", n.name, actual, volume.Name, expected)
			}
			if slices.Contains(actual, store.AllocationRun{IsProvisioned: true}) {
				s.countPath("provisioned blocks compared")
			}
		}
	}
}

func TestRandomFaultsWithProvisioning(t *testing.T) {
	t.Parallel()
	runSeedSubset(t, func(s *simulation) error {
		s.clients.provisionsBlocks = true
		if s.hasChance(50) {
			s.nodesPerRegion, s.capacityBytes = chooseItem(s, 1, 2), smallCapacityBytes
			return s.runScript(func(task *eventloop.Task) {
				s.runFillerScript(task, fillerSettings{percents: []uint64{86, 90, 97}, maxDuration: 20 * time.Second})
			})
		}
		return s.runScript(func(task *eventloop.Task) {
			s.startWorkload(task, 2)
			s.runFaults(task, chooseItem(s, 12*time.Second, 24*time.Second))
			s.checkLiveness(task)
		})
	}, "provisioned blocks compared")
}

// A synchronous volume's second remote copy is never evicted, so its node must keep the space too.
func TestProvisionedBlocksKeepTheirSpaceOnAFullWitness(t *testing.T) {
	runSmallScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk, c.callFaultPercent = true, 0
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "large", Names: c.listVolumeNames("large", 40), Mode: "sync", Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.requireRemoteCopies(c.group, 2)
		c.requireNoRefusal(c.countRefusedVolumes(c.group, provisionRequest))
		c.fillNodeExactly(c.witness, 55)
		c.stopNode(c.standby)
		c.task.SleepFor(lossWindow)
		c.requireNoRefusal(c.countRefusedVolumes(c.group, fullWriteRequest))
		c.waitUntilTrue("the witness has every write", func() bool { return c.hasWholeLog(c.witness) })
	})
}

func TestDataEvictsASecondRemoteCopyWhoseProvisionedBlocksNoLongerFit(t *testing.T) {
	runSmallScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk, c.callFaultPercent = true, 0
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "large", Names: c.listVolumeNames("large", 50), RemoteCopies: 2, Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.requireNoRefusal(c.countRefusedVolumes(c.group, provisionRequest))
		if c.task.SleepFor(lossWindow); c.group.record.FindFullWitness() == nil {
			c.reportFailure("the provisioning has evicted the second remote copy")
		}
		c.fillNodeExactly(c.witness, 55)
		c.waitUntilTrue("the witness has no copy", func() bool { return c.group.record.FindFullWitness() == nil })
		c.task.SleepFor(lossWindow)
		c.requireStableRecord()
		c.requireNoRefusal(c.countRefusedVolumes(c.group, fullWriteRequest))
	})
}
