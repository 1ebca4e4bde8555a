package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

// An open-loop volume has at most pipelineDuration of its load in flight, and backlogDuration
// more waiting. Further actions are skipped and counted, so memory stays bounded under throttling.
const (
	pipelineDuration = 250 * time.Millisecond
	backlogDuration  = 2 * time.Second
	minPipelineDepth = 16
	minBacklogLength = 64
	maxBacklogLength = 1 << 18
)

// VolumeStatistics describes one volume since StartRun, or since the last ResetVolumeStatistics.
type VolumeStatistics struct {
	Name string
	// Region, Epoch and Generation are the API's latest values.
	Region            string
	Epoch, Generation uint64
	// IsWritable means that the volume is connected, has committed since it reconnected, and is not silent.
	IsWritable bool

	// The byte and commit counts cover the offered load only.
	WrittenBytes, ReadBytes, CommitCount uint64
	// SkippedCount counts the actions that found the backlog full, or were in it when the load stopped.
	SkippedCount uint64
	// ErrorCount counts wrong reads, protocol violations and error replies other than refusals.
	ErrorCount uint64
	// RefusalCount counts error replies from an owner that then closed the connection, as a fenced one does.
	RefusalCount uint64
	// LongestStall is the longest time with a write or flush due and none acknowledged.
	LongestStall     time.Duration
	MaxCommitLatency time.Duration
	// Backlog is the time since the oldest unfinished action was due.
	Backlog time.Duration
	// RecoveryCount counts the commits that ended an outage, and LongestRecovery is the longest such outage.
	RecoveryCount   uint64
	LongestRecovery time.Duration
}

// volume issues and verifies the requests of one volume.
type volume struct {
	run        *Run
	set        *VolumeSet
	name       string
	isReused   bool
	payloads   history.Payloads
	workingSet workingSet
	meter      *meter
	// actionRate is the open-loop load in actions per second, outside a burst.
	actionRate                  float64
	pipelineDepth, backlogLimit int
	// attachment is nil unless set.IsAttached.
	attachment atomic.Pointer[client.Attachment]
	// listingSignal wakes the supervisor after listing has changed.
	listingSignal chan struct{}

	mutex sync.Mutex
	// listing is the API's latest description. Its target is never modified.
	listing *epochvolv1.Volume
	// cancelDial aborts a dial to an owner that listing no longer names.
	cancelDial context.CancelFunc
	// replacementError counts one error once another volume has the name.
	replacementError sync.Once

	isInitiallySynchronous bool
	// session is nil while the volume is disconnected.
	session   *session
	generator *generator
	model     volumeModel
	// operations holds everything that is in flight or waiting to be resent; readCount of them are reads.
	operations []*operation
	readCount  int
	// backlog holds the intended times of the actions that wait for the pipeline.
	backlog     []time.Duration
	nextWriteID history.Content
	// lastProgressTime is the last reply, or the first request after an idle period.
	lastProgressTime, lastAcknowledgementTime time.Duration
	// isRecovering holds from the loss of a session, at outageStartTime, until the next commit.
	isRecovering                      bool
	outageStartTime, lastRecoveryTime time.Duration
	statistics                        VolumeStatistics
	sample                            VolumeSample
	// commitLatencies is nil except during MeasureCommitLatencies.
	commitLatencies *histogram
}

func (v *volume) setLimits(burstFactor float64) {
	peakRate := v.actionRate * burstFactor
	v.pipelineDepth = min(max(int(peakRate*pipelineDuration.Seconds()), minPipelineDepth), maxDepth)
	v.backlogLimit = min(max(int(peakRate*backlogDuration.Seconds()), minBacklogLength), maxBacklogLength)
	v.pipelineDepth = cmp.Or(v.set.Depth, v.set.MaxDepth, v.pipelineDepth)
}

// offerAction starts the action that is due at intendedTime, or queues it.
func (v *volume) offerAction(intendedTime, now time.Duration) {
	var storage [4]*operation
	v.mutex.Lock()
	if len(v.backlog) < v.backlogLimit {
		v.backlog = append(v.backlog, intendedTime)
	} else {
		v.skipActions(1)
	}
	ready := v.fillPipeline(storage[:0], now)
	v.mutex.Unlock()
	submitRequests(ready)
}

func submitRequests(ready []*operation) {
	for _, o := range ready {
		o.submitRequest()
	}
}

// skipActions requires v.mutex.
func (v *volume) skipActions(count int) {
	v.statistics.SkippedCount += uint64(count)
	v.sample.SkippedCount += uint64(count)
	v.meter.addSkipped(count)
}

// fillPipeline starts waiting or closed-loop actions, and appends them to ready. It requires v.mutex.
func (v *volume) fillPipeline(ready []*operation, now time.Duration) []*operation {
	startedCount := 0
	for v.session != nil && len(v.operations) < v.pipelineDepth {
		intendedTime := now
		if startedCount < len(v.backlog) {
			intendedTime = v.backlog[startedCount]
			startedCount++
		} else if v.set.Depth == 0 || !v.run.isLoadRunning.Load() {
			break
		}
		o := newOperation(v, v.generator.generateAction(), intendedTime)
		o.isOffered = true
		v.addOperation(o, now)
		ready = v.assignConnection(ready, o, now)
	}
	if startedCount == len(v.backlog) {
		v.backlog = v.backlog[:0]
	} else {
		v.backlog = v.backlog[startedCount:]
	}
	return ready
}

// addOperation requires v.mutex.
func (v *volume) addOperation(o *operation, now time.Duration) {
	if len(v.operations) == 0 {
		v.lastProgressTime = now
	}
	switch o.command {
	case nbd.CommandRead:
		v.readCount++
	case nbd.CommandWrite:
		o.content = v.allocateWriteID()
	}
	if o.command != nbd.CommandRead && v.readCount > 0 {
		for _, read := range v.operations {
			if read.command == nbd.CommandRead && read.connection != nil && read.overlapsAction(o.action) {
				read.expectation.concurrentWrites = append(read.expectation.concurrentWrites, concurrentWrite{o.action, o.content})
			}
		}
	}
	o.index = len(v.operations)
	v.operations = append(v.operations, o)
}

// allocateWriteID requires v.mutex. IDs cannot wrap before applyReply reports the sequence limit.
func (v *volume) allocateWriteID() history.Content {
	v.nextWriteID = max(v.nextWriteID, history.FirstWriteID) + 1
	return v.nextWriteID - 1
}

// removeOperation requires v.mutex.
func (v *volume) removeOperation(o *operation) {
	last := v.operations[len(v.operations)-1]
	v.operations[o.index], last.index = last, o.index
	v.operations[len(v.operations)-1] = nil
	v.operations, o.index = v.operations[:len(v.operations)-1], -1
	if o.command == nbd.CommandRead {
		v.readCount--
	}
}

// assignConnection prepares o's present request and appends o to ready, unless the volume is
// disconnected. It requires v.mutex.
func (v *volume) assignConnection(ready []*operation, o *operation, now time.Duration) []*operation {
	if v.session == nil {
		o.connection = nil
		return ready
	}
	o.connection, o.sendTime = v.session.acquireConnection(), now
	if o.command == nbd.CommandRead {
		expectation := &o.expectation
		expectation.sectors = append(expectation.sectors[:0], v.model.getSectors(o.position, o.length)...)
		expectation.concurrentWrites = expectation.concurrentWrites[:0]
		for _, write := range v.operations {
			if write.isMutating() && write.overlapsAction(o.action) {
				expectation.concurrentWrites = append(expectation.concurrentWrites, concurrentWrite{write.action, write.content})
			}
		}
	}
	return append(ready, o)
}

// completeRequest handles the reply to o's present request, or the loss of its connection.
func (v *volume) completeRequest(o *operation) {
	now, request, owner := v.run.getTime(), &o.request, o.connection.session
	defer owner.pendingRequests.Done()
	o.runs = o.runs[:0]
	if request.Command == nbd.CommandRead && request.Err == nil {
		o.runs = v.payloads.AppendRuns(o.runs, request.Data, request.Offset)
	}
	if recorder := v.run.recorder; recorder != nil {
		description := describeRequest(request, o.connection.id, o.sendTime, now)
		description.Runs = o.runs
		if request.Command == nbd.CommandWrite {
			description.WriteID = o.content
		}
		recorder.RecordOperation(&description)
	}

	var storage [4]*operation
	ready, isFinished := storage[:0], true
	v.mutex.Lock()
	switch {
	case o.index < 0:
		if request.Err != nil && !errors.Is(request.Err, nbd.ErrDisconnected) {
			v.statistics.RefusalCount++
		}
	case errors.Is(request.Err, nbd.ErrDisconnected):
		o.connection, o.isResent, isFinished = nil, o.isMutating(), false
		v.detachSession(owner, now)
	case request.Err != nil:
		v.noteErrorReply(owner, request, now)
		if o.isResent && o.isMutating() {
			v.model.markUncertain(o.action)
		}
		v.finishOperation(o, request.Err)
	default:
		v.applyReply(o, now)
		if o.isCommit && !o.isFUA && !o.isFlushing {
			o.isFlushing, isFinished = true, false
			ready = v.assignConnection(ready, o, now)
		} else {
			v.finishOperation(o, nil)
		}
	}
	ready = v.fillPipeline(ready, now)
	v.mutex.Unlock()
	if isFinished {
		o.releaseOperation()
	}
	submitRequests(ready)
}

// finishOperation requires v.mutex.
func (v *volume) finishOperation(o *operation, err error) {
	v.removeOperation(o)
	if o.result != nil {
		o.result <- err
	}
}

// applyReply verifies and measures a successful reply. It requires v.mutex.
func (v *volume) applyReply(o *operation, now time.Duration) {
	request, latency := &o.request, now-o.intendedTime
	v.lastProgressTime = now
	if request.Command == nbd.CommandRead {
		if err := o.expectation.verifyRuns(o.runs, o.position, v.isReused); err != nil {
			v.addErrors(1, fmt.Errorf("wrong read: offset=%d length=%d: %w", request.Offset, request.Length, err))
		}
	} else {
		v.statistics.LongestStall = max(v.statistics.LongestStall, v.getStall(o.intendedTime, now))
		v.lastAcknowledgementTime = now
	}
	if request.Command.IsModification() {
		if request.Sequence == 0 || request.Sequence > math.MaxUint32 {
			v.addErrors(1, fmt.Errorf("%s has sequence=%d, expected 1 to %d", request.Command, request.Sequence, uint32(math.MaxUint32)))
		}
		v.model.applyWrite(o.action, o.content, uint32(request.Sequence))
	}
	isCommitted := o.isCommit && (o.isFUA || o.isFlushing)
	if isCommitted && o.isRecoveryProbe && o.connection.session == v.session {
		v.finishRecovery(now)
	}
	if !o.isOffered {
		return
	}
	v.meter.addReply(request, latency, now-o.sendTime, isCommitted)
	switch request.Command {
	case nbd.CommandWrite:
		v.statistics.WrittenBytes += uint64(request.Length)
		v.sample.WrittenBytes += uint64(request.Length)
	case nbd.CommandRead:
		v.statistics.ReadBytes += uint64(request.Length)
	}
	if isCommitted {
		v.statistics.CommitCount++
		v.sample.addCommit(latency)
		v.statistics.MaxCommitLatency = max(v.statistics.MaxCommitLatency, latency)
		if v.commitLatencies != nil {
			v.commitLatencies.addDuration(latency)
		}
	}
}

// getStall returns how long a write or flush that is due since intendedTime has seen no acknowledgement. It requires v.mutex.
func (v *volume) getStall(intendedTime, now time.Duration) time.Duration {
	return now - max(intendedTime, v.lastAcknowledgementTime)
}

// addErrors requires v.mutex.
func (v *volume) addErrors(count uint64, first error) {
	v.statistics.ErrorCount += count
	v.run.addErrors(count, fmt.Errorf("volume %s: %w", v.name, first))
}

// executeAction performs an action outside the offered load, and repeats it if a failover or a
// fenced owner's refusal ends it. generate runs under v.mutex; an action of length 0 is not sent.
func (v *volume) executeAction(ctx context.Context, generate func() action) error {
	result := make(chan error, 1)
	for {
		now := v.run.getTime()
		v.mutex.Lock()
		next := generate()
		if next.length == 0 {
			v.mutex.Unlock()
			return nil
		}
		o := newOperation(v, next, now)
		o.result = result
		v.addOperation(o, now)
		ready, errorCount := v.assignConnection(nil, o, now), v.run.errorCount.Load()
		v.mutex.Unlock()
		submitRequests(ready)

		var err error
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err == nil {
			return nil
		}
		// The classification of an error reply is final after refusalCloseTimeout.
		if errors.Is(err, errAbandoned) || (clock.SleepFor(ctx, refusalCloseTimeout+2*pollInterval) && v.run.errorCount.Load() == errorCount) {
			continue
		}
		return fmt.Errorf("%s on volume %s: offset=%d length=%d: %w", next.command, v.name, v.workingSet.getOffset(next.position), next.length, err)
	}
}

// generateProbe returns a write that a flush follows. It requires v.mutex.
func (v *volume) generateProbe() action {
	probe := v.generator.generateLogCommit()
	probe.isFUA = false
	return probe
}

// isSilent reports whether requests have been outstanding for duration without a reply. It requires v.mutex.
func (v *volume) isSilent(now, duration time.Duration) bool {
	return len(v.operations) > 0 && now-v.lastProgressTime > duration
}

// getStatistics includes a stall that has not ended yet.
func (v *volume) getStatistics(now time.Duration) VolumeStatistics {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	statistics := v.statistics
	statistics.Name, statistics.Region = v.name, v.listing.GetRegion()
	statistics.Epoch, statistics.Generation = v.listing.GetEpoch(), v.listing.GetGeneration()
	statistics.IsWritable = v.session != nil && !v.isRecovering && !v.isSilent(now, unwritableSilence)
	if len(v.backlog) > 0 {
		statistics.Backlog = now - v.backlog[0]
	}
	for _, o := range v.operations {
		statistics.Backlog = max(statistics.Backlog, now-o.intendedTime)
		if o.command != nbd.CommandRead {
			statistics.LongestStall = max(statistics.LongestStall, v.getStall(o.intendedTime, now))
		}
	}
	if len(v.backlog) > 0 && v.session == nil {
		statistics.LongestStall = max(statistics.LongestStall, v.getStall(v.backlog[0], now))
	}
	return statistics
}
