package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestSecondRemoteCopyFailsOverWithoutStandby(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2", "--region-timeout", "3s")
	c.createVolume("created", "1GiB", "east", "--standby", "west", "--mode", "sync")
	c.createVolume("updated", "1GiB", "east", "--standby", "west", "--mode", "sync", "--remote-copies", "1")
	names := []string{"created", "updated"}
	for _, name := range names {
		c.runOnVolume(name, "write -P 1 0 4M", "flush")
	}
	c.runCommand("volume", "update", "updated", "--remote-copies", "2")
	c.waitUntilProtected()
	for _, name := range names {
		witness := c.getVolume(name).GetWitnessNode()
		if output := c.runCommand("volume", "show", name); !strings.Contains(output, witness+" (full copy)") {
			t.Errorf("volume show printed %q, expected a full copy on %s", output, witness)
		}
		if output := c.runCommand("volume", "verify", name); !strings.Contains(output, witness) {
			t.Errorf("volume verify printed %q, expected the node %s", output, witness)
		}
	}

	standby, admin := c.getVolume("updated").GetStandbyNode(), c.openClient()
	c.runLocal("kill", standby)
	for _, name := range names {
		c.runOnVolume(name, "write -P 2 4M 1M", "flush")
	}
	waitUntil(t, "the controller has found "+standby+" down", func() error {
		status, err := admin.GetStatus(t.Context(), &epochvolv1.GetStatusRequest{})
		for _, node := range status.GetNodes() {
			if node.GetName() == standby && node.GetState() != "down" {
				return fmt.Errorf("its state is %q", node.GetState())
			}
		}
		return err
	})
	for _, name := range names { // A volume has no estimate while a failover would wait for a node.
		c.waitForVolume(name, "an estimate", func(v *volume) bool { return v.EstimatedRecoverySeconds != nil })
	}
	c.runLocal("kill", "east")
	for _, name := range names {
		c.waitForVolume(name, "failed over", func(v *volume) bool { return v.GetRegion() != "east" && v.GetIsServing() })
		c.runOnVolume(name, "read -P 1 0 4M", "read -P 2 4M 1M", "write -P 3 0 4k", "flush")
	}
}
