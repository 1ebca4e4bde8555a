package nbd_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestPartialBlockRequestIsChargedWholeBlocks(t *testing.T) {
	const blockBytes = 4096
	for _, command := range []nbd.Command{nbd.CommandRead, nbd.CommandTrim, nbd.CommandWriteZeroes} {
		f := startSharedFixture(t, nbd.Limits{})
		held := f.addVolume("shop", "held").HoldRequests()
		f.dialRawExport(t, "held").sendFields(encodeRequest(0, uint16(command), blockBytes-1, 2))
		request := nbdtest.ReceiveValue(t, held)
		if chargedBytes := f.GetPooledBytes(); chargedBytes < 4*blockBytes {
			t.Errorf("command=%d chargedBytes=%d, expected the old and new content of two blocks", command, chargedBytes)
		}
		request.CompleteRequest(nbd.ErrInvalid)
	}
}
