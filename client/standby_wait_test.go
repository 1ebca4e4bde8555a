package client

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A volume can be protected by its witness's copy before its new standby's backfill has started.
func TestProtectedVolumeWaitsForItsStandbyToComplete(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		volume := &epochvolv1.Volume{
			Region: "east", StandbyRegion: "west", ChosenStandbyRegion: "west",
			Protection: "protected", IsStandbyComplete: isComplete,
		}
		if isStandbyPending(volume) == isComplete {
			t.Errorf("isStandbyPending(%v) is %t, expected %t", volume, isComplete, !isComplete)
		}
	}
}
