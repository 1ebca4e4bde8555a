package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/test/knownissue"
)

// offerRequests does what the NBD server does for a client that always has another request.
// It counts the requests that pass the volume's limits, and does not execute them.
func offerRequests(c *connection, command nbd.Command, length uint32, count *int) {
	resume := func() {
		*count++
		c.instance.PostCallback(func() { offerRequests(c, command, length, count) })
	}
	for range 100_000 { // The bound ends a run without a limit.
		if !c.isUsable() || c.export.ThrottleRequest(command, length, resume) {
			return
		}
		*count++
	}
}

// startLimitedLoad opens a connection that reads and one that writes, and returns their count.
func (c *scenario) startLimitedLoad(length uint32) *int {
	count := new(int)
	for _, command := range []nbd.Command{nbd.CommandRead, nbd.CommandWrite} {
		c.connectToOwner()
		offerRequests(c.connection, command, length, count)
	}
	return count
}

func (c *scenario) requireCountNear(actual int, expected float64) {
	if tolerance := 1 + expected/50; float64(actual) < expected-tolerance || float64(actual) > expected+tolerance {
		c.reportFailure("%d requests passed the limits, expected %.0f", actual, expected)
	}
}

// requireRequestRate uses the owner's clock, which may drift.
func (c *scenario) requireRequestRate(count *int, perSecond float64) {
	const duration = 4 * time.Second
	*count = 0
	c.task.SleepFor(duration)
	c.requireCountNear(*count, perSecond*duration.Seconds()*c.connection.instance.clockRate)
}

func (c *scenario) setLimits(iops, bandwidthBytes uint64) {
	c.updateVolume(&epochvolv1.UpdateVolumeRequest{MaxIops: &iops, MaxBandwidthBytes: &bandwidthBytes})
}

func TestLimitsApplyToAllOpenConnections(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const length = 1 << 20
		c.setLimits(0, 4096) // The first request would wait for 256 s.
		count := c.startLimitedLoad(length)
		c.requireRequestRate(count, 0)
		for _, limits := range [][3]uint64{{1, 0, 1}, {20_000, 0, 20_000}, {500, 100 * length, 100}, {0, 2 * length, 2}} {
			c.setLimits(limits[0], limits[1])
			c.requireRequestRate(count, float64(limits[2]))
		}
	})
}

func TestIdleVolumeSavesOneBurst(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.setLimits(1000, 4096)
		c.task.SleepFor(5 * time.Second)
		count := 0
		offerRequests(c.connection, nbd.CommandTrim, 1<<30, &count)
		c.requireCountNear(count, 1000*flow.BurstDuration.Seconds())
		c.connectToOwner()
		if c.connection.export.ThrottleRequest(nbd.CommandFlush, 0, func() {}) {
			c.reportFailure("a flush was throttled")
		}
	})
}

func TestLimitsSurviveHandoverAndFailover(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.setLimits(100, 0)
		c.waitUntilMirrorComplete()
		c.startLimitedLoad(4096)
		for _, replaceOwner := range []func(){
			func() { c.drainNode(c.owner) },
			func() { c.cutRegionPower(east, untilEnd) },
		} {
			epoch := c.group.record.Epoch
			replaceOwner()
			c.waitUntilEpoch(epoch + 1)
			c.requireRequestRate(c.startLimitedLoad(4096), 100)
		}
	})
}

// The server does not read a throttled connection, so the large requests may be those of closed ones.
func TestLargeRequestsDoNotStarveOtherConnections(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const bandwidthBytes, length, connectionCount = 1 << 20, 4096, 5
		c.setLimits(0, bandwidthBytes)
		for range connectionCount - 1 {
			offerRequests(c.connection, nbd.CommandRead, nbd.MaxPayloadBytes, new(int))
			c.connectToOwner()
		}
		count := 0
		offerRequests(c.connection, nbd.CommandWrite, length, &count)
		c.task.SleepFor(4 * time.Second)
		if expected := 3 * bandwidthBytes / connectionCount / length; count < expected {
			c.reportFailure("%d small writes passed the limit in 4 s, expected at least %d", count, expected)
		}
	})
}

func TestSnapshotReaderOfFormerOwnerSharesTheLimits(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const maxIOPS, seconds = 100, 4
		c.setLimits(maxIOPS, 0)
		reader := c.connectToNewSnapshot()
		c.switchOverToRegion(north)
		count := c.startLimitedLoad(4096)
		offerRequests(reader, nbd.CommandRead, 4096, count)
		*count = 0
		c.task.SleepFor(seconds * time.Second)
		var err error
		if expected := maxIOPS * seconds; *count > expected*5/4 {
			err = fmt.Errorf("%d requests passed the limits, expected %d", *count, expected)
		}
		knownissue.ExpectFailure(t, "A snapshot's reader at a former owner has limits of its own", err,
			"requests passed the limits")
	})
}
