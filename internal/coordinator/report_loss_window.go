package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// mayExceedLossWindow is false only if the report proves that no lost write was acknowledged more
// than the loss window before the last contact with the old owner. It is nil if a time is unknown.
func mayExceedLossWindow(report *wire.FailoverReport, isComplete bool) *bool {
	switch {
	case !report.IsLossPossible, isComplete && report.LostWriteCount == 0:
		return new(false)
	case report.SurvivedBeforeUnixNanoseconds == 0, report.LastContactUnixNanoseconds == 0:
		return nil
	}
	return new(time.Duration(report.LastContactUnixNanoseconds-report.SurvivedBeforeUnixNanoseconds) > flow.LossWindow)
}
