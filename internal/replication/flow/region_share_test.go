package flow

import (
	"testing"
	"time"
)

func TestRegionShareOnlyShortensStandingQueue(t *testing.T) {
	for name, test := range map[string]struct {
		fraction, bytesPerSecond float64
		isSaturated, isExpected  bool
	}{
		"above its share":   {0.25, 20e6, true, true},
		"within its share":  {0.75, 20e6, true, false},
		"without a share":   {0, 20e6, true, false},
		"without a queue":   {0.25, 20e6, false, false},
		"with little queue": {0.25, 50e6, true, false},
	} {
		l := NewLink()
		l.roundTrip, l.logBytesPerSecond = 60*time.Millisecond, test.bytesPerSecond
		l.inFlightBytes, l.region.inFlightBytes = 4e6, 8e6
		if test.isSaturated {
			l.saturationDeadline = time.Second
		}
		if actual := l.ExceedsRegionShare(test.fraction); actual != test.isExpected {
			t.Errorf("%s: ExceedsRegionShare=%t, expected %t", name, actual, test.isExpected)
		}
	}
}
