package backup

import (
	"sync"
	"time"
)

const (
	// Reads in progress delay the owner's commits. A backup therefore keeps only queuedReadBytes more
	// in progress than the path needs for targetBytesPerSecond, and reads in small requests. With
	// 384 KiB or less it stayed below 250 MB/s in most runs (journal/backups.md).
	queuedReadBytes      = 2 << 20
	targetBytesPerSecond = 300e6
	readBlockCount       = 16
	// minReadBytes is what a smaller read counts as.
	minReadBytes = 16 << 10
	// maxWindowBytes bounds the reads in progress on a long path.
	maxWindowBytes = 16 << 20
	// minLatencySampleCount excludes that all samples have waited for a connection.
	minLatencySampleCount = 32
)

// readWindow sizes the reads in progress by the shortest latency of a read. Its zero value has no samples.
type readWindow struct {
	mutex       sync.Mutex
	minLatency  time.Duration
	sampleCount int
}

func (w *readWindow) recordLatency(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sampleCount == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	w.sampleCount++
}

// clearSamples follows a new connection, which may lead to another region.
func (w *readWindow) clearSamples() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sampleCount = 0
}

// getReadWeight returns the share of the window that a read takes, as a part of maxWindowBytes.
func (w *readWindow) getReadWeight(lengthBytes int64) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	windowBytes := int64(queuedReadBytes)
	if w.sampleCount >= minLatencySampleCount {
		windowBytes = min(windowBytes+int64(targetBytesPerSecond*w.minLatency.Seconds()), maxWindowBytes)
	}
	return max(lengthBytes, minReadBytes) * maxWindowBytes / windowBytes
}
