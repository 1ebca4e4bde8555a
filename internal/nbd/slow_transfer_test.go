package nbd_test

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

func TestTransferThatProgressesOutlastsTransferTimeout(t *testing.T) {
	const timeout, stepCount = 3 * time.Second, 128
	const stepBytes, stepInterval = nbd.MaxPayloadBytes / stepCount, 2 * timeout / stepCount
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{TransferTimeout: timeout}})
	reader, writer := f.dialRawExport(t, "disk"), f.dialRawExport(t, "disk")
	reader.sendFields(encodeRequest(0, 0, 0, nbd.MaxPayloadBytes))
	reader.expectSimpleReply(0)
	writer.sendFields(encodeRequest(0, 1, 0, nbd.MaxPayloadBytes))
	for range stepCount {
		time.Sleep(stepInterval)
		writer.sendFields(reader.receiveBytes(stepBytes))
	}
	writer.expectSimpleReply(0)
}
