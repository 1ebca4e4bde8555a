package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

const slowNodeDetectionTarget = 10 * time.Second

// waitForHealthCause waits until `node list`, `status`, /readyz and the metrics name cause.
func (c *testCluster) waitForHealthCause(nodeName, cause string) {
	c.t.Helper()
	node, err := c.config.FindNode(nodeName)
	requireSuccess(c.t, err)
	httpClient := &http.Client{Timeout: defaultTimeout}
	waitUntil(c.t, nodeName+" is "+cause, func() error {
		response, err := httpClient.Get("http://" + node.ControlAddress + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		for _, output := range []string{string(body), c.runCommand("node", "list"), c.runCommand("status")} {
			if !strings.Contains(output, cause) {
				return fmt.Errorf("the output is %q", output)
			}
		}
		series := fmt.Sprintf("epochvol_unhealthy_nodes{cause=%q}", cause)
		if c.readMetric(c.getStatus().GetActiveController(), series) == 0 {
			return fmt.Errorf("%s is 0", series)
		}
		return err
	})
}

func (c *testCluster) waitUntilEastOwner(nodeName string) {
	c.t.Helper()
	c.waitForVolumes("owned by "+nodeName, func(v *volume) bool { return v.GetNode() == nodeName })
}

func TestSlowNodeIsNamedAndLosesItsVolumes(t *testing.T) {
	markParallel(t)
	for cause, flag := range map[string]string{
		"disk_slow": "--disk-iops=20", "network_slow": "--delay=50ms", "cpu_starved": "--cpu=10",
	} {
		t.Run(cause, func(t *testing.T) {
			c := startCluster(t, "--nodes-per-region", "2")
			load := c.startEastLoad()
			startTime := time.Now()
			load.injectFault("east", "slow", "east-1", flag)
			c.waitForHealthCause("east-1", cause)
			c.waitUntilEastOwner("east-2")
			reportDuration(t, "time until the last handover", time.Since(startTime), slowNodeDetectionTarget)
			moveSeries := `epochvol_moves_total{cause="slow_node"}`
			if c.readMetric(c.getStatus().GetActiveController(), moveSeries) == 0 {
				t.Errorf("%s is 0", moveSeries)
			}
			c.runLocal("slow", "east-1")
			load.stopAndCheckLossless()
		})
	}
}

func TestOwnerWithoutFilesLosesNoWrite(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2")
	load := c.startEastLoad()
	node, err := c.config.FindNode("east-1")
	requireSuccess(t, err)
	load.NoteFault("east")
	requireSuccess(t, os.Rename(node.DataDirectory, node.DataDirectory+".deleted"))
	requireSuccess(t, os.RemoveAll(node.DataDirectory+".deleted"))
	c.waitForHealthCause("east-1", "files_missing")
	c.waitUntilEastOwner("east-2")
	load.waitUntilWritable()
	load.stopAndCheckLossless()
}
