package e2e_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/test/guest"
)

const watchdogUnitName = "epochvol-shutdown-watchdog.service"

var guestKernel = flag.String("guest-kernel", "", "Debian `metapackage` that replaces the kernel of every guest")

// buildStaticBinary builds the program as scripts/package does.
var buildStaticBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(binaryPath), "static", "epochvol")
	build := exec.Command("go", "build", "-buildvcs=false", "-trimpath", "-o", path, "../../cmd/epochvol")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
})

// guestHost is a guest that runs `epochvol attachment serve` with the package's unit and udev rules.
type guestHost struct {
	*guest.Guest
	t *testing.T
}

func (c *testCluster) startGuestHost(kernel string, packages ...string) *guestHost {
	c.t.Helper()
	return c.startGuestHostWithFiles(kernel, nil, packages...)
}

func (c *testCluster) startGuestHostWithFiles(
	kernel string, addedFiles map[string]guest.File, packages ...string,
) *guestHost {
	c.t.Helper()
	staticBinaryPath, err := buildStaticBinary()
	requireSuccess(c.t, err)
	readFile := func(path string, mode os.FileMode) guest.File {
		content, err := os.ReadFile(path)
		requireSuccess(c.t, err)
		return guest.File{Content: content, Mode: mode}
	}
	files := map[string]guest.File{
		"/usr/bin/epochvol":                               readFile(staticBinaryPath, 0o755),
		"/etc/epochvol/cluster.yaml":                      readFile(c.configPath, 0o644),
		"/usr/lib/systemd/system/epochvol-attach.service": readFile("../../packaging/systemd/epochvol-attach.service", 0o644),
		"/usr/lib/sysusers.d/epochvol.conf":               readFile("../../packaging/systemd/sysusers.conf", 0o644),
		"/usr/lib/udev/rules.d/60-epochvol.rules":         readFile("../../packaging/udev/60-epochvol.rules", 0o644),
	}
	files["/usr/lib/systemd/system/"+watchdogUnitName] = readFile("../../packaging/systemd/"+watchdogUnitName, 0o644)
	maps.Copy(files, addedFiles)
	options := guest.Options{Kernel: cmp.Or(*guestKernel, kernel), MemoryMiB: 512, Packages: packages, Files: files}
	h := &guestHost{guest.StartGuest(c.t, options), c.t}
	h.controlService("start")
	return h
}

// controlService runs a systemctl command after which the service runs, and waits until it answers.
func (h *guestHost) controlService(command string) {
	h.t.Helper()
	h.RunScript("systemctl " + command + " epochvol-attach; until epochvol attachment list; do sleep 0.2; done")
}

func (h *guestHost) expectError(script, expectedText string) {
	h.t.Helper()
	if output, err := h.TryScript(script); err == nil || !strings.Contains(output, expectedText) {
		h.t.Fatalf("`%s` printed %q (error: %v), expected an error with %q", script, output, err, expectedText)
	}
}

func (h *guestHost) expectOutput(script, expected string) {
	h.t.Helper()
	if actual := h.RunScript(script); actual != expected {
		h.t.Fatalf("`%s` printed %q, expected %q", script, actual, expected)
	}
}

func (h *guestHost) waitForSuccess(script string) {
	h.t.Helper()
	h.RunScript("until " + script + "; do sleep 0.2; done")
}

// waitForState also requires text in the error.
func (h *guestHost) waitForState(name, state, text string) (found attach.Status) {
	h.t.Helper()
	waitUntil(h.t, fmt.Sprintf("%s is %s with %q", name, state, text), func() error {
		statuses := decodeJSON[[]attach.Status](h.t, h.RunScript("epochvol attachment list --json"))
		for _, found = range statuses {
			if found.Name == name && found.State == state && strings.Contains(found.Error, text) {
				return nil
			}
		}
		return fmt.Errorf("the attachments are %+v", statuses)
	})
	return found
}

// addDevice returns /dev/nbdN, once udev has read it.
func (h *guestHost) addDevice(arguments string) string {
	h.t.Helper()
	return h.RunScript("epochvol attachment add " + arguments + " --device; udevadm settle")
}

// stopServiceWithPendingRequest leaves the process stopped by SIGSTOP, with a request of the device in its socket.
func (h *guestHost) stopServiceWithPendingRequest(devicePath string) {
	h.t.Helper()
	h.RunScript("systemctl kill --signal STOP epochvol-attach")
	h.waitForSuccess("grep -q '[1-9]' /sys/block/" + filepath.Base(devicePath) + "/inflight")
}

// guestWriter appends the next 1,000 numbers to a file and syncs it, until that fails or stopWriter.
type guestWriter struct {
	host *guestHost
	// statePath is the prefix of the files with its count of commits, its result and its request to stop.
	dataPath, statePath string
}

func (h *guestHost) startWriter(dataPath string) *guestWriter {
	h.t.Helper()
	w := &guestWriter{host: h, dataPath: dataPath, statePath: h.RunScript("mktemp -p /run")}
	h.RunScript(fmt.Sprintf(`data=%s state=%s count=0; echo 0 >$state
		while [ ! -e $state.stop ] || ! echo stopped >$state.result; do
			seq $((count * 1000 + 1)) $((count * 1000 + 1000)) >>$data && sync $data || { echo failed >$state.result; break; }
			echo $((count += 1)) >>$state
			sleep 0.1
		done 2>/dev/console &`, w.dataPath, w.statePath))
	w.expectProgress()
	return w
}

// expectProgress waits for a commit that starts after the call.
func (w *guestWriter) expectProgress() {
	w.host.t.Helper()
	w.host.RunScript(fmt.Sprintf(`state=%s; expected_count=$(($(tail -n 1 $state) + 2))
		until [ "$(tail -n 1 $state)" -ge $expected_count ]; do [ ! -e $state.result ]; sleep 0.2; done`, w.statePath))
}

func (w *guestWriter) expectResult(expected string) {
	w.host.t.Helper()
	w.host.waitForSuccess("[ -s " + w.statePath + ".result ]")
	w.host.expectOutput("cat "+w.statePath+".result", expected)
}

func (w *guestWriter) stopWriter() {
	w.host.t.Helper()
	w.host.RunScript("touch " + w.statePath + ".stop")
	w.expectResult("stopped")
}

// expectEveryCommit requires a new mount, so that it reads no cached page.
func (w *guestWriter) expectEveryCommit() {
	w.host.t.Helper()
	w.host.RunScript(fmt.Sprintf(`line_count=$(($(tail -n 1 %s) * 1000))
		[ "$(seq $line_count | md5sum)" = "$(head -n $line_count %s | md5sum)" ]`, w.statePath, w.dataPath))
}
