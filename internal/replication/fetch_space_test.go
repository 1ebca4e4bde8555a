package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestForcedSealForbidsUnpinningThroughARestart(t *testing.T) {
	m := startTestMirror(t)
	for _, isForced := range []bool{false, true} {
		m.engine.sealGroups(&wire.SealRequest{Records: []*wire.GroupRecord{m.record}, IsForced: isForced}, func(*wire.NodeResponse) {})
		m.commitStore()
		m.restartAfterPowerLoss()
		m.engine.identity.FormatVersion = forcedSealFormatVersion
		if actual := (transferReplica{m.group}).CanUnpinSealedRanges(); actual == isForced {
			t.Errorf("CanUnpinSealedRanges=%t after a seal with isForced=%t", actual, isForced)
		}
	}
}
