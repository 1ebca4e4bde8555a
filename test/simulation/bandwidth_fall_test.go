package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const (
	heavyVolumeCount        = 4
	remainingBytesPerSecond = 2_000_000
)

// startMixedLoad offers bytesPerSecond to heavy volumes, beside one light volume, for duration.
// The result receives each write of the light volume with the time of its submission.
func (c *scenario) startMixedLoad(bytesPerSecond int, duration time.Duration) map[*operation]time.Duration {
	const writerCount, writeBytes = 600, 8 * store.BlockSizeBytes
	connections := c.connectToVolumes(heavyVolumeCount + 1)
	interval := writerCount * writeBytes * time.Second / time.Duration(bytesPerSecond)
	endTime, submitTimes := c.now+duration, map[*operation]time.Duration{}
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; c.now < endTime; task.SleepFor(20 * time.Millisecond) {
			submitTimes[c.submitWrite(connections[heavyVolumeCount], 0)] = c.now
		}
	})
	for index := range writerCount {
		c.startWriter(connections[index%heavyVolumeCount], interval, endTime-c.now)
		c.task.SleepFor(interval / writerCount)
	}
	return submitTimes
}

// requireLossWindowFor fails if the loss of the home region at any time within duration would lose
// a write that is older than lossWindow.
func (c *scenario) requireLossWindowFor(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(10 * time.Millisecond) {
		for _, g := range c.groups {
			e := g.getCurrentEpoch()
			if e.confirmed >= e.acknowledged {
				continue
			}
			if age := c.now - e.log[e.confirmed].operation.acknowledgeTime; age >= lossWindow {
				c.reportFailure("sequence %d of %s is in no other region after %s", e.confirmed+1, e, age)
			}
		}
	}
}

func (c *scenario) prepareLinks(bytesPerSecond int) {
	c.restartWithCapacity(256 << 20)
	c.waitUntilRepaired()
	c.network.wanBytesPerSecond, c.maxDiskLatency = bytesPerSecond, time.Millisecond
}

func TestLossWindowHoldsWhenBandwidthFallsToASixteenth(t *testing.T) {
	t.Parallel()
	for name, rates := range map[string]struct{ link, load int }{
		"spare capacity": {fastBytesPerSecond, 33_000_000},
		"saturated":      {33_000_000, 99_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.prepareLinks(rates.link)
				c.startMixedLoad(rates.load, 3*time.Second)
				c.task.SleepFor(2 * time.Second)
				c.network.wanBytesPerSecond = remainingBytesPerSecond
				c.requireLossWindowFor(3 * lossWindow)
			})
		})
	}
}

// Each region is then the standby of half of the load, and the witness of the other half.
func TestLossWindowHoldsWhenBothLoadedLinksFallToASixteenth(t *testing.T) {
	const linkBytesPerSecond = 8_000_000
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(fastBytesPerSecond)
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
			Names: []string{"second", "third"}, SizeBytes: 8 * store.BlockSizeBytes,
			Region: regionNames[east], StandbyRegion: regionNames[west],
		})
		c.requireSuccess(err)
		c.startMixedLoad(2*linkBytesPerSecond, 4*time.Second)
		c.task.SleepFor(1500 * time.Millisecond)
		c.network.wanBytesPerSecond = linkBytesPerSecond / 16
		c.requireLossWindowFor(3 * lossWindow)
	})
}

func TestLossWindowHoldsWhenTheRemainingLinkIsTwelveTimesSlower(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(25_000_000)
		c.startMixedLoad(24_000_000, 4*time.Second)
		c.task.SleepFor(2 * time.Second)
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		c.network.wanBytesPerSecond = remainingBytesPerSecond
		c.requireLossWindowFor(3 * lossWindow)
	})
}

func TestLightVolumeKeepsLocalLatencyOnASaturatedLink(t *testing.T) {
	const minRoundTrip = 40 * time.Millisecond
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareLinks(12_000_000)
		submitTimes := c.startMixedLoad(36_000_000, 5*time.Second)
		steadyTime := c.now + 2*time.Second
		c.task.SleepFor(2 * lossWindow)
		for write, submitTime := range submitTimes {
			latency := write.acknowledgeTime - submitTime
			if !write.isAcknowledged || submitTime > steadyTime && latency >= minRoundTrip {
				c.reportFailure("%s has isAcknowledged=%t latency=%s, expected under %s",
					write, write.isAcknowledged, latency, minRoundTrip)
			}
		}
	})
}
