package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// zeroRangesOfVolumes sends one request of lengthBytes for each strideBytes of each volume, from
// firstOffset on. It checks the volumes' content, and returns how many requests got ENOSPC.
func (c *scenario) zeroRangesOfVolumes(volumes []*wire.VolumeRecord, firstOffset, lengthBytes, strideBytes uint64) (refusedCount int) {
	for index, volume := range volumes {
		connection := c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, volume)
		c.requireSuccess(c.awaitConnection(c.task, connection))
		command := []nbd.Command{nbd.CommandTrim, nbd.CommandWriteZeroes}[index%2]
		for offset := firstOffset; offset+lengthBytes <= maxVolumeBytes; offset += strideBytes {
			zeroing := c.submitRequest(connection, nbd.Request{Command: command, Offset: offset, Length: uint32(lengthBytes)})
			if err := c.awaitOperation(c.task, zeroing); errors.Is(zeroing.request.Err, nbd.ErrNoSpace) {
				refusedCount++
			} else {
				c.requireSuccess(err)
			}
		}
		c.requireSuccess(c.awaitOperation(c.task, c.submitFullRead(connection)))
		connection.closeConnection()
	}
	return refusedCount
}

func (c *scenario) requireNoRefusal(refusedCount int) {
	if refusedCount > 0 {
		c.reportFailure("refusedCount=%d, expected no ENOSPC", refusedCount)
	}
}

func (c *scenario) waitUntilStoredBytes(maxBytes uint64) {
	for _, n := range []*node{c.owner, c.standby} {
		c.waitUntilTrue("node "+n.name+" stores no zeroed block", func() bool {
			storedBytes, _, err := n.instance.store.CountStoredBytes(c.group.id)
			return err == nil && storedBytes <= maxBytes
		})
	}
}

func TestZeroingOfUnwrittenRangesTakesNoSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(10)
		for _, n := range c.nodes {
			c.fillNodeExactly(n, 97)
		}
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, 7*sectorBytes, 10*sectorBytes, 4*store.BlockSizeBytes))
		c.waitUntilStoredBytes(0)
		span := c.owner.instance.getReplica(c.group).Ranges[0]
		changed, _, err := c.owner.instance.store.GetChanges(c.group.id, store.VolumeID(volumes[0].Id), 0, maxVolumeBlocks, span)
		if err != nil || len(changed) > 0 {
			c.reportFailure("changed=%v err=%v, expected no version", changed, err)
		}
	})
}

func TestZeroingOfSectorsFreesTheBlocksOfAFullOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(10)[:1]
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.fillNodeExactly(c.owner, 97)
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, 0, 4*sectorBytes, 4*sectorBytes))
		c.waitUntilStoredBytes(0)
	})
}

// The first trim leaves nothing for the others to free.
func TestOverlappingTrimsSucceedOnAFullOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(10)[:1]
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.fillNodeExactly(c.owner, 99)
		connection := c.openVolume(c.owner, c.group, volumes[0])
		c.requireSuccess(c.awaitConnection(c.task, connection))
		var trims []*operation
		for range 4 {
			trims = append(trims, c.submitRequest(connection, nbd.Request{Command: nbd.CommandTrim, Length: store.BlockSizeBytes}))
		}
		for _, trim := range trims {
			c.requireSuccess(c.awaitOperation(c.task, trim))
		}
	})
}

// The followers have no reserve left, but they have the space for overwrites.
func TestUnalignedZeroingFreesSpaceBeyondTheUsableSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(lossWindow)
		for _, n := range c.nodes {
			c.fillNodeExactly(n, 100)
		}
		c.task.SleepFor(lossWindow)
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, sectorBytes, maxVolumeBytes-2*sectorBytes, maxVolumeBytes))
		c.waitUntilStoredBytes(uint64(len(volumes)) * 2 * store.BlockSizeBytes)
	})
}

func TestUnalignedZeroingFreesSpaceWhenEveryNodeIsFull(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		for _, n := range c.nodes {
			c.fillNodeExactly(n, 97)
		}
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, sectorBytes, maxVolumeBytes-2*sectorBytes, maxVolumeBytes))
		c.waitUntilStoredBytes(uint64(len(volumes)) * 2 * store.BlockSizeBytes)
	})
}

// A snapshot retains the blocks, so each request stores two more.
func TestZeroingThatStoresBlocksObeysTheLimits(t *testing.T) {
	t.Parallel()
	for name, listFullNodes := range map[string]func(*scenario) []*node{
		"owner":     func(c *scenario) []*node { return []*node{c.owner} },
		"standby":   func(c *scenario) []*node { return []*node{c.standby} },
		"followers": func(c *scenario) []*node { return []*node{c.standby, c.witness} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.faults.allowsFullDisk = true
				volumes := c.useLargeGroup(30)
				c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
				c.snapshotLargeGroup()
				for _, n := range listFullNodes(c) {
					c.fillNodeExactly(n, 85)
				}
				c.zeroRangesOfVolumes(volumes, 7*sectorBytes, 2*sectorBytes, 2*store.BlockSizeBytes)
				for _, n := range c.nodes {
					if usage := n.instance.store.GetUsage(); usage.LiveBytes > usage.UsableBytes {
						c.reportFailure("node %s has liveBytes=%d, expected at most usableBytes=%d", n.name, usage.LiveBytes, usage.UsableBytes)
					}
				}
			})
		})
	}
}

// The requests exceed the number of waiting writes whose edges and lookups the owner prepares.
func TestQueuedZeroingsSeeTheWritesBeforeThem(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.connectToOwner()
		for range 20 {
			var last *operation
			for range 150 {
				last = c.submitRequest(c.connection, nbd.Request{
					Command: chooseItem(c.simulation, nbd.CommandWrite, nbd.CommandTrim, nbd.CommandWriteZeroes),
					Offset:  c.random.Uint64N(2*blockSectorCount) * sectorBytes,
					Length:  (1 + c.random.Uint32N(2*blockSectorCount)) * sectorBytes,
				})
			}
			c.requireSuccess(c.awaitOperation(c.task, last))
			c.requireSuccess(c.awaitOperation(c.task, c.submitFullRead(c.connection)))
		}
	})
}

// Each restart of the stream begins a range, which takes trims until the next write stops it.
func TestFullStandbyHasBoundedRanges(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.fillNodeExactly(c.standby, 97)
		for range 90 {
			c.writeBlocks(0)
			for range 8 {
				trim := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandTrim, Length: store.BlockSizeBytes})
				c.requireSuccess(c.awaitOperation(c.task, trim))
				c.task.SleepFor(300 * time.Millisecond)
			}
		}
		if rangeCount := len(c.standby.instance.getReplica(c.group).Ranges); rangeCount > 20 {
			c.reportFailure("rangeCount=%d, expected at most 20", rangeCount)
		}
	})
}

// Each request covers the last sector of a written block, and the hole after it.
func TestZeroingOfASectorAndAHoleSucceedsWhenEveryNodeIsFull(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const strideBytes = 4 * store.BlockSizeBytes
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(10)[:2]
		for _, volume := range volumes {
			for offset := uint64(0); offset < maxVolumeBytes; offset += strideBytes {
				request := nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: store.BlockSizeBytes}
				c.requireSuccess(c.writeAtOwner(c.group, volume, request))
			}
		}
		for _, n := range c.nodes {
			c.fillNodeExactly(n, 97)
		}
		c.task.SleepFor(lossWindow)
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, 7*sectorBytes, sectorBytes+2*store.BlockSizeBytes, strideBytes))
	})
}

// Each request covers one whole block, and one sector of zeros on either side.
func TestZeroingThatLeavesItsEdgesUnchangedNeedsNoSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const strideBytes = 4 * store.BlockSizeBytes
		c.faults.allowsFullDisk = true
		volumes := c.useLargeGroup(10)[:1]
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		for _, sector := range []uint64{7, 16} {
			c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, sector*sectorBytes, sectorBytes, strideBytes))
		}
		c.snapshotLargeGroup()
		c.fillNodeExactly(c.owner, 97)
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, 3*store.BlockSizeBytes, store.BlockSizeBytes, strideBytes))
		c.requireNoRefusal(c.zeroRangesOfVolumes(volumes, 7*sectorBytes, 10*sectorBytes, strideBytes))
	})
}

// Each edge has data in its covered sector, only elsewhere, or nowhere else. The model checks every replica.
func TestZeroingWithEachCombinationOfEdges(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const blockSectorCount = store.BlockSizeBytes / sectorBytes
		applyRequest := func(command nbd.Command, sector, sectorCount uint64) {
			request := nbd.Request{Command: command, Offset: sector * sectorBytes, Length: uint32(sectorCount * sectorBytes)}
			c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, request)))
		}
		for index := range uint64(18) {
			head, tail, tailSector := store.EdgeEffect(index%3), store.EdgeEffect(index/3%3), (1+index/9)*blockSectorCount
			prepareEdge := func(effect store.EdgeEffect, coveredSector, firstOtherSector uint64) {
				switch effect {
				case store.EdgeUnchanged:
					applyRequest(nbd.CommandTrim, coveredSector, 1)
				case store.EdgeZeroed:
					applyRequest(nbd.CommandTrim, firstOtherSector, blockSectorCount-1)
				}
			}
			applyRequest(nbd.CommandWrite, 0, 3*blockSectorCount)
			prepareEdge(head, blockSectorCount-1, 0)
			prepareEdge(tail, tailSector, tailSector+1)
			applyRequest(nbd.CommandTrim, blockSectorCount-1, tailSector-blockSectorCount+2)
			applyRequest(nbd.CommandRead, 0, 3*blockSectorCount)
		}
	})
}
