package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"github.com/epochvol/epochvol/internal/localcluster"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// shortRegionTimeout is a value of --region-timeout for tests in which a failover is a step, not the subject.
const shortRegionTimeout = "5s"

// tryQemuIO runs commands on the image that imageArguments select. A read whose pattern differs fails.
func tryQemuIO(imageArguments []string, commands ...string) commandResult {
	arguments := slices.Clone(imageArguments)
	for _, command := range commands {
		arguments = append(arguments, "--cmd", command)
	}
	return executeProgram(nil, "qemu-io", arguments...)
}

func (c *testCluster) getURI(name string) string {
	c.t.Helper()
	return strings.TrimSpace(c.runCommand("volume", "uri", name))
}

// runOnVolume runs qemu-io commands on the volume's current URI.
func (c *testCluster) runOnVolume(name string, commands ...string) {
	c.t.Helper()
	tryQemuIO([]string{"--format", "raw", c.getURI(name)}, commands...).requireOutput(c.t)
}

// runOnReadOnlyExport runs qemu-io commands on a snapshot or a drill's copy.
func (c *testCluster) runOnReadOnlyExport(uri string, commands ...string) {
	c.t.Helper()
	tryQemuIO([]string{"--read-only", "--format", "raw", uri}, commands...).requireOutput(c.t)
}

// startGoClientWriter starts an appendWriter that follows the volume's owner.
func (c *testCluster) startGoClientWriter(name string) *appendWriter {
	c.t.Helper()
	device, err := c.openClient().OpenDevice(c.t.Context(), name)
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { device.Close() })
	return c.startAppendWriter(func(_ context.Context, data []byte, offset uint64) error {
		_, err := device.WriteAt(data, int64(offset))
		return err
	})
}

// waitUntilServedIn waits until every volume is served in region.
func (c *testCluster) waitUntilServedIn(region string) {
	c.t.Helper()
	c.waitForVolumes("an owner in "+region, func(v *volume) bool { return v.GetRegion() == region && v.GetIsServing() })
}

func (c *testCluster) findProcess(name string) localcluster.ProcessStatus {
	c.t.Helper()
	processes := c.getLocalStatus().Processes
	return processes[slices.IndexFunc(processes, func(process localcluster.ProcessStatus) bool { return process.Name == name })]
}

// terminateProcess sends SIGTERM to a node or controller, and waits until it has exited.
func (c *testCluster) terminateProcess(name string) {
	c.t.Helper()
	process := c.findProcess(name)
	if process.State != localcluster.StateRunning {
		c.t.Fatalf("process %s is %s, expected it to run", name, process.State)
	}
	requireSuccess(c.t, syscall.Kill(process.PID, syscall.SIGTERM))
	waitUntil(c.t, name+" has exited", func() error {
		if state := c.findProcess(name).State; state != localcluster.StateStopped {
			return fmt.Errorf("it is %s", state)
		}
		return nil
	})
}

func (c *testCluster) listControllerNames() (names []string) {
	for _, controller := range c.config.Controllers {
		names = append(names, controller.Name)
	}
	return names
}

// getHTTPAddresses returns the address of the metrics and health endpoints, by process name.
func (c *testCluster) getHTTPAddresses() map[string]string {
	addresses := map[string]string{}
	for _, node := range c.config.Nodes {
		addresses[node.Name] = node.ControlAddress
	}
	for _, controller := range c.config.Controllers {
		addresses[controller.Name] = controller.APIAddress
	}
	return addresses
}

// fetchPath requests path from a node or controller, as an administrator and on a new connection.
func (c *testCluster) fetchPath(processName, path string) (statusCode int, body string, err error) {
	clientNetwork, err := network.NewNetwork(c.config, security.Identity{Role: security.RoleAdministrator}, "")
	if err != nil {
		return 0, "", err
	}
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, clientNetwork.GetURL(c.getHTTPAddresses()[processName])+path, nil)
	if err != nil {
		return 0, "", err
	}
	request.Close = true
	server := security.GetNodeIdentity(processName)
	if _, err := c.config.FindController(processName); err == nil {
		server.Role = security.RoleController
	}
	httpClient := clientNetwork.NewHTTPClient(server, "")
	httpClient.Timeout = defaultTimeout
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// waitForResponse waits until path has the status code expectedCode, and a body that contains expectedText.
func (c *testCluster) waitForResponse(processName, path string, expectedCode int, expectedText string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%s of %s has status %d and contains %q", path, processName, expectedCode, expectedText), func() error {
		statusCode, body, err := c.fetchPath(processName, path)
		if err == nil && (statusCode != expectedCode || !strings.Contains(body, expectedText)) {
			return fmt.Errorf("status is %d, and the body is %.4000q", statusCode, body)
		}
		return err
	})
}

// waitForLiveBytes waits until the stores of all nodes together hold from minimumBytes to maximumBytes.
func (c *testCluster) waitForLiveBytes(minimumBytes, maximumBytes uint64) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("the stores hold %d to %d bytes", minimumBytes, maximumBytes), func() error {
		var liveBytes uint64
		nodes := c.getStatus().GetNodes()
		for _, node := range nodes {
			liveBytes += node.GetLiveBytes()
		}
		if liveBytes < minimumBytes || liveBytes > maximumBytes {
			return fmt.Errorf("they hold %d bytes: %v", liveBytes, nodes)
		}
		return nil
	})
}

// loadPage returns the document that Chromium has built from url after 5 s of its virtual time.
// Only 127.0.0.1 is reachable, also under the name rebound.test.
func (c *testCluster) loadPage(url string) string {
	c.t.Helper()
	return executeProgram(nil, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--user-data-dir="+c.t.TempDir(), "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-quic", "--no-proxy-server",
		"--host-resolver-rules=MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--virtual-time-budget=5000", "--dump-dom", url).requireOutput(c.t)
}
