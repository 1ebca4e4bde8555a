package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A record of store.KindProvision gets its sequence once each reachable full copy has room for the blocks
// that it adds. One such record can take a whole node, and a record with a sequence cannot fail. So the owner
// first asks each follower to hold the space, unless that fits in the node's share of a remote one's reserve.

const (
	// provisioningFormatVersion is the first cluster version whose nodes store provisioned blocks.
	provisioningFormatVersion = 5
	// provisioningWaitTime bounds a node's wait for unsettled bytes.
	provisioningWaitTime = 2 * time.Second
	// holdCallTimeout bounds the wait for a follower that is still heard.
	holdCallTimeout = provisioningWaitTime + time.Second
	// maxDecisionAge is the age at which the owner repeats a decision.
	maxDecisionAge = 2 * time.Second
	// provisioningHoldTime covers the wait for the followers, for a sequence, and for the link.
	provisioningHoldTime = holdCallTimeout + maxDecisionAge + LossWindow
)

// writeProvisioning is the decision on a write of store.KindProvision.
type writeProvisioning struct {
	isRunning, isRefused bool
	// expiryTime is 0 before the first decision.
	expiryTime time.Duration
	// end is the group's end at the lookup. replacesBlocks means that not every block adds a claim.
	end            store.Sequence
	replacesBlocks bool
	// unheldBytes are the added bytes, unless the remote followers hold them.
	unheldBytes uint64
}

// unconfirmedProvisioning is what a record adds to a follower's provisioned bytes.
type unconfirmedProvisioning struct {
	sequence  store.Sequence
	sizeBytes uint64
}

// decideProvisioning returns false if the first waiting write, whose edges are loaded, must wait.
// A record that only repeats an earlier one becomes redundant.
func (o *owner) decideProvisioning(w *write, now time.Duration) (isDecided bool) {
	switch {
	case o.engine.identity.FormatVersion < provisioningFormatVersion:
		w.record.Kind = store.KindZero
		return o.reduceZeroing(w)
	case w.provisioning.isRunning:
		return false
	case w.provisioning.isRefused, w.provisioning.isValid(o.group.end, now), !w.record.HasZeroedBlocks():
		return true
	}
	w.provisioning = writeProvisioning{isRunning: true}
	o.engine.scheduler.SpawnTask(func(task *eventloop.Task) {
		w.provisioning = o.reserveProvisionedSpace(task, w)
		w.provisioning.expiryTime = o.engine.getTime() + maxDecisionAge
		o.scheduleAdmission()
	})
	return false
}

// isValid is false after a snapshot's marker, whose pin retains the data that the write would free.
func (p writeProvisioning) isValid(end store.Sequence, now time.Duration) bool {
	return now < p.expiryTime && (!p.replacesBlocks || p.end == end)
}

func (o *owner) reserveProvisionedSpace(task *eventloop.Task, w *write) (decision writeProvisioning) {
	g, volume, blocks, end, pins := o.group, w.record.Volume, w.record.GetZeroedBlocks(), o.group.end, o.listRetainedPins()
	var addedBytes uint64
	var isProvisioned bool
	var err error
	task.AwaitCallback(func(wake func()) {
		g.queueBlockingRead(0, func() (err error) {
			addedBytes, isProvisioned, err = g.engine.store.CountProvisioningBytes(g.id, volume, blocks, pins, end)
			return err
		}, func(readError error) {
			err = readError
			wake()
		})
	})
	sizeBytes := (blocks.End - blocks.Start) * store.BlockSizeBytes
	if err != nil {
		addedBytes = sizeBytes
	} else if isProvisioned && len(w.edges) == 0 {
		w.record.Kind, w.zeroing = store.KindZeroRedundant, zeroingReduced
	}
	decision.end, decision.replacesBlocks = end, addedBytes < sizeBytes
	if addedBytes == 0 || !o.isFirstWaitingWrite(w) {
		return decision
	}
	var holders []*stream
	for _, s := range o.listFullCopyStreams() {
		if s.hasProvisioningShare(addedBytes) {
			decision.unheldBytes = addedBytes
		} else {
			holders = append(holders, s)
		}
	}
	if decision.isRefused = !g.holdProvisioningSpace(task, end+1, addedBytes); decision.isRefused {
		return decision
	}
	decision.isRefused = o.isHoldRefused(task, holders, end, addedBytes)
	if decision.isRefused || !o.isFirstWaitingWrite(w) {
		g.releaseProvisioningHold(end + 1)
		o.isHoldRefused(task, holders, end, 0)
	}
	return decision
}

// isFirstWaitingWrite is false once w is canceled.
func (o *owner) isFirstWaitingWrite(w *write) bool {
	return o.waitingWrites.count > 0 && *o.waitingWrites.getItem(0) == w
}

// listFullCopyStreams returns the followers that can take over.
func (o *owner) listFullCopyStreams() []*stream {
	return slices.DeleteFunc([]*stream{o.standby, o.witness, o.mirror}, func(s *stream) bool {
		return s == nil || s != o.standby && !s.isFullWitness() && !s.follower.GetHoldsCopy()
	})
}

// hasProvisioningShare reports whether a remote follower could bear addedBytes from every node at once.
func (s *stream) hasProvisioningShare(addedBytes uint64) bool {
	p := s.peer
	pendingBytes, reserveBytes := p.getPendingBytes()+addedBytes, p.space.GetBeyondLimitBytes()
	return !s.isMirror() && pendingBytes+reserveBytes+p.space.GetOtherProvisionedBytes() <= p.space.GetFreeBytes() &&
		p.isWithinShare(pendingBytes, reserveBytes/2)
}

// isHoldRefused asks each of holders to hold sizeBytes for the record after end. A silent follower
// delays the group no longer than a write would, and gets the blocks by its backfill.
func (o *owner) isHoldRefused(task *eventloop.Task, holders []*stream, end store.Sequence, sizeBytes uint64) (isRefused bool) {
	e, deadline := o.engine, o.engine.getTime()+holdCallTimeout
	isHeard := func(s *stream) bool { return !s.peer.isSuspected(e.getTime()) }
	var answered eventloop.Signal
	var awaited []*stream
	for _, s := range holders {
		if !isHeard(s) {
			continue
		}
		awaited = append(awaited, s)
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			result, err := o.group.transfer.CallSource(task, s.peer.name, &wire.SourceRequest{
				Operation: wire.SourceOperation_SOURCE_OPERATION_HOLD_SPACE, After: uint64(end), HeldBytes: sizeBytes,
			})
			isRefused = isRefused || err == nil && !result.IsSpaceHeld
			awaited = slices.DeleteFunc(awaited, func(other *stream) bool { return other == s })
			answered.NotifyWaiters()
		})
	}
	isDone := func() bool { return !slices.ContainsFunc(awaited, isHeard) || e.getTime() >= deadline }
	for !isDone() {
		task.WaitUntil(&answered, tickInterval, isDone)
	}
	return isRefused
}

// countUnconfirmedProvisioning returns what the unconfirmed records add to the remote followers without its knowledge.
func (o *owner) countUnconfirmedProvisioning() (sizeBytes uint64) {
	o.unconfirmedProvisionings = slices.DeleteFunc(o.unconfirmedProvisionings, func(record unconfirmedProvisioning) bool {
		return record.sequence <= o.confirmed
	})
	for _, record := range o.unconfirmedProvisionings {
		sizeBytes += record.sizeBytes
	}
	return sizeBytes
}
