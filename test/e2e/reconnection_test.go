package e2e_test

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestOpenDeviceEndsAfterExclusiveAttachmentThatItMissed(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	uri := c.createVolume("db", "1GiB", "east")
	var pause sync.RWMutex
	pausedClient, err := client.OpenClient(c.configPath, client.WithConnectionWrapper(func(socket net.Conn) (net.Conn, error) {
		pause.RLock()
		defer pause.RUnlock()
		return socket, nil
	}))
	requireSuccess(t, err)
	defer pausedClient.Close()
	device, err := pausedClient.OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()

	func() {
		pause.Lock()
		defer pause.Unlock()
		host := c.startHost()
		writeText(t, c.dialExport(host.addAttachment("db", "--takeover")), "holder")
		host.tryCommand("remove", "db", "--force").requireOutput(t)
	}()
	_, err = device.WriteAt([]byte("paused"), 0)
	nbdtest.RequireError(t, err, client.ErrHeld)
	expectText(t, c.dialExport(uri), "holder")
	reopened, err := pausedClient.OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	requireSuccess(t, reopened.Close())
}

func TestPrintedURIDoesNotReachLaterSnapshotOfSameName(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "1GiB", "east")
	c.runCommand("snapshot", "create", "db", "nightly")
	snapshot, _, err := c.openClient().LocateSnapshot(t.Context(), "db", "nightly")
	requireSuccess(t, err)
	host := c.startHost()
	proxyURI := host.addAttachment("db+nightly")
	c.dialExport(snapshot.GetUri())
	c.dialExport(proxyURI)

	host.tryCommand("remove", "db+nightly", "--force").requireOutput(t)
	c.runCommand("snapshot", "delete", "db", "nightly", "--yes")
	c.runCommand("snapshot", "create", "db", "nightly")
	c.dialExport(host.addAttachment("db+nightly"))
	expectRefusal(t, snapshot.GetUri(), "created again")
	expectRefusal(t, proxyURI, "serves only")
	qualifiedName := wire.QualifySnapshotName("db+nightly", snapshot.GetId())
	expectRefusal(t, strings.Replace(snapshot.GetUri(), qualifiedName, "db+nightly", 1), "lacks the snapshot's ID")
	for _, name := range []string{"db+nightly", ""} {
		expectRefusal(t, strings.Replace(proxyURI, qualifiedName, name, 1), "serves only")
	}
}

func TestPlainNameDoesNotReachSnapshotOfRecreatedVolume(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	createSnapshot := func(name string) (plainURI string) {
		c.runCommand("snapshot", "create", "db", name)
		snapshot, _, err := c.openClient().LocateSnapshot(t.Context(), "db", name)
		requireSuccess(t, err)
		c.dialExport(snapshot.GetUri())
		return strings.Replace(snapshot.GetUri(), wire.QualifySnapshotName(name, snapshot.GetId()), name, 1)
	}
	c.createVolume("db", "1GiB", "east")
	expectRefusal(t, createSnapshot("golden"), "lacks the snapshot's ID")
	c.runCommand("snapshot", "delete", "db", "golden", "--yes")
	c.runCommand("volume", "delete", "db", "--yes")
	c.createVolume("db", "1GiB", "east")
	expectRefusal(t, createSnapshot("golden"), "lacks the snapshot's ID")
}

// Only the owner's notices raise the lower bound for the new write's sequence above the evicted receipts.
func TestIdleDeviceResendsNewWriteAfterItsReceiptsWereEvicted(t *testing.T) {
	const sessionCount = 1100
	c := startCluster(t, "--nodes-per-region", "1")
	uri := c.createVolume("db", "1GiB", "east")
	var isBroken atomic.Bool
	idleClient, err := client.OpenClient(c.configPath, client.WithConnectionWrapper(func(socket net.Conn) (net.Conn, error) {
		return breakingConnection{socket, &isBroken}, nil
	}))
	requireSuccess(t, err)
	defer idleClient.Close()
	device, err := idleClient.OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()
	// Without a controller no listing can raise that bound, as none does for an idle device.
	c.runLocal("pause", "east-controller", "west-controller", "north-controller")
	var sessions errgroup.Group
	sessions.SetLimit(32)
	for sessionID := range uint64(sessionCount) {
		sessions.Go(func() error {
			connection, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{SessionID: sessionID + 1, UseWriteNumbers: true})
			if err != nil {
				return err
			}
			defer connection.Close()
			return connection.ExecuteRequest(t.Context(), &nbd.Request{
				Command: nbd.CommandWrite, Length: 4096, Data: make([]byte, 4096), WriteNumber: 1, OldestUnanswered: 1,
			})
		})
	}
	requireSuccess(t, sessions.Wait())
	isBroken.Store(true)
	_, err = device.WriteAt([]byte("new"), 0)
	requireSuccess(t, err)
}

// breakingConnection fails the first write after isBroken is set.
type breakingConnection struct {
	net.Conn
	isBroken *atomic.Bool
}

func (c breakingConnection) Write(data []byte) (int, error) {
	if c.isBroken.Swap(false) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}
