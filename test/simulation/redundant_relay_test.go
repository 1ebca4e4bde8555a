package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
)

const (
	catchUpVolumeCount        = 32
	catchUpHoleBytes          = catchUpVolumeCount * maxVolumeBytes
	catchUpLinkBytesPerSecond = 1 << 20
	// At this rate, the hole takes 21 s.
	slowCatchUpLinkBytesPerSecond = 192 << 10
)

// measureCatchUpTransfer returns what a standby receives from its owner and from its witness,
// as multiples of the data in its hole. The witness's session stalls after maxWitnessBytes.
func (c *scenario) measureCatchUpTransfer(backfillBytesPerSecond uint64, linkBytesPerSecond, maxWitnessBytes int) (ownerFactor, witnessFactor float64) {
	c.backfillRate, c.scrubRate, c.maxDiskLatency = backfillBytesPerSecond, 0, time.Millisecond
	c.restartWithCapacity(64 << 20)
	c.waitUntilRepaired()
	request := &epochvolv1.CreateVolumesRequest{Group: "large", Region: regionNames[east], StandbyRegion: regionNames[north]}
	for index := range catchUpVolumeCount {
		request.Names = append(request.Names, fmt.Sprint("volume-", index))
	}
	c.group = c.createGroup(request)
	c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[:1]) // A witness with the whole log makes no offer.
	c.task.SleepFor(3 * time.Second)
	c.blockSessions(func(from *endpoint) bool {
		return from.lane != replication.LaneLease && (from.node == c.standby || from.remote.node == c.standby)
	})
	c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
	c.task.SleepFor(2 * lossWindow)
	c.restartNode(c.standby)

	c.network.wanBytesPerSecond = linkBytesPerSecond
	receivedBytes := map[*node]int{}
	c.blockSessions(func(from *endpoint) bool {
		if from.isClosed || from.lane != replication.LaneBulk || from.remote.node != c.standby || from.remote.isClosed {
			return from.isClosed
		}
		// The backfill starts before the first offer arrives.
		if from.node == c.witness && receivedBytes[c.owner] < maxVolumeBytes {
			return true
		}
		if from.node == c.witness && receivedBytes[c.witness] >= maxWitnessBytes {
			return true
		}
		receivedBytes[from.node] += len(from.inFlight[0].data)
		return false
	})
	c.waitUntilTrue("the standby is complete", func() bool { return c.standby.instance != nil && c.hasWholeLog(c.standby) })
	c.task.SleepFor(5 * time.Second) // The replies in flight count too.
	c.blockSessions(nil)
	c.network.wanBytesPerSecond = 0

	ownerFactor, witnessFactor = float64(receivedBytes[c.owner])/catchUpHoleBytes, float64(receivedBytes[c.witness])/catchUpHoleBytes
	if ownerFactor+witnessFactor < 1 {
		c.reportFailure("ownerFactor=%.3f witnessFactor=%.3f, expected a sum of at least 1", ownerFactor, witnessFactor)
	}
	return ownerFactor, witnessFactor
}

func checkTransferFactor(transferFactor float64) error {
	const maxTransferFactor = 1.05
	if transferFactor > maxTransferFactor {
		return fmt.Errorf("transferFactor=%.3f, expected at most %g", transferFactor, maxTransferFactor)
	}
	return nil
}

func TestBackfillAtItsRateLimitTransfersDataOnce(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		ownerFactor, witnessFactor := c.measureCatchUpTransfer(catchUpLinkBytesPerSecond/4, catchUpLinkBytesPerSecond, math.MaxInt)
		c.requireSuccess(checkTransferFactor(ownerFactor + witnessFactor))
	})
}

func TestBackfillBelowItsRateLimitTransfersDataOnce(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		ownerFactor, witnessFactor := c.measureCatchUpTransfer(256<<20, catchUpLinkBytesPerSecond, math.MaxInt)
		c.requireSuccess(checkTransferFactor(ownerFactor + witnessFactor))
	})
}

func TestLongBackfillTransfersDataOnce(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		ownerFactor, witnessFactor := c.measureCatchUpTransfer(256<<20, slowCatchUpLinkBytesPerSecond, math.MaxInt)
		// The end of the relay must not discard the backfill's replies.
		c.requireSuccess(checkTransferFactor(ownerFactor))
		c.requireSuccess(checkTransferFactor(ownerFactor + witnessFactor))
	})
}

func TestBackfillSkipsWhatAFasterRelayHasTransferred(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const maxOwnerFactor = 0.8
		c.network.relayBytesPerSecond = catchUpLinkBytesPerSecond
		ownerFactor, witnessFactor := c.measureCatchUpTransfer(256<<20, slowCatchUpLinkBytesPerSecond/3, catchUpHoleBytes/2)
		if ownerFactor > maxOwnerFactor {
			c.reportFailure("ownerFactor=%.3f witnessFactor=%.3f, expected an ownerFactor of at most %g", ownerFactor, witnessFactor, maxOwnerFactor)
		}
	})
}
