package replication

import (
	"fmt"
	"testing"
	"time"
)

// The writers learn of the backlog with a delay of 1 s. One more group writes once a second.
func TestBacklogStaysBoundedAndTheRelayStaysBusy(t *testing.T) {
	const relayRate, writeBytes = 25e6, 16 << 10
	for _, test := range []struct{ groupCount, heavyCount int }{{2, 1}, {1000, 1}, {200, 199}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			shared, throttles := &tokenBucket{}, make([]backlogThrottle, test.heavyCount+1)
			for index := range throttles {
				throttles[index].shared = shared
			}
			var backlogBytes, reportedBytes float64
			for now := time.Duration(0); now < 2*time.Minute; now += tickInterval {
				if now%time.Second == 0 {
					for index := range throttles {
						throttles[index].setRate(computeWriteRate(uint64(reportedBytes), relayRate), test.groupCount, now)
					}
					reportedBytes = backlogBytes
					if !throttles[test.heavyCount].takeBytes(4096, now) {
						t.Fatalf("the light group waits at %s", now)
					}
				}
				for index := range test.heavyCount {
					for throttles[index].takeBytes(writeBytes, now) {
						backlogBytes += writeBytes
					}
				}
				backlogBytes = max(backlogBytes-relayRate*tickInterval.Seconds(), 0)
				if seconds := backlogBytes / relayRate; seconds > 60 || now > time.Minute && (seconds < 5 || seconds > 15) {
					t.Fatalf("the backlog needs %.1f s at %s, expected at most 60 s, and then 5 to 15 s", seconds, now)
				}
			}
		})
	}
}

func TestLargeBacklogShrinksWithoutStoppingWriters(t *testing.T) {
	const relayRate = 1e6
	if rate := computeWriteRate(1<<40, relayRate); rate <= 0 || rate > relayRate/2 {
		t.Fatalf("the writers get %.0f bytes/s, expected more than 0 and at most half of %.0f", rate, relayRate)
	}
}
