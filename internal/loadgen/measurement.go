package loadgen

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
)

// measurement holds what the sampler has gathered between the end of the warmup and the end of the load.
type measurement struct {
	startTime, endTime time.Duration
	total              sample
	lags               histogram
	timeline           []TimelineEntry
	volumeSamples      []VolumeSample
	serverCounters     serverCounters
	answeredCount      int
	generatorCPUTime   time.Duration
}

func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	// RUSAGE_SELF with a valid pointer cannot fail.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureLoad samples the meters each second until ctx ends.
func (r *Run) measureLoad(ctx context.Context) *measurement {
	m := &measurement{total: newSample(), lags: newHistogram()}
	if r.options.Warmup > 0 {
		r.printProgress("warming up for %s", r.options.Warmup)
		clock.SleepFor(ctx, r.options.Warmup)
		r.takeSample()
		r.takeVolumeSamples(0)
		r.ResetVolumeStatistics()
	}
	r.printProgress("measuring")
	scrapeContext := context.WithoutCancel(ctx)
	m.startTime, m.generatorCPUTime = r.getTime(), -getProcessCPUTime()
	r.scraper.takeWorstLag()
	initialCounters, _ := r.scraper.scrapeTotals(scrapeContext)

	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	m.endTime = m.startTime
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-ticker.C:
		}
		now, interval, lagSeconds := r.getTime(), r.takeSample(), r.scraper.takeWorstLag()
		if lagSeconds != nil {
			m.lags.addDuration(time.Duration(*lagSeconds * float64(time.Second)))
		}
		if isRunning || now-m.endTime > time.Second/2 {
			m.timeline = append(m.timeline, r.describeInterval(&interval, now-m.endTime, now-m.startTime, lagSeconds))
		}
		if second := len(m.timeline); !isRunning || second%volumeSampleSeconds == 0 {
			m.volumeSamples = append(m.volumeSamples, r.takeVolumeSamples(second)...)
		}
		interval.moveInto(&m.total)
		m.endTime = now
	}
	m.generatorCPUTime += getProcessCPUTime()
	m.serverCounters, m.answeredCount = r.scraper.scrapeTotals(scrapeContext)
	for index, initial := range initialCounters {
		m.serverCounters[index] -= initial
	}
	return m
}

func (r *Run) describeInterval(interval *sample, duration, elapsed time.Duration, lagSeconds *float64) TimelineEntry {
	entry := TimelineEntry{
		Seconds:             elapsed.Seconds(),
		BlocksPerSecond:     float64(interval.writtenBytes) / blockBytes / duration.Seconds(),
		ReadBlocksPerSecond: float64(interval.readBytes) / blockBytes / duration.Seconds(),
		LagSeconds:          lagSeconds,
		SkippedCount:        interval.skippedCount,
	}
	if commits := interval.commits.getDistribution(); commits.Count > 0 {
		entry.CommitP50, entry.CommitP99 = &commits.P50, &commits.P99
	}
	for _, statistics := range r.GetVolumeStatistics() {
		entry.BacklogSeconds = max(entry.BacklogSeconds, statistics.Backlog.Seconds())
		if statistics.IsWritable {
			entry.WritableVolumeCount++
		}
	}
	r.printProgress("%4.0fs  %8.0f blocks/s  %8.0f read blocks/s  commit p99 %s ms  lag %s s  writable %d/%d  skipped %d  errors %d",
		entry.Seconds, entry.BlocksPerSecond, entry.ReadBlocksPerSecond, formatOptional(entry.CommitP99), formatOptional(lagSeconds),
		entry.WritableVolumeCount, len(r.volumes), interval.skippedCount, r.errorCount.Load())
	return entry
}

func formatOptional(value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf("%.3f", *value)
}

// buildResult combines m with the replies that arrived after the load ended. Their latencies
// count, because they are the slowest ones; their bytes do not.
func (r *Run) buildResult(m *measurement) *Result {
	seconds := (m.endTime - m.startTime).Seconds()
	blockCount := float64(m.total.writtenBytes) / blockBytes
	result := &Result{
		FormatVersion: resultFormatVersion, VolumeCount: len(r.volumes),
		StartTime: r.startTime.Add(m.startTime), Seconds: seconds,
		BlocksPerSecond:     blockCount / seconds,
		ReadBlocksPerSecond: float64(m.total.readBytes) / blockBytes / seconds,
		RequestsPerSecond:   float64(m.total.requestCount) / seconds,
		GeneratorCoreCount:  m.generatorCPUTime.Seconds() / seconds,
		Lag:                 m.lags.getDistribution(),
		Timeline:            append([]TimelineEntry{}, m.timeline...),
		Server: ServerResult{
			ProcessCount: len(r.scraper.targets), AnsweredCount: m.answeredCount,
			CoreCount:               m.serverCounters[counterCPUSeconds] / seconds,
			BlocksPerSecond:         m.serverCounters[counterWrittenBlocks] / seconds,
			BlocksPerCoreSecond:     divideOrZero(blockCount, m.serverCounters[counterCPUSeconds]),
			CPUMicrosecondsPerBlock: divideOrZero(m.serverCounters[counterCPUSeconds]*1e6, blockCount),
			DiskBytesPerBlock:       divideOrZero(m.serverCounters[counterDiskBytes], blockCount),
			WANBytesPerBlock:        divideOrZero(m.serverCounters[counterWANBytes], blockCount),
			MaxNodeMemoryBytes:      r.scraper.getMaxMemoryBytes(),
		},
	}
	for _, set := range r.options.Sets {
		result.OfferedBlocksPerSecond += set.Rate
	}
	remainder := r.takeSample()
	remainder.moveInto(&m.total)
	for _, late := range r.takeVolumeSamples(len(m.timeline)) {
		late.WrittenBytes = 0
		m.volumeSamples = append(m.volumeSamples, late)
	}
	result.VolumeSamples = m.volumeSamples
	result.SkippedCount = m.total.skippedCount
	result.Flush = m.total.flushes.getDistribution()
	result.Commit, result.Write = m.total.commits.getDistribution(), m.total.writes.getDistribution()
	result.Read, result.SchedulingDelay = m.total.reads.getDistribution(), m.total.schedulingDelays.getDistribution()
	for _, statistics := range r.GetVolumeStatistics() {
		result.LongestStallSeconds = max(result.LongestStallSeconds, statistics.LongestStall.Seconds())
		result.RefusalCount += statistics.RefusalCount
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result.Recovery = r.recoveries.getDistribution(); result.Recovery.Count > 0 {
		result.LastRecoveryTime = r.startTime.Add(r.lastRecoveryTime)
	}
	return result
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
