package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/wire"
)

// Each record is interrupted in a session of its own, as if it had its own owner.
func TestLogContinuesALargeRecordBesideOtherInterruptedOnes(t *testing.T) {
	const recordCount, sessionCount = 8, 5
	standbyNode := startSharedNode(t)
	var transfers []interruptedTransfer
	for range recordCount {
		transfers = append(transfers, addInterruptedTransfer(t, standbyNode))
	}
	for index := range recordCount * sessionCount {
		transfers[index%recordCount].runSession()
		standbyNode.dropExpiredRecords(0)
	}
	for index, x := range transfers {
		if x.stream.owner.confirmed != 1 {
			t.Errorf("record %d is unconfirmed, although its sessions have carried more than its size", index)
		}
	}
}

// startLargestRecords gives each of two groups two records that each fill the session's limit of partly sent ones.
func startLargestRecords(t *testing.T) (owners []*owner, sendBatch func()) {
	n := startSharedNode(t)
	owners, standby := n.addOwners("bulk", 2), n.getPeer("standby")
	standby.record, standby.hasContact = &wire.NodeRecord{Region: "west"}, true
	n.submitWrites(owners, 2, blockio.MaxPayloadBytes)
	n.commitAdmittedWrites()
	return owners, func() { standby.sender.appendReadyEntries(n.batch.resetBatch(), maxBatchBytes, 0) }
}

// Otherwise short sessions would rotate among the records, and each part could expire before its next turn.
func TestNextSessionContinuesItsLargeRecordBeforeItBeginsAnother(t *testing.T) {
	owners, sendBatch := startLargestRecords(t)
	first, second := owners[0].standby, owners[1].standby
	for sessionIndex := range 4 {
		sendBatch()
		if sessionIndex == 0 && first.fragmentBytes == 0 {
			first, second = second, first
		}
		if first.fragmentBytes == 0 || second.fragmentBytes > 0 {
			t.Fatalf("session %d has sent %d and %d bytes, expected only the first record", sessionIndex, first.fragmentBytes, second.fragmentBytes)
		}
		first.peer.sender.resetSession()
	}
}

// Sharing the link equally would end the groups' Nth records together, after 2N records' bytes.
func TestLargeRecordsOfOneSizeEndNoLaterThanWithEqualShares(t *testing.T) {
	owners, sendBatch := startLargestRecords(t)
	for recordCount := 1; recordCount <= 2; recordCount++ {
		for range 2*blockio.MaxPayloadBytes/maxBatchBytes + 2 {
			sendBatch()
		}
		for index, o := range owners {
			if int(o.standby.position) != recordCount {
				t.Errorf("group %d has position=%d, expected %d", index, o.standby.position, recordCount)
			}
		}
	}
}
