package controller

import (
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/network/networktest"
	"github.com/epochvol/epochvol/internal/security"
)

func TestControllerRefusesAnotherProcessAtAnAddress(t *testing.T) {
	c := startTestCluster(t, true)
	_ = c.stopController(2, syscall.SIGKILL)
	checkError(t, c.nodeListeners[2].Close())
	otherController := security.GetControllerIdentity("east-controller")
	otherNode := security.GetNodeIdentity("east-1")
	for name, test := range map[string]struct {
		address string
		other   security.Identity
	}{
		"api_address":     {c.config.Controllers[2].APIAddress, otherController},
		"quorum_address":  {c.config.Controllers[2].QuorumAddress, otherController},
		"control_address": {c.config.Nodes[2].ControlAddress, otherNode},
	} {
		t.Run(name, func(t *testing.T) {
			networktest.RequireRefusal(t, c.config, test.address, test.other)
		})
	}
}
