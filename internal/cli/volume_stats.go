package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

const minStatsInterval = 100 * time.Millisecond

func newVolumeStatsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "stats NAME", Short: "Measure a volume's IOPS, bandwidth, latency, throttled time and lag",
		Long: "Measures the volume's successful requests at its owner for one interval.\n" +
			"A tenant can measure its own volumes.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	isWatching := command.Flags().Bool("watch", false, "print every interval until interrupted; with --json, one line each")
	interval := command.Flags().Duration("interval", time.Second, "the duration of each measurement")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		if *interval < minStatsInterval {
			return fmt.Errorf("--interval is %s: expected at least %s", *interval, minStatsInterval)
		}
		sampler := volumeSampler{admin: admin, name: arguments[0], interval: *interval}
		for {
			stats, err := sampler.measureInterval(ctx)
			switch {
			case *isWatching && ctx.Err() != nil:
				return nil
			case err != nil:
				return fmt.Errorf("measure volume %s: %w", sampler.name, err)
			case !*isJSON:
				err = app.printVolumeStats(sampler.name, stats)
			case *isWatching:
				err = app.printJSONWithIndent(stats, "")
			default:
				err = app.printJSON(stats)
			}
			if err != nil || !*isWatching {
				return err
			}
			if !*isJSON {
				app.printLine("")
			}
		}
	})
	return command
}

// volumeSampler measures consecutive intervals of one volume.
type volumeSampler struct {
	admin    *client.Client
	name     string
	interval time.Duration
	// lastSample is nil before the first interval.
	lastSample *epochvolv1.VolumeCounters
}

// measureInterval skips an interval in which the counters restart.
func (s *volumeSampler) measureInterval(ctx context.Context) (client.VolumeStats, error) {
	for {
		if s.lastSample != nil {
			select {
			case <-time.After(s.interval):
			case <-ctx.Done():
				return client.VolumeStats{}, context.Cause(ctx)
			}
		}
		sample, err := s.admin.GetVolumeCounters(ctx, &epochvolv1.GetVolumeCountersRequest{Name: s.name})
		if err != nil {
			return client.VolumeStats{}, err
		}
		stats, isValid := client.ComputeVolumeStats(s.lastSample, sample)
		s.lastSample = sample
		if isValid {
			return stats, nil
		}
	}
}

func (a *application) printVolumeStats(name string, stats client.VolumeStats) error {
	a.printLine("%s on %s, for %.1f s until %s", name, stats.Node, stats.IntervalSeconds, time.Now().Format(time.TimeOnly))
	if err := a.printTable([]string{"OPERATION", "IOPS", "BANDWIDTH", "P50", "P99"}, [][]string{
		formatOperationStats("read", stats.Read),
		formatOperationStats("write", stats.Write),
		formatOperationStats("flush", stats.Flush),
	}); err != nil {
		return err
	}
	a.printLine("Throttled: %s by limits, %s by replication",
		formatOptionalSeconds(&stats.LimitThrottledSeconds), formatOptionalSeconds(&stats.ReplicationThrottledSeconds))
	a.printLine("Lag: %s", formatOptionalSeconds(&stats.LagSeconds))
	return nil
}

func formatOperationStats(operation string, stats client.OperationStats) []string {
	formatLatency := func(seconds *float64) string {
		if seconds == nil {
			return ""
		}
		return fmt.Sprintf("%.2f ms", *seconds*1000)
	}
	return []string{
		operation, humanize.FtoaWithDigits(stats.RequestsPerSecond, 1), humanize.IBytes(uint64(stats.BytesPerSecond)) + "/s",
		formatLatency(stats.P50Seconds), formatLatency(stats.P99Seconds),
	}
}
