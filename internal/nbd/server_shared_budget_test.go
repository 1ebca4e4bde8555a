package nbd

import (
	"context"
	"fmt"
	"testing"
)

func newHostBudget() *serverBudget {
	return NewSharedBudget(DefaultMaxRequestBytes, DefaultMaxSocketBytes).budget
}

// enqueueRequest starts the first request of a new volume of node, without waiting for its admission.
func enqueueRequest(server *serverBudget, node string, costBytes int64) *requestWaiter {
	account := requireValue(server.openAccount(ExportInfo{Tenant: node, Volume: fmt.Sprint(len(server.volumes))}))
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	usage, err := account.awaitRequest(ctx, costBytes, nil)
	waiter := &requestWaiter{budget: account, costBytes: costBytes, usage: usage, granted: make(chan struct{})}
	if err != nil {
		account.volume.waiters.PushItem(waiter)
	}
	return waiter
}

// exhaustShare returns the first request of node that has to wait.
func exhaustShare(server *serverBudget, node string, costBytes int64) *requestWaiter {
	for {
		if waiter := enqueueRequest(server, node, costBytes); waiter.usage.requestCount == 0 {
			return waiter
		}
	}
}

func checkAdmissionBesideStalledNodes(stalledCostBytes int64) error {
	server := newHostBudget()
	for index := range 4 {
		exhaustShare(server, fmt.Sprint("east-", index), stalledCostBytes)
	}
	if enqueueRequest(server, "north-1", MaxPayloadBytes).usage.requestCount == 0 {
		return fmt.Errorf("a request of %d bytes waits for stalled requests of %d bytes", MaxPayloadBytes, stalledCostBytes)
	}
	return nil
}

func TestPausedClientOfHostIsNotResetForOtherVolumes(t *testing.T) {
	server := newHostBudget()
	paused := enqueueRequest(server, "east-1", 8<<20)
	exhaustShare(server, "east-1", 1<<20)
	if heldBytes := paused.budget.penalizeStall(); heldBytes != 0 {
		t.Errorf("%d bytes of the paused client are reclaimed, expected 0", heldBytes)
	}
}

func TestStalledNodesLeaveOverdraftToLargeRequest(t *testing.T) {
	if err := checkAdmissionBesideStalledNodes(1 << 20); err != nil {
		t.Error(err)
	}
}

func TestSmallRequestOfAnsweringNodeGetsOverdraft(t *testing.T) {
	server := newHostBudget()
	answered := enqueueRequest(server, "east-1", requestOverheadBytes)
	waiter := exhaustShare(server, "east-1", 8<<20)
	answered.budget.releaseUsage(answered.usage)
	if waiter.usage.overdraftBytes != waiter.costBytes {
		t.Errorf("the request holds %+v, expected overdraftBytes=%d", waiter.usage, waiter.costBytes)
	}
}
