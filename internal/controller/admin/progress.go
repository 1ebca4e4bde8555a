package admin

import (
	"context"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

const progressReportInterval = 250 * time.Millisecond

// reportProgressUntilDone keeps the caller of the request ctx waiting while the coordinator reads
// from a node on its behalf. That read has a progress timeout of its own.
func reportProgressUntilDone(ctx context.Context) {
	for clock.SleepFor(ctx, progressReportInterval) {
		network.ReportProgress(ctx)
	}
}
