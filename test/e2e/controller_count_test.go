package e2e_test

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/test/loopback"
)

func (c *testCluster) addControllerToConfiguration(name, region string) {
	c.t.Helper()
	controller := config.Controller{Name: name, Region: region, DataDirectory: filepath.Join(c.directory, "data", name)}
	for _, address := range []*string{&controller.APIAddress, &controller.QuorumAddress} {
		listener, err := net.Listen("tcp", loopback.ChooseHost()+":0")
		requireSuccess(c.t, err)
		defer listener.Close()
		*address = listener.Addr().String()
	}
	c.config.Controllers = append(c.config.Controllers, controller)
}

func TestControllersAddedDuringRegionOutageSurviveAnotherLoss(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "west", "--standby", "north")
	c.runLocal("kill", "east")
	c.waitForWarning("the quorum has no slack: 2 of its 3 voters")

	originalControllers := c.config.Controllers
	c.addControllerToConfiguration("west-controller-2", "west")
	c.addControllerToConfiguration("north-controller-2", "north")
	requireSuccess(t, c.config.SaveFile(c.configPath))
	for _, controller := range originalControllers {
		if controller.Region != "east" {
			c.runLocal("kill", controller.Name)
			c.runLocal("start", controller.Name)
		}
	}
	c.runLocal("start", "west-controller-2")
	c.runLocal("start", "north-controller-2")
	waitUntil(t, "four of five voters are up", func() error {
		if warnings := strings.Join(c.getStatus().GetWarnings(), "\n"); strings.Contains(warnings, "no slack") {
			return fmt.Errorf("the warnings are %s", warnings)
		}
		return nil
	})

	c.runLocal("kill", c.getStatus().GetActiveController())
	c.waitForWarning("the quorum has no slack: 3 of its 5 voters")
	c.runCommand("volume", "resize", "db", "--size", "2GiB")
}
