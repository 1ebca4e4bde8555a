package e2e_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/localcluster"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/prerequisites"
)

const (
	// defaultTimeout bounds each command and each wait. It detects a hang, and measures no speed.
	defaultTimeout = 2 * time.Minute
	pollInterval   = 100 * time.Millisecond
	// coresPerCluster includes the cluster's load generator, which runs in this process under the race detector.
	coresPerCluster = 4
	// logDirectoryVariable selects where the logs of failed tests are kept. The default is the temporary directory.
	logDirectoryVariable = "EPOCHVOL_TEST_LOG_DIRECTORY"
	logTailLineCount     = 15
)

var (
	clusterSlots     *slotQueue
	clusterSlotCount = max(1, runtime.GOMAXPROCS(0)/coresPerCluster)
	crashPattern     = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)
)

// commandResult is the outcome of a process that has run to its end.
type commandResult struct {
	commandLine    string
	stdout, stderr string
	// err is nil for exit status 0.
	err error
}

func (r commandResult) String() string {
	return fmt.Sprintf("%s: error: %v\nstdout: %s\nstderr: %s", r.commandLine, r.err, r.stdout, r.stderr)
}

// executeProgram may be called on any goroutine, and in a cleanup function.
func executeProgram(environment []string, program string, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(context.Background(), defaultTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	// Without EPOCHVOL_CONFIG, a test could reach the developer's own cluster.
	command.Env = slices.Concat(os.Environ(), []string{"EPOCHVOL_CONFIG=", "EPOCHVOL_IDENTITY="}, environment)
	command.Stdout, command.Stderr = &stdout, &stderr
	// WaitDelay detects a child process that keeps the pipes open. It also bounds the time in which
	// this process must read the output after a normal exit.
	command.WaitDelay = defaultTimeout
	err := errors.Join(command.Run(), ctx.Err())
	return commandResult{filepath.Base(program) + " " + strings.Join(arguments, " "), stdout.String(), stderr.String(), err}
}

// requireOutput returns the standard output of a command that must have succeeded.
func (r commandResult) requireOutput(t *testing.T) string {
	t.Helper()
	if r.err != nil {
		t.Fatal(r)
	}
	return r.stdout
}

// expectError checks for an orderly failure whose standard error contains expectedText.
func (r commandResult) expectError(t *testing.T, expectedText string) {
	t.Helper()
	exitError, hasExited := errors.AsType[*exec.ExitError](r.err)
	if !hasExited || exitError.ExitCode() <= 0 || !strings.Contains(r.stderr, expectedText) || crashPattern.MatchString(r.stderr) {
		t.Errorf("expected an error with %q from %s", expectedText, r)
	}
}

func decodeJSON[Value any](t *testing.T, text string) Value {
	t.Helper()
	var value Value
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls checkCondition until it returns nil, and fails the test with its last error after defaultTimeout.
func waitUntil(t *testing.T, description string, checkCondition func() error) {
	t.Helper()
	deadline := time.Now().Add(defaultTimeout)
	for err := checkCondition(); err != nil; err = checkCondition() {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s: %v", defaultTimeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}

var requirePrograms = prerequisites.RequirePrograms

// testCluster is a local cluster that belongs to one test.
type testCluster struct {
	t             *testing.T
	directory     string
	configPath    string
	config        *config.Cluster
	isRaceChecked bool
	// wrapperPath, unless empty, is a script that runs the binary in the cluster's network namespace.
	wrapperPath string
}

func (c *testCluster) getBinaryPath() string {
	if c.isRaceChecked {
		return raceBinaryPath
	}
	return cmp.Or(c.wrapperPath, binaryPath)
}

// createSocketDirectory replaces t.TempDir, whose path can exceed the limit of a socket's address.
func createSocketDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "epochvol-") //nolint:usetesting // See above.
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, os.RemoveAll(directory)) })
	return directory
}

// markParallel makes the test parallel. With -targets, tests run one at a time.
// A test whose subtests start clusters must call it, or it delays every other test until they end.
func markParallel(t *testing.T) {
	if !*checksTargets {
		t.Parallel()
	}
}

// startCluster acquires a cluster slot, and runs `local up` with the flags.
// Each node has 1 GiB unless they say otherwise. The cluster ends with the test, or with the test process.
func startCluster(t *testing.T, flags ...string) *testCluster {
	t.Helper()
	return launchCluster(t, false, flags)
}

// startRaceCheckedCluster is startCluster with the binary at raceBinaryPath, if there is one. That
// binary needs several times the CPU time and memory, so it suits tests with a light load.
func startRaceCheckedCluster(t *testing.T, flags ...string) *testCluster {
	t.Helper()
	return launchCluster(t, raceBinaryPath != "", flags)
}

func launchCluster(t *testing.T, isRaceChecked bool, flags []string) *testCluster {
	t.Helper()
	acquireClusterSlot(t)
	c := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster"), isRaceChecked: isRaceChecked}
	c.configPath = filepath.Join(c.directory, "cluster.yaml")
	t.Cleanup(c.stopAndCheckLogs)
	c.bringUp(append([]string{"--capacity", "1GiB"}, flags...)...)
	var err error
	c.config, err = config.LoadFile(c.configPath)
	requireSuccess(t, err)
	return c
}

// bringUp runs `local up`.
func (c *testCluster) bringUp(flags ...string) string {
	c.t.Helper()
	return c.runLocal("up", append([]string{"--owner-pid", strconv.Itoa(os.Getpid())}, flags...)...)
}

func (c *testCluster) stopAndCheckLogs() {
	if result := c.tryLocal("down"); result.err != nil && c.config != nil {
		c.t.Error(result)
	}
	c.checkLogs()
}

// checkLogs fails the test if any process has panicked or raced, and keeps the logs of a failed test.
func (c *testCluster) checkLogs() {
	logPaths, _ := filepath.Glob(filepath.Join(c.directory, "logs", "*.log")) // The pattern is valid.
	var tails strings.Builder
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		if crash := crashPattern.Find(content); crash != nil || err != nil {
			c.t.Errorf("%s: %s (read error: %v)", filepath.Base(path), crash, err)
		}
		lines := slices.Collect(bytes.Lines(content))
		fmt.Fprintf(&tails, "--- end of %s\n%s", filepath.Base(path), bytes.Join(lines[max(0, len(lines)-logTailLineCount):], nil))
	}
	if c.t.Failed() && len(logPaths) > 0 {
		keptDirectory, err := c.keepLogs()
		c.t.Logf("\n%slogs are kept in %s (error: %v)", tails.String(), keptDirectory, err)
	}
}

func (c *testCluster) keepLogs() (string, error) {
	parent := os.Getenv(logDirectoryVariable)
	if parent != "" {
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return "", err
		}
	}
	directory, err := os.MkdirTemp(parent, "epochvol-"+strings.ReplaceAll(c.t.Name(), "/", "-")+"-")
	if err != nil {
		return "", err
	}
	return directory, os.CopyFS(directory, os.DirFS(filepath.Join(c.directory, "logs")))
}

// tryCommand runs epochvol against the cluster.
func (c *testCluster) tryCommand(arguments ...string) commandResult {
	return executeProgram([]string{"EPOCHVOL_CONFIG=" + c.configPath}, c.getBinaryPath(), arguments...)
}

// runCommand is tryCommand that must succeed. It returns the standard output.
func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	return c.tryCommand(arguments...).requireOutput(c.t)
}

// tryLocal runs `epochvol local SUBCOMMAND --dir DIRECTORY ARGUMENTS`.
func (c *testCluster) tryLocal(subcommand string, arguments ...string) commandResult {
	return executeProgram(nil, c.getBinaryPath(), append([]string{"local", subcommand, "--dir", c.directory}, arguments...)...)
}

// runLocal is tryLocal that must succeed. It returns the standard output.
func (c *testCluster) runLocal(subcommand string, arguments ...string) string {
	c.t.Helper()
	return c.tryLocal(subcommand, arguments...).requireOutput(c.t)
}

// runJSON runs a command with --json and decodes its output.
func runJSON[Value any](c *testCluster, arguments ...string) Value {
	c.t.Helper()
	return decodeJSON[Value](c.t, c.runCommand(append(arguments, "--json")...))
}

// volumeEntry holds the fields of `volume list --json` on which scripts depend.
type volumeEntry struct {
	Name          string   `json:"name"`
	URI           string   `json:"uri"`
	Region        string   `json:"region"`
	Node          string   `json:"node"`
	StandbyRegion string   `json:"standby_region"`
	Epoch         uint64   `json:"epoch"`
	Generation    uint64   `json:"generation"`
	Mode          string   `json:"mode"`
	SizeBytes     uint64   `json:"size_bytes"`
	Protection    string   `json:"protection"`
	LagSeconds    *float64 `json:"lag_seconds"`
}

func (c *testCluster) listVolumes() []volumeEntry {
	c.t.Helper()
	return runJSON[[]volumeEntry](c, "volume", "list")
}

// createVolume returns the new volume's URI.
func (c *testCluster) createVolume(name, size, region string, flags ...string) string {
	c.t.Helper()
	c.runCommand(append([]string{"volume", "create", name, "--size", size, "--region", region}, flags...)...)
	return strings.TrimSpace(c.runCommand("volume", "uri", name))
}

// waitUntilProtected waits for every volume.
func (c *testCluster) waitUntilProtected() {
	c.t.Helper()
	waitUntil(c.t, "every volume is protected", func() error {
		for _, volume := range c.listVolumes() {
			if volume.Protection != "protected" {
				return fmt.Errorf("volume %s is %s", volume.Name, volume.Protection)
			}
		}
		return nil
	})
}

// waitUntilReady polls /readyz of the plaintext node or controller at address.
func (c *testCluster) waitUntilReady(address string) {
	c.t.Helper()
	httpClient := &http.Client{Timeout: defaultTimeout}
	waitUntil(c.t, address+" is ready", func() error {
		response, err := httpClient.Get("http://" + address + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
}

func (c *testCluster) getLocalStatus() localcluster.Status {
	c.t.Helper()
	return decodeJSON[localcluster.Status](c.t, c.runLocal("status", "--json"))
}

// openClient returns a Go client that is closed with the test.
func (c *testCluster) openClient() *client.Client {
	c.t.Helper()
	adminClient, err := client.OpenClient(c.configPath)
	requireSuccess(c.t, err)
	c.t.Cleanup(adminClient.Close)
	return adminClient
}

// dialExport returns a plaintext NBD connection that is closed with the test.
func (c *testCluster) dialExport(uri string) *nbd.Client {
	c.t.Helper()
	connection, err := nbd.DialExport(c.t.Context(), uri, nbd.DialOptions{})
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}
