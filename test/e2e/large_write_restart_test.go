package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/test/knownissue"
)

func checkNextEpochOmitsLargeWrite(t *testing.T, changeOwner func(c *testCluster, ownerName string)) (err error) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", "1m")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.createVolume("other", "1GiB", "east", "--standby", "west")
	ownerName := c.getVolume("db").GetNode()
	checkWrite := c.startSlowLargeWrite()
	c.startRandomWrite("other", blockBytes)() // Its commit follows that of the large write.
	c.runLocal("link", "west", "north", "--bandwidth", "1MB")
	changeOwner(c, ownerName)
	c.setEastBandwidth("3MB")
	after := c.waitForVolume("db", "a new epoch", func(v *volume) bool { return v.GetEpoch() > 1 && v.GetIsServing() })
	if after.GetGeneration() != 1 {
		t.Errorf("generation=%d, expected 1", after.GetGeneration())
	}
	if after.GetConfirmedSequence() != 1 {
		err = fmt.Errorf("the volume is {%v}, expected that it serves before the write's confirmation", after)
	}
	c.setEastBandwidth("100MB")
	c.runLocal("link", "west", "north", "--bandwidth", "100MB")
	checkWrite() // The device resends it.
	c.verifyVolumes()
	return err
}

func TestRestartedOwnerServesWithoutAnUnconfirmedLargeWrite(t *testing.T) {
	err := checkNextEpochOmitsLargeWrite(t, func(c *testCluster, ownerName string) {
		c.runLocal("kill", ownerName)
		c.runLocal("start", ownerName)
	})
	knownissue.ExpectFailure(t, "A restart waits for a large write", err,
		"expected that it serves before the write's confirmation")
}

func TestSwitchoverOmitsAnUnconfirmedLargeWrite(t *testing.T) {
	err := checkNextEpochOmitsLargeWrite(t, func(c *testCluster, _ string) { c.runCommand("volume", "switchover", "db") })
	if err != nil {
		t.Error(err)
	}
}

// The absent witness may have confirmed the write, so the next epoch inherits and delivers it.
func TestCrashCountsNoBreachForAnInheritedLargeWrite(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--region-timeout", "5m")
	c.createVolume("db", "1GiB", "east", "--standby", "west")
	c.createVolume("other", "1GiB", "east", "--standby", "west")
	before := c.getVolume("db")
	checkWrite := c.startSlowLargeWrite()
	c.startRandomWrite("other", blockBytes)() // Its commit follows that of the large write.
	c.waitForVolume("other", "a confirmed write", func(v *volume) bool { return v.GetConfirmedSequence() == 1 })
	c.runLocal("kill", before.GetNode())
	c.runLocal("kill", before.GetWitnessNode())
	time.Sleep(replication.LossWindow + time.Second)
	c.setEastBandwidth("100MB")
	c.runLocal("start", before.GetNode())
	checkWrite()
	for _, series := range []string{"epochvol_written_blocks_total", "epochvol_lag_breaches_total"} {
		if value := c.readMetric(before.GetNode(), series); value != 0 {
			t.Errorf("%s=%g after the restart, expected 0", series, value)
		}
	}
}
