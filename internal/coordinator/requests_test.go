package coordinator

import (
	"strconv"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestOldestRequestOutcomesAreEvicted(t *testing.T) {
	m := newFleetModel(t, 2)
	getKey := func(index int) string { return quorum.TableRequests.GetKey(strconv.Itoa(index)) }
	var transactions []quorum.Transaction
	for index := range retainedRequestCount + requestEvictionCount - 1 {
		transactions = append(transactions, createPut(getKey(index), 0, &wire.RequestRecord{}))
	}
	m.commitTransactions(transactions, func([]quorum.Outcome) {})
	m.runFor(time.Second)

	request := &epochvolv1.DrainNodeRequest{RequestId: 1, Name: formatModelNode("east", 0)}
	m.coordinator.SpawnTask(func(task *eventloop.Task) {
		if _, err := m.coordinator.DrainNode(task, request); err != nil {
			t.Error(err)
		}
	})
	m.runFor(time.Second)

	table := m.coordinator.requests
	if len(table) != retainedRequestCount {
		t.Errorf("the table has %d outcomes, expected %d", len(table), retainedRequestCount)
	}
	for key, isExpected := range map[string]bool{
		getKey(requestEvictionCount - 1): false, getKey(requestEvictionCount): true, getRequestKey(request): true,
	} {
		if table.hasOutcome(key) != isExpected {
			t.Errorf("hasOutcome(%q) is %t, expected %t", key, !isExpected, isExpected)
		}
	}
}
