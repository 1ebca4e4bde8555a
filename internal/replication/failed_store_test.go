package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store"
)

// A connection whose request waits for a limit gets no reply from a closed handle.
func TestFailedStoreDisconnectsEveryClient(t *testing.T) {
	n := startSharedNode(t)
	g, isDisconnected := n.addOwners("", 1)[0].group, false
	target := Target{GroupID: uint64(g.id), Volume: g.metadata.Record.Volumes[0]}
	h, err := n.OpenHandle(target, Connection{}, func() { isDisconnected = true })
	if err != nil {
		t.Fatal(err)
	}
	g.closeHandlesIfStoreFailed(store.ErrInconsistent)
	if !h.IsClosed() || !isDisconnected {
		t.Errorf("isClosed=%t isDisconnected=%t, expected both", h.IsClosed(), isDisconnected)
	}
}
