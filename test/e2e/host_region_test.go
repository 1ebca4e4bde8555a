package e2e_test

import (
	"strings"
	"testing"
)

func TestMoveWarnsBeforeItSeparatesVolumeFromHost(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("data", "16MiB", "east", "--standby", "west", "--group", "shop")
	c.createVolume("log", "16MiB", "east", "--group", "shop")
	if result := c.tryCommand("attach", "log", "--listen", "127.0.0.1:0", "--region", "south"); result.err == nil ||
		!strings.Contains(result.stderr, "expected one of") {
		t.Fatalf("expected the refusal of an unknown region: %v", result)
	}
	h := c.startHost("--region", "west")
	h.addAttachment("log")
	if output := c.runCommand("volume", "show", "log"); !strings.Contains(output, " in west since ") {
		t.Fatalf("volume show lacks the host's region:\n%s", output)
	}
	for _, step := range []struct {
		command      string
		isSeparating bool
	}{
		{"volume switchover data", false}, {"region failback east", true},
		{"region evacuate east", false}, {"volume switchover data", true},
		{"volume switchover data", false}, {"region evacuate west", true},
	} {
		c.waitUntilProtected()
		result := c.tryCommand(strings.Fields(step.command)...)
		result.requireOutput(t)
		if strings.Contains(result.stderr, "separates log from host") != step.isSeparating {
			t.Fatalf("expected isSeparating=%t: %v", step.isSeparating, result)
		}
	}
}
