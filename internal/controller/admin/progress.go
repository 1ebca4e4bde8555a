package admin

import (
	"context"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

const (
	// progressReportInterval is well below the silence after which a client calls the other controllers.
	progressReportInterval = 110 * time.Millisecond
	// maxExecutionReportTime lets the caller's timeouts end a call that the coordinator never finishes.
	maxExecutionReportTime = 15 * time.Second
)

// reportExecution keeps the caller of the request ctx from sending copies, which would all reach
// this controller and add to its load. It reports only while the controller is the confirmed leader.
func (s *service) reportExecution(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxExecutionReportTime)
	defer cancel()
	for clock.SleepFor(ctx, progressReportInterval) && s.Controller.FindActiveTerm() != nil {
		network.ReportProgress(ctx)
	}
}

// reportProgressUntilDone keeps the caller of the request ctx waiting while the coordinator reads
// from a node on its behalf. That read has a progress timeout of its own.
func reportProgressUntilDone(ctx context.Context) {
	for clock.SleepFor(ctx, progressReportInterval) {
		network.ReportProgress(ctx)
	}
}
