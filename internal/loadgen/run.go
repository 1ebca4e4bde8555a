package loadgen

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// maxErrorExampleCount bounds the errors that are described.
const maxErrorExampleCount = 5

// Run is a running load. Its methods are safe for concurrent use, except that StopLoad and Close must not overlap.
type Run struct {
	options   Options
	client    *client.Client
	network   *network.Network
	scraper   *scraper
	runID     uint64
	startTime time.Time
	// recorder and historyFile are nil without a history.
	recorder    *history.Writer
	historyFile *os.File

	volumes       []*volume
	volumesByName map[string]*volume
	names         []string
	// createdIDs holds Volume.id by the name of each volume that the run has created.
	createdIDs map[string]string
	meters     [meterCount]*meter

	isLoadRunning atomic.Bool
	loadStartTime time.Duration
	// measurement is set when the sampler has ended.
	measurement *measurement
	// Each function ends its goroutines and waits for them, and may be called again.
	stopLoad, stopWatchers, stopSupervisors func()
	closeHistory, deleteVolumes             func() error
	pacers, supervisors                     sync.WaitGroup

	connectionCount atomic.Uint32
	lastDialError   atomic.Pointer[error]
	errorCount      atomic.Uint64
	// recoveringCount and silentCount, which omits disconnected volumes, are as of the last pollInterval.
	recoveringCount, silentCount atomic.Int64
	hasPendingReports            atomic.Bool
	inspectionCount              atomic.Int64
	inspectionSlots              *semaphore.Weighted
	// recordedReports is true for a report that is recorded with its items. One goroutine at a time collects reports.
	recordedReports map[reportKey]bool

	pollMutex      sync.Mutex
	lastOwnerships map[string]history.Ownership

	mutex            sync.Mutex
	faults           []history.Fault
	errorExamples    []error
	recoveries       histogram
	lastRecoveryTime time.Duration
}

// StartRun creates or reuses the volumes, connects to them, and starts the load. ctx bounds only
// the start. The caller must call Close, unless StartRun fails.
func StartRun(ctx context.Context, options Options) (*Run, error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	if err := r.startRun(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("start load: %w", err), r.Close())
	}
	return r, nil
}

func newRun(options Options) (*Run, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	r := &Run{
		options: options, runID: client.GenerateID(), startTime: time.Now(), volumesByName: map[string]*volume{},
		inspectionSlots: semaphore.NewWeighted(bulkConcurrency), recordedReports: map[reportKey]bool{},
		lastOwnerships: map[string]history.Ownership{}, createdIDs: map[string]string{}, recoveries: newHistogram(),
		stopLoad: func() {}, stopWatchers: func() {}, stopSupervisors: func() {}, closeHistory: func() error { return nil },
	}
	r.deleteVolumes = sync.OnceValue(r.deleteCreatedVolumes)
	for index := range r.meters {
		r.meters[index] = &meter{sample: newSample()}
	}
	if r.client, err = client.NewClient(options.Cluster); err != nil {
		return nil, err
	}
	if r.network, err = network.NewNetwork(options.Cluster, security.Identity{Role: security.RoleAdministrator}, ""); err != nil {
		return nil, err
	}
	r.scraper = newScraper(options.Cluster, r.network)
	if options.HistoryPath != "" {
		if r.historyFile, err = os.Create(options.HistoryPath); err != nil {
			return nil, fmt.Errorf("create history: %w", err)
		}
		r.recorder = history.NewWriter(r.historyFile, history.Header{
			StartTime: r.startTime, RunID: r.runID, IsIncompressible: options.IsIncompressible,
		})
		r.closeHistory = sync.OnceValue(r.historyFile.Close)
	}
	return r, nil
}

// startTasks runs each task on a goroutine, and returns the function that cancels and awaits the group.
func startTasks(group *sync.WaitGroup, tasks ...func(context.Context)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *Run) startRun(ctx context.Context) error {
	if err := r.provisionVolumes(ctx); err != nil {
		return err
	}
	watchers := []func(context.Context){r.watchSessions, r.watchVolumes, r.watchFailovers, r.scraper.scrapePeriodically}
	if r.recorder != nil {
		watchers = append(watchers, r.watchRegions, r.watchReports)
	}
	r.stopWatchers = startTasks(new(sync.WaitGroup), watchers...)
	var supervisors []func(context.Context)
	for _, v := range r.volumes {
		supervisors = append(supervisors, v.superviseSessions)
	}
	r.stopSupervisors = startTasks(&r.supervisors, supervisors...)
	if err := r.waitUntilIdle(ctx); err != nil {
		return err
	}
	if r.options.Prefill {
		r.printProgress("prefilling the working set")
		if err := r.visitWorkingSets(ctx, extentBytes, (*volume).prefillExtent); err != nil {
			return fmt.Errorf("prefill: %w", err)
		}
		r.ResetVolumeStatistics()
	}
	if err := r.waitUntilStartTime(ctx); err != nil {
		return err
	}
	r.startLoad()
	return nil
}

func (r *Run) waitUntilStartTime(ctx context.Context) error {
	if r.options.StartTime.IsZero() {
		return nil
	}
	delay := time.Until(r.options.StartTime)
	if delay < 0 {
		return fmt.Errorf("the volumes were ready %s after the start time; choose a later one", -delay.Round(time.Millisecond))
	}
	r.printProgress("waiting %s for the start time", delay.Round(time.Second))
	clock.SleepFor(ctx, delay)
	return context.Cause(ctx)
}

func (v *volume) prefillExtent(ctx context.Context, position uint64) error {
	return v.executeAction(ctx, func() action { return action{command: nbd.CommandWrite, position: position, length: extentBytes} })
}

func (r *Run) startLoad() {
	r.loadStartTime = r.getTime()
	r.takeVolumeSamples(0)
	r.isLoadRunning.Store(true)
	stopSampler := startTasks(new(sync.WaitGroup), func(ctx context.Context) { r.measurement = r.measureLoad(ctx) })
	r.startPacers()
	for _, v := range r.volumes {
		v.mutex.Lock()
		ready := v.fillPipeline(nil, r.getTime())
		v.mutex.Unlock()
		submitRequests(ready)
	}
	r.stopLoad = func() {
		r.isLoadRunning.Store(false)
		stopSampler()
		r.pacers.Wait()
		for _, v := range r.volumes {
			v.mutex.Lock()
			v.skipActions(len(v.backlog))
			v.backlog = nil
			v.mutex.Unlock()
		}
	}
}

// waitUntilIdle waits until every volume is connected and has no request outstanding.
func (r *Run) waitUntilIdle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.StopTimeout)
	defer cancel()
	for {
		index := slices.IndexFunc(r.volumes, func(v *volume) bool {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			return v.session == nil || len(v.operations) > 0
		})
		if index < 0 {
			return nil
		}
		if !clock.SleepFor(ctx, minRedialDelay) {
			err := fmt.Errorf("volume %s is disconnected or does not answer: %w", r.volumes[index].name, context.Cause(ctx))
			if dialError := r.lastDialError.Load(); dialError != nil {
				return fmt.Errorf("%w; last connection error: %w", err, *dialError)
			}
			return err
		}
	}
}

// StopLoad ends the load and waits for the outstanding requests. With a history, it then reads every
// written sector and snapshot, records the failover reports, and completes the file. The Result
// is never nil. The error includes wrong reads and error replies.
func (r *Run) StopLoad(ctx context.Context) (*Result, error) {
	r.stopLoad()
	err := r.waitUntilIdle(ctx)
	result := r.buildResult(r.measurement)
	if err == nil && r.recorder != nil {
		err = r.readEverything(ctx)
	}
	r.stopSupervisors()
	r.stopWatchers()
	if r.recorder != nil {
		var historyError error
		result.OpenReportCount, historyError = r.completeHistory(ctx)
		err = errors.Join(err, historyError)
	}
	result.ErrorCount = r.errorCount.Load()
	return result, errors.Join(r.GetError(), err, r.closeHistory())
}

// completeHistory records the last modes and reports, which explain every flush and epoch, and then the
// history's end. After an error the history has no end, and the checker refuses it.
func (r *Run) completeHistory(ctx context.Context) (openReportCount int, err error) {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), itemizationTimeout)
		defer cancel()
	}
	pollError := errors.Join(r.pollRegions(ctx), r.pollVolumes(ctx, r.names))
	openReportCount, err = r.collectReports(ctx)
	if err = errors.Join(pollError, err); err != nil {
		return openReportCount, fmt.Errorf("the history is incomplete: %w", err)
	}
	return openReportCount, r.recorder.Close()
}

func (r *Run) readEverything(ctx context.Context) error {
	r.printProgress("reading back every written sector")
	if err := r.visitWorkingSets(ctx, readbackBytes, (*volume).readBackRange); err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	waitContext, cancel := context.WithTimeout(ctx, r.options.StopTimeout)
	defer cancel()
	for r.inspectionCount.Load() > 0 {
		if !clock.SleepFor(waitContext, minRedialDelay) {
			return fmt.Errorf("wait for the readback after a failover: %w", context.Cause(waitContext))
		}
	}
	if err := r.ReadSnapshots(ctx); err != nil {
		return err
	}
	return r.readResizedVolumes(ctx)
}

// Close ends whatever still runs, and deletes the volumes that the run has created unless Options.Keep is set.
func (r *Run) Close() error {
	r.stopLoad()
	r.stopSupervisors()
	r.stopWatchers()
	// Like `attach`, a run succeeds although no controller answers its release.
	if err := r.releaseVolumes(func(*volume) bool { return true }); err != nil {
		r.printProgress("warning: %v", err)
	}
	err := r.closeHistory()
	if !r.options.Keep {
		err = errors.Join(err, r.deleteVolumes())
	}
	r.client.Close()
	for _, target := range r.scraper.targets {
		target.httpClient.CloseIdleConnections()
	}
	return err
}

// CheckHistory checks the history that StopLoad has completed. The error wraps history.ErrViolation if a promise is violated.
func (r *Run) CheckHistory() (*history.Result, error) {
	if r.recorder == nil {
		return nil, errors.New("check history: Options.HistoryPath is empty")
	}
	result, err := history.CheckFiles([]string{r.options.HistoryPath}, nil)
	if err != nil {
		return nil, err
	}
	return result, result.GetError()
}

// NoteFault records that region, or a node in it, is about to fail. An empty region matches any.
// The loss window and the recovery time count from this moment.
func (r *Run) NoteFault(region string) {
	fault := history.Fault{Time: r.getTime(), Region: region}
	r.recordEvent(history.Event{Fault: &fault})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults = append(r.faults, fault)
}

func (r *Run) findLastFault(region string) (time.Duration, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, fault := range slices.Backward(r.faults) {
		if fault.Region == "" || fault.Region == region {
			return fault.Time, true
		}
	}
	return 0, false
}

// WaitUntilWritable returns once every volume has acknowledged a write and a flush that were sent
// after the call. A partitioned owner still acknowledges them until its lease expires.
func (r *Run) WaitUntilWritable(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	for _, v := range r.volumes {
		workers.Go(func() error { return v.executeAction(ctx, v.generateProbe) })
	}
	return workers.Wait()
}

// GetVolumeNames returns the names of the volumes, in the order of Options.Sets.
func (r *Run) GetVolumeNames() []string {
	return slices.Clone(r.names)
}

// GetVolumeStatistics returns one entry for each volume, in the order of Options.Sets.
func (r *Run) GetVolumeStatistics() []VolumeStatistics {
	now := r.getTime()
	statistics := make([]VolumeStatistics, len(r.volumes))
	for index, v := range r.volumes {
		statistics[index] = v.getStatistics(now)
	}
	return statistics
}

// ResetVolumeStatistics restarts the counts and maxima of GetVolumeStatistics.
func (r *Run) ResetVolumeStatistics() {
	for _, v := range r.volumes {
		v.mutex.Lock()
		v.statistics = VolumeStatistics{}
		v.mutex.Unlock()
	}
}

// GetError returns nil, or an error that describes the first wrong reads and error replies so far.
func (r *Run) GetError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.errorExamples) == 0 {
		return nil
	}
	return fmt.Errorf("%d requests failed or returned wrong data, including:\n%w", r.errorCount.Load(), errors.Join(r.errorExamples...))
}

func (r *Run) addErrors(count uint64, example error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.errorCount.Add(count)
	if len(r.errorExamples) < maxErrorExampleCount {
		r.errorExamples = append(r.errorExamples, example)
	}
}

func (r *Run) addRecovery(duration, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recoveries.addDuration(duration)
	r.lastRecoveryTime = max(r.lastRecoveryTime, now)
}

// getTime returns the monotonic time since the start, as the history expects it.
func (r *Run) getTime() time.Duration {
	return time.Since(r.startTime)
}

func (r *Run) recordEvent(event history.Event) {
	if r.recorder != nil {
		r.recorder.RecordEvent(event)
	}
}

func (r *Run) printProgress(format string, arguments ...any) {
	if r.options.Progress != nil {
		_, _ = fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
	}
}

// RunBenchmark runs the load for its warmup and duration, and cleans up. It ends early at the
// first error. The Result is nil only if the load never started.
func RunBenchmark(ctx context.Context, options Options, duration time.Duration) (*Result, error) {
	r, err := StartRun(ctx, options)
	if err != nil {
		return nil, err
	}
	endTime := r.loadStartTime + options.Warmup + duration
	for r.getTime() < endTime && r.errorCount.Load() == 0 && ctx.Err() == nil {
		clock.SleepFor(ctx, min(endTime-r.getTime(), pollInterval))
	}
	result, err := r.StopLoad(ctx)
	if ctx.Err() != nil {
		err = errors.Join(context.Cause(ctx), r.GetError())
	}
	return result, errors.Join(err, r.Close())
}
