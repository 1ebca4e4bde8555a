package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// attachFixture runs `attach db` against a mock controller and mock owners.
type attachFixture struct {
	controller *nbdtest.Controller
	// volume is that of the present owner.
	volume *nbdtest.Volume
	lines  chan string
	status chan int
	stderr bytes.Buffer
	cancel context.CancelFunc
}

func startAttachFixture(t *testing.T, generation uint64, arguments ...string) *attachFixture {
	f := &attachFixture{controller: nbdtest.StartController(t), lines: make(chan string, 16), status: make(chan int, 1)}
	f.startOwner(t, nbdtest.NewVolume(1<<20))
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Generation = generation })
	configPath := filepath.Join(t.TempDir(), "cluster.yaml")
	nbdtest.RequireSuccess(t, f.controller.Cluster.SaveFile(configPath))
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(t.Context())
	outputReader, outputWriter := io.Pipe()
	go func() {
		f.status <- RunCommandLine(ctx, append([]string{"attach", "db", "--config", configPath}, arguments...), nil, outputWriter, &f.stderr)
		_ = outputWriter.Close()
	}()
	go func() {
		for scanner := bufio.NewScanner(outputReader); scanner.Scan(); {
			f.lines <- scanner.Text()
		}
		close(f.lines)
	}()
	return f
}

// startOwner makes the previous owner silent, and announces a new one.
func (f *attachFixture) startOwner(t *testing.T, volume *nbdtest.Volume) {
	if f.volume != nil {
		f.volume.HoldRequests()
	}
	backend := nbdtest.NewBackend()
	f.volume = backend.AddVolume("db", volume)
	uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("db")
	f.controller.EditVolume("db", func(description *epochvolv1.Volume) {
		description.Uri = uri
		description.Epoch, _ = volume.GetPosition()
	})
}

func dialAttachment(t *testing.T, uri string) *nbd.Client {
	connection, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestAttachIsTransparentWithinGeneration(t *testing.T) {
	f := startAttachFixture(t, 1, "--listen", "unix:"+filepath.Join(t.TempDir(), "db"))
	uri, err := nbd.ParseURI(nbdtest.ReceiveValue(t, f.lines))
	if err != nil || uri.ExportName != "db@1" {
		t.Fatalf("attach printed %v with error %v, expected the export db@1", uri, err)
	}
	connection := dialAttachment(t, uri.String())
	nbdtest.RequireSuccess(t, connection.WriteData(t.Context(), []byte("first"), 0))
	f.startOwner(t, f.volume.CloneVolume())
	nbdtest.RequireSuccess(t, connection.WriteData(t.Context(), []byte("second"), 5))
	for _, uri.ExportName = range []string{"", "db"} {
		actual := make([]byte, 11)
		if err := dialAttachment(t, uri.String()).ReadData(t.Context(), actual, 0); err != nil || string(actual) != "firstsecond" {
			t.Fatalf("export %q returned %q and %v", uri.ExportName, actual, err)
		}
	}
	uri.ExportName = "db@2"
	_, err = nbd.DialExport(t.Context(), uri.String(), nbd.DialOptions{})
	nbdtest.RequireError(t, err, nbd.ErrUnknownExport)
	f.cancel()
	if status := nbdtest.ReceiveValue(t, f.status); status != 0 {
		t.Fatalf("exit status is %d, expected 0: %s", status, &f.stderr)
	}
}

func TestAttachRefusesEveryNameOfAnEarlierGeneration(t *testing.T) {
	f := startAttachFixture(t, 2, "--listen", "unix:"+filepath.Join(t.TempDir(), "db"))
	uri, err := nbd.ParseURI(nbdtest.ReceiveValue(t, f.lines))
	nbdtest.RequireSuccess(t, err)
	dialAttachment(t, uri.String())
	for _, uri.ExportName = range []string{"", "db", "db@1"} {
		_, err = nbd.DialExport(t.Context(), uri.String(), nbd.DialOptions{})
		nbdtest.RequireError(t, err, nbd.ErrUnknownExport)
	}
	f.cancel()
	nbdtest.ReceiveValue(t, f.status)
}

func TestAttachReportsLostWritesAndExits(t *testing.T) {
	f := startAttachFixture(t, 1, "--listen", "127.0.0.1:0", "--json")
	var ready struct{ URI string }
	nbdtest.RequireSuccess(t, json.Unmarshal([]byte(nbdtest.ReceiveValue(t, f.lines)), &ready))
	connection := dialAttachment(t, ready.URI)
	nbdtest.RequireSuccess(t, connection.WriteData(t.Context(), []byte("survives"), 0))
	nbdtest.RequireSuccess(t, connection.WriteData(t.Context(), []byte("lost"), 4096))
	f.volume.HoldRequests()
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Epoch, volume.Generation, volume.Forks = 2, 2, []*epochvolv1.Fork{{Epoch: 2, Sequence: 1}}
	})
	nbdtest.RequireError(t, connection.WriteData(t.Context(), []byte("unanswered"), 0), nbd.ErrDisconnected)

	line := nbdtest.ReceiveValue(t, f.lines)
	if expected := `{"volume":"db","generation":1,"is_complete":true,"lost_writes":[{"sequence":2,"epoch":1,"offset":4096,"length":4,"time":"`; !strings.HasPrefix(line, expected) || strings.Count(line, "sequence") != 1 {
		t.Fatalf("report is %s, expected one write and the prefix %s", line, expected)
	}
	if status := nbdtest.ReceiveValue(t, f.status); status == 0 || !strings.Contains(f.stderr.String(), "generation 1 to 2") {
		t.Fatalf("exit status is %d with the message %q", status, &f.stderr)
	}
}
