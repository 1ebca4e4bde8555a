package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/test/knownissue"
)

// db writes 400 KB/s. Two other volumes of its node saturate the links of 3 MB/s to both regions.
func TestSecondRemoteCopyKeepsUpBesideSaturatedLinks(t *testing.T) {
	const loadTime, sampleCount = 15 * time.Second, 40
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.backfillRate = 256 << 20
		c.prepareLinks(3_000_000)
		busyConnections := c.connectToNewVolumes(west, north)
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"db"}, Region: regionNames[east], StandbyRegion: regionNames[north], RemoteCopies: 2,
		})
		c.connectToOwner()
		c.startWriter(c.connection, 80*time.Millisecond, loadTime)
		for _, busy := range busyConnections {
			c.startClosedLoop(busy, 4, loadTime)
		}
		c.task.SleepFor(lossWindow)
		unprotectedCount := 0
		for range sampleCount {
			if c.getListedVolume().GetProtection() != "protected" {
				unprotectedCount++
			}
			c.task.SleepFor((loadTime - lossWindow) / sampleCount)
		}
		var err error
		if unprotectedCount > sampleCount/4 {
			err = fmt.Errorf("db was not protected in %d of %d listings", unprotectedCount, sampleCount)
		}
		knownissue.ExpectFailure(t, "A second remote copy falls behind while other volumes saturate both links", err, `not protected in`)
	})
}
