package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/test/prerequisites"
	"github.com/epochvol/epochvol/test/s3server"
)

// layerGate is a proxy of an S3 server that holds the requests for layers after a given number.
type layerGate struct {
	t      *testing.T
	target backupTarget

	mutex                   sync.Mutex
	permittedCount          int
	heldCount, receiptCount int
	// opened is nil while the gate is open.
	opened chan struct{}
}

func startLayerGate(t *testing.T) *layerGate {
	server, g := s3server.StartServer(t), &layerGate{t: t}
	endpoint := server.StartProxy(t, g.handleRequest)
	t.Cleanup(g.openGate)
	g.target = backupTarget{"s3://" + s3server.Bucket + "/cluster",
		[]string{"--endpoint", endpoint, "--credentials-file", server.CredentialsFile}}
	return g
}

func (g *layerGate) handleRequest(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
	isReceipt := strings.HasSuffix(request.URL.Path, ".receipt")
	if strings.Contains(request.URL.Path, "/layers/") && !isReceipt {
		g.mutex.Lock()
		opened := g.opened
		if g.permittedCount--; g.permittedCount >= 0 {
			opened = nil
		} else if opened != nil {
			g.heldCount++
		}
		g.mutex.Unlock()
		if opened != nil {
			body, _ := io.ReadAll(request.Body) // The server notices the client's exit only after the body.
			request.Body = io.NopCloser(bytes.NewReader(body))
			select {
			case <-opened:
			case <-request.Context().Done():
				return
			}
		}
	}
	forward.ServeHTTP(writer, request)
	if isReceipt && request.Method == http.MethodPut {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.receiptCount++
	}
}

func (g *layerGate) closeGateAfter(permittedCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.permittedCount, g.heldCount, g.opened = permittedCount, 0, make(chan struct{})
}

func (g *layerGate) openGate() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// waitUntilHeld waits for at least heldCount held requests, and receiptCount stored receipts.
func (g *layerGate) waitUntilHeld(heldCount, receiptCount int) {
	g.t.Helper()
	waitUntil(g.t, "the command waits for the S3 server", func() error {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.heldCount < heldCount || g.receiptCount < receiptCount {
			return fmt.Errorf("%d requests are held, and %d receipts stored", g.heldCount, g.receiptCount)
		}
		return nil
	})
}

// backgroundCommand is killed when the test ends.
type backgroundCommand struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func (c *testCluster) startBackgroundCommand(arguments ...string) *backgroundCommand {
	b := &backgroundCommand{
		Cmd: exec.CommandContext(c.t.Context(), c.getBinaryPath(), append(arguments, "--config", c.configPath)...),
	}
	b.Env, b.Stdout, b.Stderr = append(os.Environ(), "EPOCHVOL_IDENTITY="), &b.stdout, &b.stderr
	requireSuccess(c.t, b.Start())
	c.t.Cleanup(func() { _ = b.Wait() }) // It reports the kill, or that the test has already waited.
	return b
}

func (b *backgroundCommand) waitForResult() commandResult {
	timer := time.AfterFunc(defaultTimeout, func() { _ = b.Process.Kill() })
	defer timer.Stop()
	err := b.Wait()
	return commandResult{strings.Join(b.Args, " "), b.stdout.String(), b.stderr.String(), err}
}

func (b *backgroundCommand) stopWithSignal(signal syscall.Signal) commandResult {
	_ = b.Process.Signal(signal) // The result shows an earlier exit.
	return b.waitForResult()
}

// The backup of a running database is killed. Its repetition loses the home region, and the cluster is
// then destroyed. The restore into a new cluster is interrupted, and loses its region too.
func TestBackupOfPostgresSurvivesFaultsAndTheClustersLoss(t *testing.T) {
	prerequisites.RequireSuccess(t, checkPostgresPrerequisites())
	flags := []string{"--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms", "--region-timeout", shortRegionTimeout}
	c := startCluster(t, flags...)
	gate := startLayerGate(t)
	c.createVolume("attached", "3GiB", "east", "--standby", "west")
	// Ten segments with 1 MiB each precede the database.
	const segmentBytes, segmentCount = 192 << 20, 10
	markers := make([]byte, segmentCount<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(markers)
	visitMarkers := func(name string, visit func(device *client.Device, marker []byte, offset int64)) {
		device, err := c.openClient().OpenDevice(t.Context(), name)
		requireSuccess(t, err)
		defer device.Close()
		for index := range int64(segmentCount) {
			visit(device, markers[index<<20:][:1<<20], index*segmentBytes)
		}
	}
	visitMarkers("attached", func(device *client.Device, marker []byte, offset int64) {
		_, err := device.WriteAt(marker, offset)
		requireSuccess(t, err)
	})
	stopPgbench := c.startAttachment("attached").startPgbench()

	gate.closeGateAfter(3)
	killed := c.startBackgroundCommand(gate.target.buildArguments("create", "attached")...)
	gate.waitUntilHeld(1, 3)
	killed.stopWithSignal(syscall.SIGKILL)
	gate.openGate()
	if ids := gate.target.listIDs(t); len(ids) > 0 {
		t.Fatalf("the incomplete backup is listed: %q", ids)
	}
	gate.closeGateAfter(0)
	stopPgbench()
	repeated := c.startBackgroundCommand(gate.target.buildArguments("create", "attached", "--json")...)
	gate.waitUntilHeld(1, 3)
	c.runLocal("kill", "east")
	gate.openGate()
	result := repeated.waitForResult()
	created := decodeJSON[struct {
		backupEntry
		AddedBytes int64 `json:"added_bytes"`
	}](t, result.requireOutput(t))
	listed := decodeJSON[[]struct {
		ID          string
		StoredBytes int64 `json:"stored_bytes"`
	}](t, gate.target.tryCommand("list", "--json").requireOutput(t))
	if len(listed) != 2 || created.ParentID != listed[0].ID ||
		created.UploadedBytes-created.AddedBytes > listed[0].StoredBytes-2<<20 {
		t.Fatalf("the backups are %+v, expected the resumed one and its increment: %s", listed, result)
	}

	c.replaceCluster(flags...)
	restoreArguments := gate.target.buildArguments("restore",
		listed[0].ID, "--region", "west", "--standby", "north", "--as", "db")
	gate.closeGateAfter(3)
	interrupted := c.startBackgroundCommand(restoreArguments...)
	gate.waitUntilHeld(8, 0)
	interrupted.stopWithSignal(syscall.SIGINT).expectError(t, "Repeat the command to continue")
	gate.openGate()
	if device, err := c.openClient().OpenDevice(t.Context(), "db"); err == nil {
		t.Fatal(errors.Join(errors.New("the incomplete volume is served"), device.Close()))
	}
	gate.closeGateAfter(6)
	restore := c.startBackgroundCommand(restoreArguments...)
	gate.waitUntilHeld(1, 0)
	c.runLocal("kill", "west")
	gate.openGate()
	restore.waitForResult().requireOutput(t)

	visitMarkers("db", func(device *client.Device, marker []byte, offset int64) {
		actual := make([]byte, len(marker))
		if _, err := device.ReadAt(actual, offset); err != nil || !bytes.Equal(actual, marker) {
			t.Errorf("the restored volume differs at offset %d (error: %v)", offset, err)
		}
	})
	t.Log(executeProgram(nil, "../../scripts/postgres-check", c.startAttachment("db").uri,
		fmt.Sprint(postgresOffset)).requireOutput(t))
}

func TestOverlappingBackupsRunOneAfterTheOther(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms")
	c.createVolume("db", "16MiB", "east")
	model, target := make([]byte, 16<<20), createDirectoryTarget(t)
	c.writeRandomBytes("db", model, 0, 16<<20)
	var commands []*backgroundCommand
	for range 3 {
		commands = append(commands, c.startBackgroundCommand(target.buildArguments("create", "db")...))
	}
	for _, command := range commands {
		target.expectExport(t, strings.TrimSpace(command.waitForResult().requireOutput(t)), model)
	}
	if ids, layers := target.listIDs(t), target.listFiles(t, "layers"); len(ids) != 3 || len(layers) != 1 {
		t.Errorf("the backups are %q and the layers %q, expected 3 that share one layer", ids, layers)
	}
	c.expectSnapshotCount("db", 1)

	// A new tenant's first backup is full. A deleted volume keeps its backups.
	c.runCommand("volume", "update", "db", "--tenant", "acme")
	created := c.createBackup(target, "db")
	c.runCommand("volume", "delete", "db", "--yes")
	if target.expectExport(t, created.ID, model); created.ParentID != "" {
		t.Errorf("the new tenant's backup reuses the layers of %s", created.ParentID)
	}
}
