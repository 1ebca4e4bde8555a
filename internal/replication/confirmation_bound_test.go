package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

func TestConfirmationBoundCoversGroupsBeyondItsList(t *testing.T) {
	receipt := grantReceipt{grantNanoseconds: int64(time.Hour), time: time.Hour}
	const groupCount = 3 * maxListedLagCount
	getAcknowledgeTime := func(id store.GroupID) time.Duration {
		return receipt.time - time.Duration(id*7%groupCount)*1500*time.Microsecond
	}
	var writes []unconfirmedWrite
	for id := range store.GroupID(groupCount) {
		writes = append(writes, unconfirmedWrite{group: &group{id: id}, acknowledgeTime: getAcknowledgeTime(id)})
	}
	bound := encodeConfirmationBound(receipt, writes)
	if len(bound.GroupIds) != maxListedLagCount {
		t.Errorf("the bound lists %d groups, expected %d", len(bound.GroupIds), maxListedLagCount)
	}
	for id := range store.GroupID(groupCount) {
		if actual := time.Duration(getConfirmedBefore(bound, id)); actual > getAcknowledgeTime(id) {
			t.Fatalf("group %d is confirmed before %s, expected at most %s", id, actual, getAcknowledgeTime(id))
		}
	}
}
