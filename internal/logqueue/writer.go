// Package logqueue keeps a process running while the reader of its log stalls.
package logqueue

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds the lines that wait. As many again can be in the course of being written.
	maxQueuedBytes = 4 << 20
	flushTimeout   = 2 * time.Second
)

// Writer passes each line to its target from another goroutine, in order. It drops the lines that
// do not fit in its queue.
type Writer struct {
	target     io.Writer
	reportDrop func(lineCount int)

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil while no goroutine writes to target. That goroutine closes it when it ends.
	drained chan struct{}
}

// NewWriter returns a Writer that calls reportDrop once target accepts lines again after a drop.
// reportDrop may call Write.
func NewWriter(target io.Writer, reportDrop func(lineCount int)) *Writer {
	return &Writer{target: target, reportDrop: reportDrop}
}

// Write queues or drops line as a whole. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(line) > maxQueuedBytes {
		w.droppedCount++
	} else {
		w.lines = append(w.lines, slices.Clone(line))
		w.queuedBytes += len(line)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

// FlushQueue waits until every queued line is written, but at most for flushTimeout.
func (w *Writer) FlushQueue() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 || w.droppedCount > 0 {
		lines, droppedCount := w.lines, w.droppedCount
		w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
		w.mutex.Unlock()
		for _, line := range lines {
			// One write for each line keeps it whole in a shared pipe. An error has no other recipient.
			_, _ = w.target.Write(line)
		}
		if droppedCount > 0 {
			w.reportDrop(droppedCount)
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}
