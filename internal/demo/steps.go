package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
)

// printTable prints rows of tab-separated cells, indented below the last step.
func (d *demonstration) printTable(rows []string) error {
	writer := tabwriter.NewWriter(d.output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(writer, "        "+row)
	}
	return writer.Flush()
}

func (d *demonstration) showLoad(ctx context.Context) error {
	if err := waitFor(ctx, loadDuration); err != nil {
		return err
	}
	response, err := d.client.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: d.load.GetVolumeNames()})
	if err != nil {
		return err
	}
	rows := []string{"VOLUME\tOWNER\tSTANDBY\tPROTECTION\tWRITES\tLAG\tURI"}
	for _, volume := range response.GetVolumes() {
		lag := "unknown"
		if volume.LagSeconds != nil {
			lag = fmt.Sprintf("%.0f ms", volume.GetLagSeconds()*1000)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s\t%s",
			volume.GetName(), volume.GetNode(), volume.GetStandbyNode(), volume.GetProtection(), volume.GetLastSequence(), lag, volume.GetUri()))
	}
	return d.printTable(rows)
}

func (d *demonstration) killRegion(ctx context.Context) error {
	d.printStep("Cutting %s off, and killing all its processes %s later. The other regions declare it failed after %s",
		failedRegion, isolationDuration, d.cluster.GetConfig().Timeouts.RegionTimeout)
	d.load.NoteFault(failedRegion)
	if err := d.cluster.PartitionRegion(ctx, failedRegion); err != nil {
		return err
	}
	if err := waitFor(ctx, isolationDuration); err != nil {
		return err
	}
	if err := d.cluster.KillTargets(ctx, failedRegion); err != nil {
		return err
	}
	var statistics []loadgen.VolumeStatistics
	if err := waitUntil(ctx, "every volume is writable in another region", func() (bool, error) {
		statistics = d.load.GetVolumeStatistics()
		return !slices.ContainsFunc(statistics, func(s loadgen.VolumeStatistics) bool { return s.Region == failedRegion || !s.IsWritable }), nil
	}); err != nil {
		return err
	}
	failovers, err := d.listFailovers(ctx)
	if err != nil {
		return err
	}
	var longestRecovery time.Duration
	rows := []string{"VOLUME\tREGION\tEPOCH\tRECOVERY\tLAST SURVIVING SEQUENCE\tREPORT"}
	for _, volume := range statistics {
		index := slices.IndexFunc(failovers, func(f *epochvolv1.Failover) bool { return f.GetVolume() == volume.Name })
		if index < 0 {
			return fmt.Errorf("volume %s moved to region %s without a failover report", volume.Name, volume.Region)
		}
		report := failovers[index]
		rows = append(rows, fmt.Sprintf("%s\t%s -> %s\t%d -> %d\t%.1f s\t%d\t%s", volume.Name, report.GetOldRegion(), report.GetNewRegion(),
			report.GetOldEpoch(), report.GetNewEpoch(), volume.LongestRecovery.Seconds(), report.GetLastSurvivingSequence(), report.GetState()))
		longestRecovery = max(longestRecovery, volume.LongestRecovery)
	}
	d.printStep("Every volume acknowledged a write and a flush again within %.1f s of the failure", longestRecovery.Seconds())
	return d.printTable(rows)
}

func (d *demonstration) restoreRegion(ctx context.Context) error {
	d.printStep("Restarting %s. It saves the writes that never left it, and resynchronizes", failedRegion)
	if err := d.cluster.HealPartitions(ctx); err != nil {
		return err
	}
	if err := d.cluster.StartTargets(ctx, failedRegion); err != nil {
		return err
	}
	var failovers []*epochvolv1.Failover
	if err := waitUntil(ctx, "every failover report is complete", func() (isComplete bool, err error) {
		failovers, err = d.listFailovers(ctx)
		return !slices.ContainsFunc(failovers, func(f *epochvolv1.Failover) bool { return f.GetState() != "complete" }), err
	}); err != nil {
		return err
	}
	if err := d.showLostWrites(ctx, failovers); err != nil {
		return err
	}
	return waitUntil(ctx, "region "+failedRegion+" is active", func() (bool, error) {
		status, err := d.client.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		return slices.ContainsFunc(status.GetRegions(), func(region *epochvolv1.Region) bool {
			return region.GetName() == failedRegion && region.GetState() == history.RegionActive
		}), err
	})
}

func (d *demonstration) showLostWrites(ctx context.Context, failovers []*epochvolv1.Failover) error {
	rows := []string{"VOLUME\tSEQUENCE\tKIND\tOFFSET\tLENGTH\tTIME"}
	var counts []string
	var itemCount int
	var lostBytes uint64
	for _, report := range failovers {
		for item, err := range d.client.IterateLostWrites(ctx, report.GetVolume(), report.GetNewEpoch(), false) {
			if err != nil {
				return err
			}
			if itemCount++; itemCount <= maxListedItemCount {
				rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%d\t%d\t%s", report.GetVolume(), item.GetSequence(), item.GetKind(),
					item.GetOffset(), item.GetLength(), item.GetTime().AsTime().Local().Format("15:04:05.000")))
			}
		}
		counts = append(counts, fmt.Sprintf("%s: %d", report.GetVolume(), report.GetLostWriteCount()))
		lostBytes += report.GetLostBytes()
	}
	d.printStep("The reports are complete: %d lost writes, acknowledged or in flight, %s (%s)", itemCount, humanize.IBytes(lostBytes), strings.Join(counts, ", "))
	if itemCount == 0 {
		return nil
	}
	if itemCount > maxListedItemCount {
		rows = append(rows, fmt.Sprintf("and %d more. A synchronous volume loses only writes that no flush covered.", itemCount-maxListedItemCount))
	}
	return d.printTable(rows)
}

func (d *demonstration) failBack(ctx context.Context) error {
	d.printStep("%s is resynchronized and active. Failing back under load", failedRegion)
	d.load.ResetVolumeStatistics()
	if _, err := d.client.MoveVolumes(ctx, &epochvolv1.MoveVolumesRequest{FailbackRegion: failedRegion}); err != nil {
		return err
	}
	volumes, err := d.client.WaitUntilMoved(ctx, d.load.GetVolumeNames(), nil)
	if err != nil {
		return err
	}
	for _, volume := range volumes {
		if volume.GetRegion() != failedRegion {
			return fmt.Errorf("volume %s is in region %s after the failback, expected %s", volume.GetName(), volume.GetRegion(), failedRegion)
		}
	}
	if err := d.load.WaitUntilWritable(ctx); err != nil {
		return err
	}
	var longestStall time.Duration
	for _, statistics := range d.load.GetVolumeStatistics() {
		longestStall = max(longestStall, statistics.LongestStall)
	}
	d.printStep("Every volume is back in %s. The longest pause was %.2f s", failedRegion, longestStall.Seconds())
	return nil
}

func (d *demonstration) checkHistory(ctx context.Context) error {
	if _, err := d.load.StopLoad(ctx); err != nil {
		return err
	}
	d.printStep("Checking every request and reply, including a full read after the failover, against the promises")
	result, err := d.load.CheckHistory()
	if result == nil {
		return err
	}
	var text strings.Builder
	if err := errors.Join(result.WriteText(&text), d.printTable(strings.Split(strings.TrimSpace(text.String()), "\n")), err); err != nil {
		return err
	}
	for _, promise := range []history.Promise{
		history.PromiseExactPrefix, history.PromiseLossWindow, history.PromiseLossReport,
		history.PromiseSynchronousDurability, history.PromiseOutdatedExport,
	} {
		if result.Promises[promise].CaseCount == 0 {
			return fmt.Errorf("the history has no case of the promise %s", result.Promises[promise].Name)
		}
	}
	return nil
}
