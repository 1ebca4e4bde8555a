package transfer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	maxVerifyTaskCount = 64
	// digestCallTime is how long a standby computes before it answers with a partial digest.
	digestCallTime = time.Second
)

// VerifyGroups compares each group's digests with its followers', while writes continue.
func (m *Manager) VerifyGroups(task *eventloop.Task, request *wire.VerifyRequest) *wire.NodeResponse {
	results := make([]*wire.GroupResult, len(request.GroupIds))
	task.RunParallel(len(results), maxVerifyTaskCount, func(task *eventloop.Task, index int) {
		results[index] = &wire.GroupResult{}
		if err := m.verifyGroup(task, m.node.FindGroup(store.GroupID(request.GroupIds[index])), request, results[index]); err != nil {
			results[index].Error = wire.DescribeError(err)
		}
	})
	return &wire.NodeResponse{Results: results}
}

func (m *Manager) verifyGroup(task *eventloop.Task, g *Group, request *wire.VerifyRequest, result *wire.GroupResult) error {
	var plan *VerificationPlan
	if g != nil {
		plan = g.replica.PlanVerification(task, request.CoversAllCopies)
	}
	if plan == nil {
		return fmt.Errorf("node %s does not serve the group", m.options.NodeName)
	}
	if len(plan.Followers) == 0 || plan.IsStandbyOmitted && !request.MayOmitStandby {
		return errors.New("the standby is unreachable or not complete yet")
	}
	pin, err := g.replica.AddPin(plan.Sequence, m.getTime()+digestPinLifetime)
	if err != nil {
		return err
	}
	defer g.replica.RemovePin(pin)
	result.Sequence, result.IsStandbyOmitted = uint64(pin.Sequence), plan.IsStandbyOmitted

	c := comparison{group: g, pin: pin, followers: plan.Followers, readsData: request.ReadsData}
	if request.CoversAllCopies {
		result.WitnessNode, result.MirrorNode, result.LearnerNode = plan.WitnessNode, plan.MirrorNode, &plan.LearnerNode
		c.addSnapshots(request.VolumeId)
	}
	c.addState(nil, pin.Sequence, request.VolumeId)
	if err := c.computeDigests(task); err != nil {
		return err
	}
	c.fillResult(result)
	if len(result.Differences) > 0 {
		m.metrics.DigestMismatchCount++
		m.options.Logger.Error("a replica's digest differs from the owner's", "group", g.id,
			"sequence", result.Sequence, "differences", result.Differences)
	}
	if g.getRecord().GetReferenceCopy() != nil {
		return nil // This node's copy may be the wrong one.
	}
	for _, follower := range plan.Followers {
		isOfFollower := func(difference *wire.CopyDifference) bool { return difference.Node == follower.GetNodeName() }
		if request.ResetsOnMismatch && slices.ContainsFunc(result.Differences, isOfFollower) {
			follower.ResetReplica()
		}
	}
	return nil
}

// digestRequest selects the state at span.End.
type digestRequest struct {
	span   store.Range
	cursor store.Cursor
	// readsData reads the blocks written in the span.
	readsData bool
}

// computeDigest runs one step of the digest at pin or at a snapshot, and renews pin.
func (g *Group) computeDigest(task *eventloop.Task, pin *Pin, request digestRequest) (digest store.Digest, err error) {
	pin.Expiry = g.manager.getTime() + digestPinLifetime
	span := request.span
	digest, err = g.readDigestStep(task, pin, request)
	switch {
	case pin.IsEvicted:
		err = g.createEvictionError()
	case err != nil:
	case !g.hasPin(pin) || g.replica.IsVolumeDeleted(request.cursor.Volume):
		err = ErrReplicaChanged
	case !slices.Contains(g.replica.ListPins(), span.End):
		err = fmt.Errorf("node %s has no snapshot at sequence %d", g.manager.options.NodeName, span.End)
	}
	return digest, err
}

func (g *Group) createEvictionError() error {
	return fmt.Errorf("node %s ended the verification, because it has no space for the blocks that are overwritten meanwhile",
		g.manager.options.NodeName)
}

func (g *Group) hasPin(pin *Pin) bool {
	return g.replica.FindPin(func(held *Pin) bool { return held == pin }) != nil
}

// PinForDigest keeps a follower's state at sequence for the owner's verification.
func (g *Group) PinForDigest(sequence store.Sequence) {
	// Without the pin, the owner's request for the digest fails with a message.
	if sequence < g.replica.GetState().Horizon {
		return
	}
	if pin, err := g.replica.AddPin(sequence, g.manager.getTime()+digestPinLifetime); err == nil {
		pin.isForDigest = true
	}
}

func (g *Group) findDigestPin(sequence store.Sequence) *Pin {
	return g.replica.FindPin(func(pin *Pin) bool { return pin.Sequence == sequence && pin.isForDigest })
}

// releaseDigestPin removes one pin of sequence. Concurrent verifications share pins, so it waits for the pin's readers.
func (g *Group) releaseDigestPin(task *eventloop.Task, sequence store.Sequence) {
	if pin := g.findDigestPin(sequence); pin != nil {
		pin.isForDigest = false
		task.WaitUntil(g.manager.options.StateChanged, digestPinLifetime, func() bool { return pin.readerCount == 0 })
		g.replica.RemovePin(pin)
	}
}

func (g *Group) serveDigest(task *eventloop.Task, sequence store.Sequence, request digestRequest, result *Result) error {
	m := g.manager
	// The pin and the last records travel on the log's session, which this request may overtake.
	isHeld := func() bool { return g.findDigestPin(sequence) != nil && g.getCompleteEnd() >= sequence }
	if !task.WaitUntil(m.options.StateChanged, flow.LossWindow, isHeld) {
		return fmt.Errorf("the replica does not hold the state at sequence %d", sequence)
	}
	pin := g.findDigestPin(sequence)
	pin.readerCount++
	defer func() { pin.readerCount-- }()
	for deadline := m.getTime() + digestCallTime; !result.IsDone && m.getTime() < deadline; {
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
