package health

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestSlowDiskAmongSaturatedMachinesIsDetectedInTime(t *testing.T) {
	const maxSampleCount = 13
	var err error
	if actual := slices.Max(measureDetectionTimes(t, scaleDiskTime(10), DiskSlow, maxSampleCount)); actual > maxSampleCount {
		err = fmt.Errorf("a trial took %d samples, expected at most %d", actual, maxSampleCount)
	}
	knownissue.ExpectFailure(t, "A slow disk among saturated machines is detected late", err)
}
