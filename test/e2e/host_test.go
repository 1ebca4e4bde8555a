package e2e_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// testHost is the directory and the present process of `epochvol attachment serve`.
type testHost struct {
	t          *testing.T
	cluster    *testCluster
	directory  string
	process    *exec.Cmd
	serveFlags []string
}

func (c *testCluster) startHost(serveFlags ...string) *testHost {
	h := &testHost{t: c.t, cluster: c, directory: createSocketDirectory(c.t), serveFlags: serveFlags}
	c.t.Cleanup(func() { // A killed host leaves its position files in /dev/shm.
		if path, err := os.Readlink(filepath.Join(h.directory, "positions")); err == nil {
			requireSuccess(c.t, os.RemoveAll(path))
		}
	})
	h.startProcess()
	return h
}

func (h *testHost) startProcess() {
	process := exec.CommandContext(h.t.Context(), h.cluster.getBinaryPath(),
		"attachment", "serve", "--config", h.cluster.configPath, "--dir", h.directory)
	process.Args = append(process.Args, h.serveFlags...)
	process.Stderr = h.t.Output()
	process.Env = append(os.Environ(), "GORACE=halt_on_error=1")
	requireSuccess(h.t, process.Start())
	h.t.Cleanup(func() { _ = process.Wait() }) // It reports the kill.
	h.process = process
	waitUntil(h.t, "the host answers", func() error { return h.tryCommand("list").err })
}

func (h *testHost) stopProcess(signal syscall.Signal) {
	requireSuccess(h.t, h.process.Process.Signal(signal))
	if err := h.process.Wait(); signal != syscall.SIGKILL {
		requireSuccess(h.t, err)
	}
}

func (h *testHost) tryCommand(arguments ...string) commandResult {
	return h.cluster.tryCommand(slices.Concat([]string{"attachment", "--dir", h.directory}, arguments)...)
}

func (h *testHost) tryAdd(name string, flags ...string) commandResult {
	arguments := []string{"add", name, "--host", filepath.Base(h.directory), "--listen", filepath.Join(h.directory, name)}
	return h.tryCommand(append(arguments, flags...)...)
}

func (h *testHost) addAttachment(name string, flags ...string) (uri string) {
	h.t.Helper()
	return strings.TrimSpace(h.tryAdd(name, flags...).requireOutput(h.t))
}

func (h *testHost) listAttachments() []attach.Status {
	return decodeJSON[[]attach.Status](h.t, h.tryCommand("list", "--json").requireOutput(h.t))
}

// waitForState also requires text in the URI or in the error.
func (h *testHost) waitForState(name, state, text string) {
	h.t.Helper()
	waitUntil(h.t, fmt.Sprintf("%s is %s with %q", name, state, text), func() error {
		statuses := h.listAttachments()
		for _, status := range statuses {
			if status.Name == name && status.State == state && strings.Contains(status.URI+status.Error, text) {
				return nil
			}
		}
		return fmt.Errorf("the attachments are %+v", statuses)
	})
}

func writeText(t *testing.T, connection *nbd.Client, text string) {
	t.Helper()
	requireSuccess(t, connection.WriteData(t.Context(), []byte(text), 0))
	requireSuccess(t, connection.FlushWrites(t.Context()))
}

func expectText(t *testing.T, connection *nbd.Client, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if err := connection.ReadData(t.Context(), actual, 0); err != nil || !bytes.Equal(actual, []byte(expected)) {
		t.Fatalf("%s returned %q and %v, expected %q", connection.GetURI(), actual, err, expected)
	}
}

func expectRefusal(t *testing.T, uri, expectedText string) {
	t.Helper()
	if _, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{}); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("connecting to %s returned %v, expected %q", uri, err, expectedText)
	}
}

func TestHostAddsResumesAndRemovesAttachments(t *testing.T) {
	c := startRaceCheckedCluster(t, "--tls", "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	c.createVolume("list", "1GiB", "east")
	host, otherHost := c.startHost(), c.startHost()
	uri := host.addAttachment("db")
	host.addAttachment("list", "--takeover")
	writeText(t, c.dialExport(uri), "first")

	host.tryAdd("db").expectError(t, "already attached")
	host.tryAdd("unknown").expectError(t, "unknown")
	host.tryAdd("db+").expectError(t, "invalid snapshot name")
	host.tryCommand("add", "db").expectError(t, "missing --listen")
	host.tryCommand("remove", "unknown").expectError(t, "not attached")
	host.tryCommand("serve").expectError(t, "another process serves")
	otherHost.tryAdd("db", "--takeover", "--listen", filepath.Join(host.directory, "db")).expectError(t, "already in use")

	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		host.stopProcess(signal)
		host.tryCommand("list").expectError(t, "does not answer")
		otherHost.tryAdd("db").expectError(t, filepath.Base(host.directory))
		// The volume is free again at the restart, but the caches of its clients are outdated.
		otherHost.addAttachment("list", "--takeover")
		otherHost.tryCommand("remove", "list").requireOutput(t)
		host.startProcess()
		host.waitForState("db", "serving", uri)
		host.waitForState("list", "failed", "fenced")
		expectText(t, c.dialExport(uri), "first")
		host.addAttachment("list")
	}

	connection := c.dialExport(uri)
	single := startInteractiveProgram(t, binaryPath, "attach", "list", "--takeover", "--config", c.configPath, "--listen", "127.0.0.1:0")
	single.readThrough("/list@1\n")
	host.waitForState("list", "failed", "fenced")
	host.tryCommand("remove", "list").requireOutput(t)
	host.tryCommand("remove", "db").expectError(t, "in use")
	writeText(t, connection, "second")
	host.tryCommand("remove", "db", "--force").requireOutput(t)
	nbdtest.RequireError(t, connection.FlushWrites(t.Context()), nbd.ErrDisconnected)
	expectText(t, c.dialExport(otherHost.addAttachment("db")), "second")

	host.stopProcess(syscall.SIGKILL)
	host.startProcess()
	if statuses := host.listAttachments(); len(statuses) != 0 {
		t.Errorf("the attachments are %+v, expected none", statuses)
	}
	host.stopProcess(syscall.SIGTERM)
	requireSuccess(t, os.WriteFile(filepath.Join(host.directory, "attachments.json"), []byte(`{"version":9}`), 0o600))
	host.tryCommand("serve").expectError(t, "version is 9")
	requireSuccess(t, os.Chmod(host.directory, 0o750))
	host.tryCommand("serve").expectError(t, "expected mode 700")
}

func TestHostContinuesThroughStallAndNewGeneration(t *testing.T) {
	c := startRaceCheckedCluster(t, "--nodes-per-region", "1", "--region-timeout", shortRegionTimeout)
	c.createVolume("lost", "1GiB", "east")
	c.createVolume("other", "1GiB", "west", "--standby", "north")
	c.waitUntilProtected()
	host := c.startHost()
	oldURI := host.addAttachment("lost")
	lost, other := c.dialExport(oldURI), c.dialExport(host.addAttachment("other"))
	writeText(t, lost, "first")

	c.runLocal("pause", "east")
	payload := make([]byte, 1<<20)
	for range 64 { // These exceed the connection's limit.
		lost.SubmitRequest(&nbd.Request{Command: nbd.CommandWrite, Length: 1 << 20, Data: payload, OnComplete: func(*nbd.Request) {}})
	}
	writeText(t, other, "during the stall")

	newURI := strings.Replace(oldURI, "lost@1", "lost@2", 1)
	host.waitForState("lost", "serving", newURI)
	nbdtest.RequireError(t, lost.FlushWrites(t.Context()), nbd.ErrDisconnected)
	expectRefusal(t, oldURI, `serves only "lost@2"`)
	writeText(t, c.dialExport(newURI), "second")
	c.runCommand("volume", "delete", "lost", "--force", "--yes")
	host.waitForState("lost", "failed", "lost")
	expectText(t, other, "during the stall")
}

func TestHostServesSnapshots(t *testing.T) {
	requirePrograms(t, "nbdinfo")
	c := startRaceCheckedCluster(t, "--tls", "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	volume, host := c.dialExport(c.startHost().addAttachment("db")), c.startHost()
	writeText(t, volume, "first")
	c.runCommand("snapshot", "create", "db", "nightly")
	writeText(t, volume, "later")

	host.tryAdd("db+unknown").expectError(t, "has no snapshot")
	host.tryAdd("db+nightly", "--takeover").expectError(t, "only to a volume")
	uri := host.addAttachment("db+nightly")
	snapshot := c.dialExport(uri)
	expectText(t, snapshot, "first")
	nbdtest.RequireError(t, snapshot.WriteData(t.Context(), []byte("write"), 0), nbd.ErrNotPermitted)
	expectRefusal(t, strings.Replace(uri, "db+nightly", "db", 1), `serves only "db+nightly@`)
	host.tryCommand("remove", "db+nightly").expectError(t, "in use")
	extents := strings.Join(strings.Fields(executeProgram(nil, "nbdinfo", "--map", uri).requireOutput(t)), " ")
	if expected := "0 4096 0 data 4096 1073737728 3 hole,zero"; extents != expected {
		t.Errorf("the snapshot's map is %q, expected %q", extents, expected)
	}

	c.runCommand("snapshot", "create", "db", "later")
	changes := executeProgram(nil, "nbdinfo", "--map=qemu:dirty-bitmap:nightly", host.addAttachment("db+later"))
	extents = strings.Join(strings.Fields(changes.requireOutput(t)), " ")
	if expected := "0 4096 1 dirty 4096 1073737728 0 clean"; extents != expected {
		t.Errorf("the changed blocks are %q, expected %q", extents, expected)
	}

	c.runCommand("volume", "switchover", "db")
	expectText(t, c.dialExport(uri), "first")
	c.runCommand("snapshot", "delete", "db", "nightly", "--yes")
	c.runCommand("snapshot", "create", "db", "nightly")
	expectRefusal(t, uri, "created again")
	host.stopProcess(syscall.SIGTERM)
	host.startProcess()
	host.waitForState("db+nightly", "failed", "created again")
}

func TestManualExampleRestartsPostgresAfterRegionLoss(t *testing.T) {
	requirePrograms(t, "jq")
	if err := checkPostgresPrerequisites(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("the example needs root and PostgreSQL: %v", err)
	}
	markParallel(t)
	for _, mode := range []string{"async", "sync"} {
		t.Run(mode, func(t *testing.T) { runPostgresTakeover(t, mode) })
	}
}

func runPostgresTakeover(t *testing.T, mode string) {
	const targetSeconds = 20
	acquireClusterSlot(t)
	command := exec.CommandContext(t.Context(), "../../scripts/postgres-takeover", mode)
	command.Env, command.Stderr = append(os.Environ(), "EPOCHVOL="+binaryPath), t.Output()
	output, err := command.Output()
	requireSuccess(t, err)
	t.Logf("%s", output)
	var seconds float64
	_, err = fmt.Sscanf(string(output), "PostgreSQL answered after %f s", &seconds)
	requireSuccess(t, err)
	if *checksTargets && seconds > targetSeconds {
		t.Errorf("PostgreSQL answered after %.1f s, expected at most %d s", seconds, targetSeconds)
	}
}
