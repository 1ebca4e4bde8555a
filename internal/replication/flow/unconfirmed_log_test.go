package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/test/knownissue"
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
	knownissue.ExpectFailure(t, "A takeover waits for one large write", checkUnconfirmedLog(blockio.MaxPayloadBytes))
}
