package replication

import "time"

// A bulk load keeps the node's only commit busy, so a small write waits behind megabytes at every
// stage, whatever the order. While a light group is active, the bulk loads therefore pause after
// each of their commits for as long as it took. journal/bulk-pacing.md has the measurements.

const (
	// A commit takes paced writes until it has pacedCommitBytes of them.
	pacedCommitBytes = 1 << 20
	// maxBulkPause keeps the bulk loads' rate on a disk that is too slow for any short commit.
	maxBulkPause = 10 * time.Millisecond
	// A light group counts as active for lightTickCount ticks after its write.
	lightTickCount = 3
)

type bulkPacer struct {
	lightEndTickCount uint64
	// pendingBytes are the paced writes whose commit or pause has not ended.
	pendingBytes int
	// commitNumber is commitState.startCount before that commit.
	commitNumber uint64
}

// classifyWrite precedes the queueing of w. A write belongs to a bulk load if it follows another
// bulk write, and a group is light if a small write finds it idle.
func (o *owner) classifyWrite(w *write) {
	e, isBulk := o.engine, isBulkRecord(&w.record)
	w.isBulkLoad, o.wasLastWriteBulk = isBulk && o.wasLastWriteBulk, isBulk
	if isBulk {
		return
	}
	o.smallWriteEndTickCount = e.tickCount + smallWriteTickCount
	if o.waitingWrites.count == 0 && o.acknowledged == o.appended {
		e.admission.pacer.lightEndTickCount = e.tickCount + lightTickCount
	}
}

func (e *Engine) isPaced(w *write) bool {
	return w.isBulkLoad && e.isShared() && e.tickCount < e.admission.pacer.lightEndTickCount
}

// mustAwaitBulkTurn reports whether w must wait until the pause ends, which resumes the waiting writes.
func (e *Engine) mustAwaitBulkTurn(w *write) bool {
	p := &e.admission.pacer
	isCommitOpen := p.commitNumber == e.commit.startCount && p.pendingBytes < pacedCommitBytes
	return e.isPaced(w) && p.pendingBytes > 0 && !isCommitOpen
}

// chargeBulkWrite precedes the admission of w.
func (e *Engine) chargeBulkWrite(w *write) {
	p := &e.admission.pacer
	if !e.isPaced(w) {
		return
	}
	if p.pendingBytes == 0 {
		p.commitNumber = e.commit.startCount
		e.callWhenDurable(func() {
			e.scheduler.PostAfter(min(e.commit.endTime-e.commit.startTime, maxBulkPause), e.endBulkPause)
		})
	}
	p.pendingBytes += len(w.record.Data)
}

func (e *Engine) endBulkPause() {
	e.admission.pacer.pendingBytes = 0
	e.resumeWaitingWrites()
}
