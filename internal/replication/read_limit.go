package replication

import "github.com/epochvol/epochvol/internal/coordinator/health"

// measuredReadDepth is how many reads a measurement of the disk's limit keeps queued.
const measuredReadDepth = 32

// startReadLimitMeasurement loads the disk for the window that has just begun, if the controller has asked for that.
func (e *Engine) startReadLimitMeasurement() {
	h := &e.health
	if !h.isReadLimitRequested {
		return
	}
	h.isReadLimitRequested = false
	for range measuredReadDepth {
		e.queueMeasuredRead()
	}
}

// queueMeasuredRead uses the queue of all reads, so clients keep their shares and the disk does not count as hung.
func (e *Engine) queueMeasuredRead() {
	window := &e.health.window
	windowStartTime := window.start.time
	window.measuredReadCount++
	finishRead := func() {
		e.finishQueuedRead(minBlockingReadBytes)
		if window.start.time == windowStartTime && window.isMeasuringReadLimit() && !e.isStopped {
			e.queueMeasuredRead()
		}
	}
	e.reads.backgroundFlow.openFlow(&e.reads.waiting, backgroundTenant).PushItem(queuedRead{
		costBytes: minBlockingReadBytes,
		start:     func() { e.scheduler.RunBlocking(e.options.Machine.ReadProbeBlock, finishRead) },
	})
	e.startQueuedReads()
}

func (w *healthWindow) isMeasuringReadLimit() bool {
	return w.measuredReadCount > 0 && w.measuredReadCount < health.MaxMeasuredReadCount
}

// estimateDiskReadDepth returns the mean number of running disk operations. A read of fragmented blocks takes many.
// A read of a hole takes none, but ends too soon to add to readDepthSum.
func (w *healthWindow) estimateDiskReadDepth(diskReadCount uint64) float64 {
	operationsPerRead := max(1, float64(diskReadCount)/float64(max(1, w.readCount)))
	return operationsPerRead * float64(w.readDepthSum) / float64(w.tickCount)
}
