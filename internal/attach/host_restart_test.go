package attach

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// nbdtest.Controller lists no attachment that a host could resume.
const unrecordedAttachmentID = 2

// hostFixture is a host whose state file has one attachment, of the volume db.
type hostFixture struct {
	t              *testing.T
	owner          *gatedOwner
	directory, uri string
}

func createHostFixture(t *testing.T, isShared bool) hostFixture {
	f := hostFixture{t: t, owner: startGatedOwner(t)}
	var err error
	// A socket's path has a limit of 108 bytes, which the name of a test can exceed.
	f.directory, err = os.MkdirTemp("", "host")
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { nbdtest.RequireSuccess(t, os.RemoveAll(f.directory)) })
	target := Target{Name: "db", Address: filepath.Join(f.directory, "db.sock")}
	f.uri = nbd.URI{Address: target.Address, ExportName: "db@1", IsUnix: true}.String()
	saved := record{Target: target, IsShared: isShared}
	nbdtest.RequireSuccess(t, saveRecords(f.directory, []record{saved}))
	return f
}

// startHost returns once the attachment serves or has failed. failure is empty in the first case.
func (f hostFixture) startHost() (stopHost func(), failure string) {
	records := f.loadState()
	records[0].AttachmentID = unrecordedAttachmentID
	nbdtest.RequireSuccess(f.t, saveRecords(f.directory, records))
	ctx, cancel := context.WithCancel(f.t.Context())
	opener, result := createOpener(f.t, f.owner.controller), make(chan error, 1)
	go func() { result <- RunHost(ctx, opener, f.directory, func() {}) }()
	stopHost = sync.OnceFunc(func() {
		cancel()
		nbdtest.RequireSuccess(f.t, nbdtest.ReceiveValue(f.t, result))
	})
	f.t.Cleanup(stopHost)
	nbdtest.WaitUntil(f.t, "the attachment serves or has failed", func() bool {
		if connection, err := nbd.DialExport(ctx, f.uri, nbd.DialOptions{}); err == nil {
			return connection.Close() == nil
		}
		failure = f.loadState()[0].Failure
		return failure != ""
	})
	return stopHost, failure
}

func (f hostFixture) loadState() []record {
	records, err := loadRecords(f.directory)
	nbdtest.RequireSuccess(f.t, err)
	return records
}

// endRun calls stopHost. If isKilled is set, it then undoes the stop's changes of files.
func (f hostFixture) endRun(stopHost func(), isKilled bool) {
	stateBeforeStop, linkPath, backup := f.loadState(), filepath.Join(f.directory, positionLinkName), f.t.TempDir()
	positionDirectory, err := os.Readlink(linkPath)
	nbdtest.RequireSuccess(f.t, err)
	nbdtest.RequireSuccess(f.t, os.CopyFS(backup, os.DirFS(positionDirectory)))
	stopHost()
	if isKilled {
		nbdtest.RequireSuccess(f.t, saveRecords(f.directory, stateBeforeStop))
		nbdtest.RequireSuccess(f.t, os.Mkdir(positionDirectory, 0o700))
		nbdtest.RequireSuccess(f.t, os.CopyFS(positionDirectory, os.DirFS(backup)))
		nbdtest.RequireSuccess(f.t, os.Symlink(positionDirectory, linkPath))
	}
}

// restartAfterFork acknowledges two writes, and starts an epoch of the same generation at forkSequence
// while the host is down. It returns the attachment's failure.
func restartAfterFork(t *testing.T, forkSequence uint64, isKilled bool) string {
	f := createHostFixture(t, false)
	stopHost, _ := f.startHost()
	requireWrite(t, dialWriter(t, f.uri))
	f.endRun(stopHost, isKilled)
	stopHost, _ = f.startHost() // A run without a write must keep the position.
	f.endRun(stopHost, isKilled)
	f.startEpoch(forkSequence)
	_, failure := f.startHost()
	return failure
}

func TestRestartedHostNoticesLossWithinGeneration(t *testing.T) {
	for forkSequence, expected := range map[uint64]string{1: errSameGeneration.Error(), 2: ""} {
		if actual := restartAfterFork(t, forkSequence, false); actual != expected {
			t.Errorf("forkSequence=%d: the failure is %q, expected %q", forkSequence, actual, expected)
		}
	}
}

func TestKilledHostNoticesLossWithinGeneration(t *testing.T) {
	for forkSequence, expected := range map[uint64]string{1: errSameGeneration.Error(), 2: ""} {
		if actual := restartAfterFork(t, forkSequence, true); actual != expected {
			t.Errorf("forkSequence=%d: the failure is %q, expected %q", forkSequence, actual, expected)
		}
	}
}

func TestStoppingHostFinishesWritesBeforeDisconnection(t *testing.T) {
	const writeCount, ownerDelay = 3, 300 * time.Millisecond
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("isShared=", isShared), func(t *testing.T) {
			f := createHostFixture(t, isShared)
			stopHost, _ := f.startHost()
			f.owner.closeGate()
			nbdtest.SendZeroesAndDisconnect(t, f.uri, writeCount)
			f.owner.waitUntilHeld()
			time.AfterFunc(ownerDelay, f.owner.openGate)
			stopHost()
			if actual := f.owner.countZeroes(); actual != writeCount {
				t.Errorf("the owner executed %d writes before the stop, expected %d", actual, writeCount)
			}
		})
	}
}
