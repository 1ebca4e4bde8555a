package replication

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (m *testMirror) closeHoles() { m.transfer.CloseHoles() }

// incompleteFetch says why a fetch needs a peer.
type incompleteFetch struct{ err error }

// startRecoveryFetch runs fetch until its first wait. It returns nil if that reaches the fork.
func (e *Engine) startRecoveryFetch(fetch *wire.GroupFetch) *incompleteFetch {
	request := &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}}
	e.scheduler.SpawnTask(func(task *eventloop.Task) { e.transfers.FetchGroups(task, request) })
	if end := e.groups[store.GroupID(fetch.GroupId)].getCompleteEnd(); uint64(end) < fetch.Fork {
		return &incompleteFetch{fmt.Errorf("completeEnd=%d is below fork=%d", end, fetch.Fork)}
	}
	return nil
}
