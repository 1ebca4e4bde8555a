package controller

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/security"
)

func TestCutOffLeaderStopsAnswering(t *testing.T) {
	c := startTestCluster(t, false)
	leader := c.waitForActiveController("no change", 0, 1, 2)
	others := []int{(leader + 1) % 3, (leader + 2) % 3}
	const regionMetric = `epochvol_region_state{region="east",state="active"} 1`
	if !strings.Contains(c.fetchText(leader, "/metrics"), regionMetric) || strings.Contains(c.fetchText(others[0], "/metrics"), regionMetric) {
		t.Fatalf("expected only the active controller to export %s", regionMetric)
	}
	listAbsentVolume := func(index int) error {
		_, err := epochvolv1connect.NewAdminServiceClient(c.httpClients[index], c.getURL(index)).ListVolumes(t.Context(), &epochvolv1.ListVolumesRequest{Names: []string{"absent"}})
		return err
	}
	// Only the leader's own wait for the nodes of a new quorum is excused. The forwarded call gets one attempt.
	c.waitUntil("the end of the leader's wait for its nodes", func() bool {
		return !strings.Contains(fmt.Sprint(listAbsentVolume(leader)), "the quorum is new")
	})
	if err := listAbsentVolume(others[0]); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("a forwarded call returned %v, expected the leader's not_found", err)
	}
	c.setPartitioned(true, leader, others...)
	cutTime := time.Now()
	c.waitForActiveController("a partition of the leader", others...)
	time.Sleep(time.Until(cutTime.Add(2100 * time.Millisecond)))
	if _, err := c.getStatus(leader); connect.CodeOf(err) != connect.CodeUnavailable || c.fetchText(leader, "/readyz") != "" || c.fetchText(leader, "/healthz") == "" {
		t.Fatalf("the cut-off leader returned %v, expected unavailable from a healthy process that is not ready", err)
	}
	c.setPartitioned(false, leader, others...)
	leader = c.waitForActiveController("healing", 0, 1, 2)

	checkError(t, c.processes[leader].Process.Signal(syscall.SIGSTOP))
	c.waitForActiveController("a pause of the leader", (leader+1)%3, (leader+2)%3)
	time.Sleep(2 * time.Second)
	checkError(t, c.processes[leader].Process.Signal(syscall.SIGCONT))
	if status, _ := c.getStatus(leader); status.GetActiveController() == c.config.Controllers[leader].Name {
		t.Fatal("the resumed leader answered from its own state")
	}
	leader = c.waitForActiveController("resuming", 0, 1, 2)
	startTime := time.Now()
	checkError(t, c.stopController(leader, syscall.SIGTERM))
	t.Logf("waited %.1f s for: the exit of the leader", time.Since(startTime).Seconds())
	c.waitForActiveController("the exit of the leader", (leader+1)%3, (leader+2)%3)
}

func TestCallsAreRelayedAroundACutLink(t *testing.T) {
	c := startTestCluster(t, true)
	leader := c.waitForActiveController("no change", 0, 1, 2)
	target := (leader + 1) % 3
	waitForRoute := func(isRelayed int) {
		metric := fmt.Sprintf("epochvol_controller_is_relaying{region=%q} %d", c.config.Regions[target], isRelayed)
		c.waitUntil(metric, func() bool { return strings.Contains(c.fetchText(leader, "/metrics"), metric) })
		callCount := c.nodes[target].callCount.Load()
		c.waitUntil("further calls to the node", func() bool { return c.nodes[target].callCount.Load() >= callCount+3 })
	}
	waitForRoute(0)
	c.setPartitioned(true, leader, target)
	waitForRoute(1)
	c.setPartitioned(false, leader, target)
	waitForRoute(0)
}

func TestWipedOrRestoredControllerRejoins(t *testing.T) {
	c := startTestCluster(t, false)
	index := (c.waitForActiveController("no change", 0, 1, 2) + 1) % 3
	directory := c.config.Controllers[index].DataDirectory
	restartController := func(event string, isReplaced bool, changeDirectory func()) {
		oldID := c.getMemberID(index)
		_ = c.stopController(index, syscall.SIGKILL)
		changeDirectory()
		c.startController(index, true)
		c.waitForActiveController(event, 0, 1, 2)
		if actual := c.getMemberID(index) != oldID; actual != isReplaced {
			t.Fatalf("after %s, replacement is %t, expected %t", event, actual, isReplaced)
		}
	}
	restartController("a restart", false, func() { checkError(t, os.CopyFS(directory+".backup", os.DirFS(directory))) })
	restartController("a restore", true, func() {
		checkError(t, os.RemoveAll(directory))
		checkError(t, os.Rename(directory+".backup", directory))
	})
	restartController("a wipe", true, func() { checkError(t, os.RemoveAll(directory)) })
	for index := range c.processes {
		_ = c.stopController(index, syscall.SIGKILL)
	}
	for index := range c.processes {
		c.startController(index, false)
	}
	c.waitForActiveController("a cold start", 0, 1, 2)
}

func TestQuorumFollowsARotationOfTheAuthority(t *testing.T) {
	c := startTestCluster(t, true)
	if c.fetchText(0, "/") == "" || c.fetchText(0, "/debug/pprof/") == "" {
		t.Fatal("an administrator is refused the status page or the profiles")
	}
	directory := c.config.Security.CertificateDirectory
	authority, err := security.OpenAuthority(directory)
	checkError(t, err)
	checkError(t, authority.AddKey(c.config.ClusterID))
	identities, err := security.ListIdentities(directory)
	checkError(t, err)
	for _, identity := range identities {
		checkError(t, authority.IssueForCluster(c.config, identity, security.DefaultValidity))
	}
	checkError(t, authority.RetireOldKeys())
	// The restarted controller has only the new authority, and its peers must dial it again.
	_ = c.stopController(0, syscall.SIGKILL)
	c.startController(0, false)
	c.waitForActiveController("a rotation", 0, 1, 2)
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
