package transfer

import (
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// digestPass is one walk of a volume's index. A verification requests its states in ascending order.
// The steps of the first one also sum the later ones, whose requests then need no walk.
type digestPass struct {
	states []store.Sequence
	// totals has the digest of each state before the cursor totals[0].Next.
	totals []store.Digest
}

// startDigestPass returns nil unless the index has a later state that the verification at pin can request.
func (g *Group) startDigestPass(pin *Pin, request digestRequest) *digestPass {
	maxSequence := min(pin.Sequence, g.replica.GetState().Horizon)
	states := slices.DeleteFunc(g.replica.ListPins(), func(sequence store.Sequence) bool {
		return sequence < request.span.End || sequence > maxSequence
	})
	slices.Sort(states)
	if len(states) < 2 || states[0] != request.span.End || g.manager.store.HasBase(g.id) {
		return nil
	}
	return &digestPass{states: states, totals: slices.Repeat([]store.Digest{{Next: request.cursor}}, len(states))}
}

// findDigest returns the digest of a whole volume, or nil. It accepts a nil pass.
func (p *digestPass) findDigest(sequence store.Sequence) *store.Digest {
	if p == nil || !p.totals[0].IsDone || !slices.Contains(p.states[1:], sequence) {
		return nil
	}
	return &p.totals[slices.Index(p.states, sequence)]
}

// isNextStep accepts a nil pass.
func (p *digestPass) isNextStep(request digestRequest) bool {
	return p != nil && !request.readsData && p.states[0] == request.span.End && p.totals[0].Next == request.cursor
}

// readDigestStep returns the next part of the requested digest. The caller checks that the state is still pinned.
func (g *Group) readDigestStep(task *eventloop.Task, pin *Pin, request digestRequest) (digest store.Digest, err error) {
	replicaStore, span, volume := g.manager.store, request.span, request.cursor.Volume
	if !request.readsData && request.cursor.Block == 0 {
		if total := pin.digestPasses[volume].findDigest(span.End); total != nil {
			return *total, nil
		}
		if pin.digestPasses == nil {
			pin.digestPasses = map[store.VolumeID]*digestPass{}
		}
		pin.digestPasses[volume] = g.startDigestPass(pin, request)
	}
	pass := pin.digestPasses[volume]
	if !pass.isNextStep(request) {
		_, err = g.readWithRepair(task, func() (err error) {
			digest, err = replicaStore.ComputeDigestAfter(g.id, span.Start, span.End, request.cursor, request.readsData)
			return err
		})
		return digest, err
	}
	var steps []store.Digest
	task.RunBlocking(func() { steps, err = replicaStore.ComputeDigests(g.id, pass.states, request.cursor) })
	if err != nil {
		return store.Digest{}, g.manager.node.CheckStoreError(err)
	}
	if pass.isNextStep(request) { // A concurrent verification at the same pin may have added this step.
		for index, step := range steps {
			step.Sum += pass.totals[index].Sum
			step.BlockCount += pass.totals[index].BlockCount
			pass.totals[index] = step
		}
	}
	return steps[0], nil
}
