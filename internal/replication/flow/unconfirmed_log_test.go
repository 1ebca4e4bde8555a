package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
)

// checkUnconfirmedLog fails if a new owner would need more than the 1.5 s that a takeover of 6 s leaves it.
func checkUnconfirmedLog(recordBytes uint64) error {
	m := newLinkModel(&Region{}, 2e6)
	m.runFor(5*time.Second, true)
	var logBytes uint64
	for ; logBytes < 1<<30 && m.CanAssignSequence(recordBytes, 0); logBytes += recordBytes {
		m.ReplaceShare(Share{}, Share{UnconfirmedBytes: recordBytes})
	}
	if transferTime := m.getTransferTime(logBytes); transferTime > 1500*time.Millisecond {
		return fmt.Errorf("the unconfirmed records of %d bytes need %s", recordBytes, transferTime)
	}
	return nil
}

func TestUnconfirmedLogOfManyGroupsIsBounded(t *testing.T) {
	for _, recordBytes := range []uint64{4 << 10, 64 << 10, 1 << 20} {
		if err := checkUnconfirmedLog(recordBytes); err != nil {
			t.Error(err)
		}
	}
}

// checkWritesBesideLargeRecord fails unless other groups get a bounded, nonzero amount of log.
func checkWritesBesideLargeRecord(writeBytes uint64) error {
	m := newLinkModel(&Region{}, 2e6)
	m.runFor(5*time.Second, true)
	m.ReplaceShare(Share{}, Share{UnconfirmedBytes: blockio.MaxPayloadBytes})
	if m.CanAssignSequence(writeBytes, blockio.MaxPayloadBytes) {
		return fmt.Errorf("the large record's group may add writeBytes=%d", writeBytes)
	}
	var logBytes uint64
	for ; logBytes < 1<<30 && m.CanAssignSequence(writeBytes, 0); logBytes += writeBytes {
		m.ReplaceShare(Share{}, Share{UnconfirmedBytes: writeBytes})
	}
	if minBytes, maxBytes := uint64(MinBudgetBytes/2), max(writeBytes, 1<<20); logBytes < minBytes || logBytes > maxBytes {
		return fmt.Errorf("writeBytes=%d: other groups got logBytes=%d, expected %d to %d", writeBytes, logBytes, minBytes, maxBytes)
	}
	return nil
}

func TestLargeRecordLeavesLogToOtherGroups(t *testing.T) {
	for _, writeBytes := range []uint64{4 << 10, 256 << 10, 1 << 20, 2 << 20, 3 << 20, 16 << 20} {
		if err := checkWritesBesideLargeRecord(writeBytes); err != nil {
			t.Error(err)
		}
	}
}
