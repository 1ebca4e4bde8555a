package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	maxVerifyTaskCount = 64
	// digestCallTime is how long a standby computes before it answers with a partial digest.
	digestCallTime = time.Second
	// backgroundStepDelay follows each step of 32 leaves, so a background digest reads under 25 MB/s.
	backgroundStepDelay = 5 * time.Millisecond
)

// verifyGroups compares each group's digests with its followers', while writes continue.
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

	c := comparison{group: g, pin: pin, followers: []*stream{standby}, prefersChanges: request.PrefersChanges}
	c.mode = digestMode{readsData: request.ReadsData, isBackground: request.IsBackground}
	if request.CoversAllCopies {
		if mirror := g.owner.mirror; mirror.isCurrent(e.getTime()) && mirror.isFlowing() && mirror.isMirrorComplete {
			c.followers, result.MirrorNode = append(c.followers, mirror), mirror.peer.name
		}
		c.addSnapshots(request.VolumeId)
	}
	c.addState(nil, pin.sequence, request.VolumeId)
	if err := c.computeDigests(task); err != nil {
		return err
	}
	c.fillResult(result)
	if len(result.Differences) > 0 || c.hasDifferentChanges {
		e.metrics.DigestMismatchCount++
		e.logger.Error("a replica's digest differs from the owner's", "group", g.id,
			"sequence", result.Sequence, "differences", result.Differences)
	}
	if request.ResetsOnMismatch && result.OwnerDigest != result.StandbyDigest {
		standby.sendCommand(&wire.StreamCommand{IsReset: true})
	}
	return nil
}

type digestMode struct {
	// readsData reads the blocks written in the span. coversOnlyChanges omits all other blocks.
	readsData, coversOnlyChanges bool
	isBackground                 bool
}

// digestRequest selects the state at span.End.
type digestRequest struct {
	span   store.Range
	cursor store.Cursor
	digestMode
}

// computeDigest runs one step of the digest at pin or at a snapshot, and renews pin.
func (g *group) computeDigest(task *eventloop.Task, pin *temporaryPin, request digestRequest) (digest store.Digest, err error) {
	pin.expiry = g.engine.getTime() + digestPinLifetime
	span := request.span
	_, err = g.readWithRepair(task, func() (err error) {
		if request.coversOnlyChanges {
			digest, err = g.engine.store.ComputeChangeDigest(g.id, span.Start, span.End, request.cursor)
		} else {
			digest, err = g.engine.store.ComputeDigestAfter(g.id, span.Start, span.End, request.cursor, request.readsData)
		}
		return err
	})
	if request.isBackground {
		task.SleepFor(backgroundStepDelay)
	}
	switch {
	case err != nil:
	case !g.hasTemporaryPin(pin) || g.isVolumeDeleted(request.cursor.Volume):
		err = errReplicaChanged
	case !slices.Contains(g.listPins(), span.End):
		err = fmt.Errorf("node %s has no snapshot at sequence %d", g.engine.options.NodeName, span.End)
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

func (g *group) serveDigest(task *eventloop.Task, sequence store.Sequence, request digestRequest, result *sourceResult) error {
	e := g.engine
	// The pin and the last records travel on the log's session, which this request may overtake.
	if !task.WaitUntil(&e.stateChanged, LossWindow, func() bool { return g.findDigestPin(sequence) != nil && g.getCompleteEnd() >= sequence }) {
		return fmt.Errorf("the replica does not hold the state at sequence %d", sequence)
	}
	pin := g.findDigestPin(sequence)
	pin.readerCount++
	defer func() { pin.readerCount-- }()
	for deadline := e.getTime() + digestCallTime; !result.IsDone && e.getTime() < deadline; {
		step, err := g.computeDigest(task, pin, request)
		if err != nil {
			return err
		}
		request.cursor, result.IsDone = step.Next, step.IsDone
		result.Digest += step.Sum
		result.BlockCount += step.BlockCount
	}
	result.CursorBlock = request.cursor.Block
	return nil
}
