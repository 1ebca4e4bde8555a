package controller

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

func TestControllerWhoseStartsPanicIsReplaced(t *testing.T) {
	const expectedPanicCount = 2
	c := startTestCluster(t, false)
	follower := (c.waitForActiveController("no change", 0, 1, 2) + 1) % 3
	oldID := c.getMemberID(follower)
	path := datadir.ToBackendFileName(c.config.Controllers[follower].DataDirectory)
	readDatabase := func() []byte {
		content, err := os.ReadFile(path)
		checkError(t, err)
		return content
	}
	intact, damaged := []byte("clusterVersion3"), []byte("clusterVersions")
	c.waitUntil("the commit of etcd's version", func() bool { return bytes.Contains(readDatabase(), intact) })
	checkError(t, c.stopController(follower, syscall.SIGTERM))
	checkError(t, os.WriteFile(path, bytes.ReplaceAll(readDatabase(), intact, damaged), 0o600))
	for range expectedPanicCount {
		c.startController(follower, false)
		if c.stopController(follower, 0) == nil { // Signal 0 has no effect.
			t.Fatal("the controller exited with status 0, expected a panic")
		}
	}
	c.startController(follower, false)
	c.waitForActiveController("the third start", 0, 1, 2)
	if c.getMemberID(follower) == oldID {
		t.Errorf("member %x was not replaced", oldID)
	}
}

func TestControllerWhoseStartsAreKilledKeepsItsLog(t *testing.T) {
	const killedStartCount = 3
	c := startTestCluster(t, false)
	follower := (c.waitForActiveController("no change", 0, 1, 2) + 1) % 3
	expectedID := c.getMemberID(follower)
	client := wireconnect.NewQuorumServiceClient(c.httpClients[follower], c.getURL(follower))
	for range killedStartCount + 1 {
		_ = c.stopController(follower, syscall.SIGKILL) // The error is the signal.
		c.startController(follower, false)
		c.waitUntil("the start of the member", func() bool {
			state, err := client.GetMemberState(t.Context(), &wire.GetMemberStateRequest{})
			return err == nil && state.Raft != nil
		})
	}
	if actualID := c.getMemberID(follower); actualID != expectedID {
		t.Errorf("the member has the ID %x, expected %x", actualID, expectedID)
	}
}
