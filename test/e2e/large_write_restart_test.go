package e2e_test

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestRestartedOwnerServesWithoutAnUnconfirmedLargeWrite(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", "1m")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.createVolume("other", "1GiB", "east", "--standby", "west")
	ownerName := c.getVolume("db").GetNode()
	checkWrite := c.startSlowLargeWrite()
	c.startRandomWrite("other", blockBytes)() // Its commit follows that of the large write.
	c.runLocal("kill", ownerName)
	c.runLocal("start", ownerName)
	c.setEastBandwidth("3MB")
	after := c.waitForVolume("db", "a new epoch", func(v *volume) bool { return v.GetEpoch() > 1 && v.GetIsServing() })
	var err error
	if after.GetConfirmedSequence() > 1 {
		err = errors.New("the volume served only after the large write had reached another region")
	}
	knownissue.ExpectFailure(t, "A restart or a switchover waits for a large write", err)
	c.setEastBandwidth("100MB")
	checkWrite()
}
