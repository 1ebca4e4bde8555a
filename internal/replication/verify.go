package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	maxVerifyTaskCount = 64
	// digestCallTime is how long a standby computes before it answers with a partial digest.
	digestCallTime = time.Second
)

// verifyGroups compares each group's digest with its standby's, at one sequence, while writes continue.
func (e *Engine) verifyGroups(task *eventloop.Task, request *wire.VerifyRequest) *wire.NodeResponse {
	results := make([]*wire.GroupResult, len(request.GroupIds))
	task.RunParallel(len(results), maxVerifyTaskCount, func(task *eventloop.Task, index int) {
		results[index] = &wire.GroupResult{}
		if err := e.verifyGroup(task, e.groups[store.GroupID(request.GroupIds[index])], request, results[index]); err != nil {
			results[index].Error = describeError(err)
		}
	})
	return &wire.NodeResponse{Results: results}
}

func (e *Engine) verifyGroup(task *eventloop.Task, g *group, request *wire.VerifyRequest, result *wire.GroupResult) error {
	// A standby that answers and is behind, as after a burst, needs a moment to catch up.
	isBehind := func(now time.Duration) bool {
		return g != nil && g.owner != nil && g.owner.standby.isResponsive(now) && !g.owner.standby.isCurrent(now)
	}
	for deadline := e.getTime() + LossWindow; isBehind(e.getTime()) && e.getTime() < deadline; {
		task.SleepFor(tickInterval)
	}
	if g == nil || g.owner == nil || g.owner.isLoading {
		return fmt.Errorf("node %s does not serve the group", e.options.NodeName)
	}
	standby := g.owner.standby
	if !standby.isComplete() || !standby.isFlowing() || !standby.isCurrent(e.getTime()) {
		return errors.New("the standby is unreachable or not complete yet")
	}
	// The loss window bounds the standby's delay only up to the last acknowledged write.
	pin := &temporaryPin{sequence: max(g.owner.acknowledged, g.owner.confirmed), expiry: e.getTime() + digestPinLifetime}
	if err := g.addTemporaryPin(pin); err != nil {
		return err
	}
	defer g.removeTemporaryPin(pin)
	result.Sequence = uint64(pin.sequence)
	standby.sendCommand(&wire.StreamCommand{PinSequence: new(uint64(pin.sequence))})

	var volumes []store.VolumeID
	for _, volume := range g.metadata.Record.Volumes {
		if request.VolumeId == 0 || request.VolumeId == volume.Id {
			volumes = append(volumes, store.VolumeID(volume.Id))
		}
	}
	var digests [2]store.Digest
	var errs [2]error
	steps := [2]func(*eventloop.Task, store.Cursor) (store.Digest, error){
		func(task *eventloop.Task, cursor store.Cursor) (store.Digest, error) {
			return g.computeDigest(task, pin, cursor, request.ReadsData)
		},
		func(task *eventloop.Task, cursor store.Cursor) (store.Digest, error) {
			pin.expiry = e.getTime() + digestPinLifetime
			reply, err := g.callSource(task, standby.peer.name, &wire.SourceRequest{
				Operation: wire.SourceOperation_SOURCE_OPERATION_DIGEST, Through: result.Sequence,
				CursorVolume: uint32(cursor.Volume), CursorBlock: cursor.Block, ReadsData: request.ReadsData,
			})
			if err != nil {
				return store.Digest{}, err
			}
			next := store.Cursor{Volume: cursor.Volume, Block: reply.CursorBlock}
			return store.Digest{Sum: reply.Digest, BlockCount: reply.BlockCount, Next: next, IsDone: reply.IsDone}, nil
		},
	}
	task.RunParallel(len(steps), len(steps), func(task *eventloop.Task, side int) {
		for _, volume := range volumes {
			for step := (store.Digest{Next: store.Cursor{Volume: volume}}); !step.IsDone && errs[0] == nil && errs[1] == nil; {
				step, errs[side] = steps[side](task, step.Next)
				digests[side].Sum += step.Sum
				digests[side].BlockCount += step.BlockCount
			}
		}
	})
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		// If this fails, the pin expires.
		_, _ = g.callSource(task, standby.peer.name, &wire.SourceRequest{Operation: wire.SourceOperation_SOURCE_OPERATION_UNPIN, Through: result.Sequence})
	})
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	for _, volume := range volumes {
		if standby.isClosed || g.isVolumeDeleted(volume) {
			return errReplicaChanged
		}
	}
	result.OwnerDigest, result.StandbyDigest, result.BlockCount = digests[0].Sum, digests[1].Sum, digests[0].BlockCount
	if result.OwnerDigest != result.StandbyDigest {
		e.metrics.DigestMismatchCount++
		e.logger.Error("the standby's digest differs from the owner's", "group", g.id, "standby", standby.peer.name, "sequence", result.Sequence,
			"owner_block_count", digests[0].BlockCount, "standby_block_count", digests[1].BlockCount)
		if request.ResetsOnMismatch {
			standby.sendCommand(&wire.StreamCommand{IsReset: true})
		}
	}
	return nil
}

// computeDigest runs one step of the digest at pin.
func (g *group) computeDigest(task *eventloop.Task, pin *temporaryPin, cursor store.Cursor, readsData bool) (digest store.Digest, err error) {
	pin.expiry = g.engine.getTime() + digestPinLifetime
	_, err = g.readWithRepair(task, func() (err error) {
		digest, err = g.engine.store.ComputeDigest(g.id, pin.sequence, cursor, readsData)
		return err
	})
	if err == nil && (!g.hasTemporaryPin(pin) || g.isVolumeDeleted(cursor.Volume)) {
		err = errReplicaChanged
	}
	return digest, err
}

func (g *group) pinForDigest(sequence store.Sequence) {
	if sequence >= g.horizon {
		// Without the pin, the owner's request for the digest fails with a message.
		_ = g.addTemporaryPin(&temporaryPin{sequence: sequence, expiry: g.engine.getTime() + digestPinLifetime})
	}
}

func (g *group) findDigestPin(sequence store.Sequence) *temporaryPin {
	return g.findTemporaryPin(func(pin *temporaryPin) bool { return pin.drillID == 0 && pin.sequence == sequence && !pin.isReleased })
}

// releaseDigestPin removes one pin of sequence. Concurrent verifications share pins, so it waits for the pin's readers.
func (g *group) releaseDigestPin(task *eventloop.Task, sequence store.Sequence) {
	if pin := g.findDigestPin(sequence); pin != nil {
		pin.isReleased = true
		task.WaitUntil(&g.engine.stateChanged, digestPinLifetime, func() bool { return pin.readerCount == 0 })
		g.removeTemporaryPin(pin)
	}
}

func (g *group) serveDigest(task *eventloop.Task, sequence store.Sequence, cursor store.Cursor, readsData bool, result *sourceResult) error {
	e := g.engine
	// The pin and the last records travel on the log's session, which this request may overtake.
	if !task.WaitUntil(&e.stateChanged, LossWindow, func() bool { return g.findDigestPin(sequence) != nil && g.getCompleteEnd() >= sequence }) {
		return fmt.Errorf("the replica does not hold the state at sequence %d", sequence)
	}
	pin := g.findDigestPin(sequence)
	pin.readerCount++
	defer func() { pin.readerCount-- }()
	for deadline := e.getTime() + digestCallTime; !result.IsDone && e.getTime() < deadline; {
		step, err := g.computeDigest(task, pin, cursor, readsData)
		if err != nil {
			return err
		}
		cursor, result.IsDone = step.Next, step.IsDone
		result.Digest += step.Sum
		result.BlockCount += step.BlockCount
	}
	result.CursorBlock = cursor.Block
	return nil
}
