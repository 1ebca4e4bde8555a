//go:build race

package reactor

import (
	"io"
	"slices"
	"sync"
	"testing"
	"time"
)

// A TLS client encrypts a payload in its writer, and recycles it in its reader after the peer's reply.
func TestRaceDetectorSeesThatAReplyFollowsItsRequest(t *testing.T) {
	polled, plain := connectSockets(t)
	reader, writer := polled.GetHandlers()
	payload := make([]byte, 8)
	var transfers sync.WaitGroup
	defer transfers.Wait()
	transfers.Go(func() { _, _ = io.CopyN(plain, plain, int64(len(payload))) })
	transfers.Go(func() {
		_ = writer.RunSteps(func() error {
			_, err := polled.Write(slices.Clone(payload))
			time.Sleep(5 * watchdogInterval) // Another worker reads the reply. The test passes with any delay.
			return err
		})
	})
	requireSuccess(t, reader.RunSteps(func() error {
		_, err := polled.Read(make([]byte, 1))
		if err == nil {
			payload[0] = 1
		}
		return err
	}))
}
