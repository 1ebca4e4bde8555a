package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestFetchNeedsDuplicatesOnlyIfItIsLateWithTheStreamsBandwidth(t *testing.T) {
	const reportTime, deadline = 2 * time.Second, 5 * time.Second
	for name, test := range map[string]struct {
		deliveredBytes int64
		streamBytes    uint64
		isExpected     bool
	}{
		"timely":                          {750_000, 0, false},
		"late by less than the error":     {550_000, 0, false},
		"late":                            {250_000, 0, true},
		"late because of the streams":     {250_000, 500_000, false},
		"too slow for a shared bandwidth": {20_000, 5_000_000, true},
	} {
		progress := regionTailProgress{
			startTime: reportTime - time.Second, reportTime: reportTime, remainingBytes: 2_300_000,
			deliveredBytes: test.deliveredBytes, streamBytes: test.streamBytes,
		}
		if actual := progress.needsDuplicates(deadline); actual != test.isExpected {
			t.Errorf("%s: needsDuplicates=%t, expected %t", name, actual, test.isExpected)
		}
	}
}

func TestTailSampleBeginsAfterAnotherRegionsDelivery(t *testing.T) {
	e := &Engine{}
	north := &regionTailProgress{startTime: time.Second, reportTime: 2 * time.Second, deliveredBytes: 1000}
	e.tailProgress = map[string]*regionTailProgress{"north": north}
	e.applyTailProgress("west-1", &wire.TailProgress{Region: "west", RemainingBytes: 1000}, 2*time.Second)
	if north.startTime != time.Second {
		t.Errorf("startTime=%s after a report without a delivery, expected 1s", north.startTime)
	}
	e.applyTailProgress("west-1", &wire.TailProgress{Region: "west", DeliveredBytes: 1000}, 2*time.Second)
	if north.startTime != north.reportTime || north.deliveredBytes != 0 {
		t.Errorf("startTime=%s deliveredBytes=%d, expected an empty sample", north.startTime, north.deliveredBytes)
	}
}
