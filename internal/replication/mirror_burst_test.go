package replication

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestMirrorKeepsItsCopyThroughABurstAboveItsDiskRate(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(2*testTailBlockCount, 2*testTailBlockCount)
	var err error
	if !m.isMirrorComplete() {
		err = errors.New("the mirror's copy has a hole")
	}
	knownissue.ExpectFailure(t, "A write burst leaves mirrors without a full copy", err)
}
