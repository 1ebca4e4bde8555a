package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// connectToNewVolume creates a volume in east, and selects it.
func (c *scenario) connectToNewVolume(standbyRegion int, remoteCopyCount uint32) *connection {
	c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
		Names: []string{fmt.Sprint("volume-", len(c.groups))}, Region: regionNames[east],
		StandbyRegion: regionNames[standbyRegion], RemoteCopies: remoteCopyCount,
	})
	c.connectToOwner()
	return c.connection
}

// requireProtectedFor samples the protection of c.group.
func (c *scenario) requireProtectedFor(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(200 * time.Millisecond) {
		if volume := c.getListedVolume(); volume != nil && volume.Protection != "protected" {
			c.requireSuccess(fmt.Errorf("volume %s has protection=%q", volume.Name, volume.Protection))
		}
	}
}

// The last volume writes 400 KB/s. Two others of its node saturate the links of 3 MB/s to both regions.
func TestSecondRemoteCopyKeepsUpBesideSaturatedLinks(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const loadTime = 35 * time.Second
		c.backfillRate = 256 << 20
		c.prepareLinks(3_000_000)
		busyConnections := c.connectToNewVolumes(west, north)
		c.startWriter(c.connectToNewVolume(north, 2), 80*time.Millisecond, loadTime)
		for _, busy := range busyConnections {
			c.startClosedLoop(busy, 4, loadTime)
		}
		endTime := c.now + loadTime
		c.task.SleepFor(lossWindow)
		c.requireProtectedFor(2 * lossWindow)

		// The witness's backfill gets bandwidth too.
		c.markRegionImpaired(west, 3*time.Second)
		c.restartNode(c.listNodesOfRegion(west)[0])
		c.task.SleepFor(endTime - c.now - 3*time.Second)
		c.requireProtectedFor(2 * time.Second)
	})
}

// Each link carries the standby of one volume and the witness of the other.
func TestSecondRemoteCopiesShareSaturatedLinksAndKeepTheLossWindow(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const linkBytesPerSecond, loadTime = 8_000_000, 6 * time.Second
		c.callFaultPercent = 0
		c.prepareLinks(linkBytesPerSecond)
		connections := []*connection{c.connectToNewVolume(west, 2), c.connectToNewVolume(north, 2)}
		for _, busy := range connections {
			c.startClosedLoop(busy, 4, loadTime+2*time.Second)
		}
		c.task.SleepFor(loadTime / 2)
		c.requireProtectedFor(loadTime / 2)
		if a, b := len(connections[0].epoch.log), len(connections[1].epoch.log); max(a, b) > 2*min(a, b) {
			c.reportFailure("equal loads got %d and %d writes", a, b)
		}
		c.network.wanBytesPerSecond = linkBytesPerSecond / 16
		c.requireLossWindowFor(2 * lossWindow)
		c.network.wanBytesPerSecond = 0
	})
}

// The links have spare bandwidth, and fall to a sixteenth of what each carries with both copies.
func TestLossWindowHoldsWhenLinksWithSecondRemoteCopiesFall(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const loadBytesPerSecond = 16_000_000
		c.prepareLinks(fastBytesPerSecond)
		for _, region := range []int{west, north, west, north} {
			c.connectToNewVolume(region, 2)
		}
		c.group = c.groups[0]
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
		c.waitUntilRepaired()
		c.startMixedLoad(loadBytesPerSecond, 4*time.Second)
		c.task.SleepFor(1500 * time.Millisecond)
		c.network.wanBytesPerSecond = loadBytesPerSecond / 16
		c.requireLossWindowFor(2 * lossWindow)
		c.network.wanBytesPerSecond = 0
	})
}

// The second volume is paced by the link to north, and could fill the one to west with its second copy.
func TestSecondRemoteCopyLeavesBudgetToTheStandbysOnItsLink(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const loadTime = 6 * time.Second
		c.prepareLinks(8_000_000)
		single, double := c.connectToNewVolume(west, 1), c.connectToNewVolume(north, 2)
		c.startClosedLoop(single, 4, loadTime)
		c.startClosedLoop(double, 4, loadTime)
		c.task.SleepFor(loadTime)
		if writeCount, otherCount := len(single.epoch.log), len(double.epoch.log); writeCount < otherCount/5 {
			c.reportFailure("the volume with one remote copy got %d writes, and the other %d", writeCount, otherCount)
		}
	})
}
