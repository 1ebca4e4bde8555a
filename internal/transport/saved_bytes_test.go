package transport

import (
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
)

func TestBothSidesLearnWhatCompressionSaved(t *testing.T) {
	const messageBytes = 1 << 20
	for _, test := range []struct {
		encoding                    pool.Encoding
		isCrossRegion, isCompressed bool
	}{
		{pool.EncodingNone, true, false},
		{pool.EncodingS2, true, true},
		{pool.EncodingFrames, true, true},
		{pool.EncodingFrames, false, false},
	} {
		f := createFixture(t, fixtureOptions{isCrossRegion: test.isCrossRegion})
		sender, receiver := f.openSession(1), receiveValue(t, f.accepted)
		message := [][]byte{createBlocks(messageBytes, 50)}
		sendEncoded(sender.Session, message, test.encoding)
		expectMessages(t, receiver, message)
		receivedBytes, reportedBytes := receiver.savedBytes.Load(), sender.reportedBytes.Load()
		isExpected := test.isCompressed && receivedBytes > messageBytes/3 || !test.isCompressed && receivedBytes == 0
		if !isExpected || reportedBytes != receivedBytes {
			t.Errorf("%+v: the receiver counts %d saved bytes, and the sender %d", test, receivedBytes, reportedBytes)
		}
		waitUntil(t, "the statistics count the saved bytes", func() bool {
			return f.client.GetStatistics().CompressionSavedBytes == receivedBytes
		})
	}
}
