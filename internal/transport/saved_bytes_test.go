package transport

import "testing"

func TestReceiverLearnsWhatCompressionSaved(t *testing.T) {
	const messageBytes = 1 << 20
	for compression, minSavedBytes := range map[Compression]uint64{CompressionOff: 0, CompressionAlways: messageBytes / 3} {
		f := createFixture(t, fixtureOptions{isCrossRegion: true, compression: compression})
		sender, receiver := f.openSession(1), receiveValue(t, f.accepted)
		message := [][]byte{createBlocks(messageBytes, 50)}
		sender.SendMessage(message)
		expectMessages(t, receiver, message)
		actual, expected := receiver.savedBytes.Load(), f.client.GetStatistics().CompressionSavedBytes
		if actual != expected || actual < minSavedBytes {
			t.Errorf("compression=%s: savedBytes=%d, expected %d and at least %d", &compression, actual, expected, minSavedBytes)
		}
	}
}
