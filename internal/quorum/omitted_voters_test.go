package quorum

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// startObservedCluster returns once member 0 has stored the addresses of the first configuration.
func startObservedCluster(t *testing.T) *testCluster {
	c := startTestCluster(t)
	c.putKey(0, "a")
	c.waitUntilObserved(0, 1)
	return c
}

// startWithoutOtherVoters starts member 0 with a configuration that lists no majority of the voters.
func (c *testCluster) startWithoutOtherVoters() {
	oldConfig := c.config
	c.editController(0)
	c.config.Controllers = c.config.Controllers[:1]
	c.startMembers(false, 0)
	c.config = oldConfig
}

func TestConfigurationThatOmitsAVoterMayChangeNoOtherController(t *testing.T) {
	t.Parallel()
	c := startObservedCluster(t)
	c.stopMembers(0)
	oldConfig := c.config
	for name, editConfig := range map[string]func(){
		"new name": func() { c.editController(2).Name = "renamed" },
		"new address": func() {
			c.editController(1).APIAddress = oldConfig.Controllers[2].APIAddress
			c.config.Controllers = c.config.Controllers[:2]
		},
	} {
		editConfig()
		options := c.members[1].options
		options.Cluster, options.Name = c.config, c.config.Controllers[0].Name
		options.Logger, options.Registerer = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
		if _, err := NewMember(options); !strings.Contains(fmt.Sprint(err), "quorum remove controller-2") {
			t.Errorf("%s: NewMember returned %v, expected a refusal that names the removal", name, err)
		}
		c.config = oldConfig
	}
	c.startMembers(false, 0)
	c.checkKeys(0, "a")
}

func TestConfigurationThatOmitsAMajorityOfVoters(t *testing.T) {
	t.Parallel()
	c := startObservedCluster(t)
	c.stopMembers(0)
	c.startWithoutOtherVoters()
	c.checkKeys(0, "a")
	c.waitUntil("one member remains", func() bool { return c.countMembers(0) == 1 })
}

func TestAddressesOfOmittedVotersSurviveSecondRestart(t *testing.T) {
	t.Parallel()
	c := startObservedCluster(t)
	c.stopMembers(0, 1, 2)
	c.startWithoutOtherVoters()
	c.stopMembers(0)
	c.startWithoutOtherVoters()
	if actual := len(c.members[0].peers); actual != 2 {
		t.Fatalf("member 0 calls %d peers, expected the 2 omitted voters", actual)
	}
	c.startMembers(false, 1, 2)
	c.checkKeys(0, "a")
}

func TestStoppedUnconfiguredVoterIsRemovedWhileAnotherMemberIsDown(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, 1)
	c.stopMembers(0, 1, 2)
	absentLearner := c.config.Controllers[3]
	*c.editController(2) = absentLearner
	c.config.Controllers = c.config.Controllers[:3]
	c.startMembers(false, 0, 1)
	c.putKey(0, "b")
	c.waitUntil("three members remain", func() bool { return c.countMembers(0) == 3 })
}
