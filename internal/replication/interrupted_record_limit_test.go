package replication

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestLogContinuesALargeRecordBesideOtherInterruptedOnes(t *testing.T) {
	const sessionCount = 5
	x := startInterruptedTransfer(t)
	x.standby.engine.interruptedRecords = make([]interruptedRecord, maxInterruptedRecordCount) // Of other groups.
	for range sessionCount {
		x.runSession()
	}
	var err error
	if x.stream.owner.confirmed != 1 {
		err = errors.New("the record is unconfirmed, although the sessions have carried more than its size")
	}
	knownissue.ExpectFailure(t, "A fifth interrupted large write starts its transfer again", err)
}
