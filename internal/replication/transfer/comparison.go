package transfer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// comparison computes the digests of a group's states on its owner and on some followers.
type comparison struct {
	group *Group
	pin   *Pin
	// readsData also checks each block against its checksum.
	readsData bool
	// followers starts with the standby, unless that is omitted.
	followers []Follower
	// states is sorted by sequence, and ends with the state at pin.
	states []comparedState
	// err is the first failure, which stops the digests of all replicas.
	err error
}

type comparedState struct {
	// snapshot is nil for the state at the pin.
	snapshot *wire.SnapshotRecord
	// span ends at the state's sequence, and starts at that of the previous state.
	span    store.Range
	volumes []store.VolumeID
	// digests has the owner's, and then that of each follower.
	digests []store.Digest
}

// addSnapshots adds the ready snapshots, of one volume or, if volumeID is 0, of all.
func (c *comparison) addSnapshots(volumeID uint32) {
	compareSequences := func(a, b *wire.SnapshotRecord) int { return cmp.Compare(a.Sequence, b.Sequence) }
	for _, snapshot := range slices.SortedFunc(slices.Values(c.group.getRecord().Snapshots), compareSequences) {
		sequence := store.Sequence(snapshot.Sequence)
		isReady := sequence != 0 && sequence <= c.pin.Sequence && !snapshot.IsDeleting && !snapshot.IsForClones
		if isReady && (volumeID == 0 || snapshot.SizeBytesByVolume[volumeID] != 0) {
			c.addState(snapshot, sequence, volumeID)
		}
	}
}

func (c *comparison) addState(snapshot *wire.SnapshotRecord, sequence store.Sequence, volumeID uint32) {
	state := comparedState{snapshot: snapshot, digests: make([]store.Digest, 1+len(c.followers))}
	state.span.End = sequence
	if len(c.states) > 0 {
		state.span.Start = c.states[len(c.states)-1].span.End
	}
	for _, volume := range c.group.getRecord().Volumes {
		if volumeID == 0 || volumeID == volume.Id {
			state.volumes = append(state.volumes, store.VolumeID(volume.Id))
		}
	}
	c.states = append(c.states, state)
}

// computeDigests fills the digests of all states, on all replicas in parallel.
func (c *comparison) computeDigests(task *eventloop.Task) error {
	g, sequence := c.group, uint64(c.pin.Sequence)
	for _, follower := range c.followers {
		follower.SendCommand(&wire.StreamCommand{PinSequence: new(sequence)})
	}
	replicaCount := 1 + len(c.followers)
	task.RunParallel(replicaCount, replicaCount, c.computeReplicaDigests)
	for _, follower := range c.followers {
		c.releaseFollowerPin(follower, c.pin.Sequence)
	}
	if slices.ContainsFunc(c.followers, func(follower Follower) bool { return follower.IsClosed() }) ||
		slices.ContainsFunc(c.states[0].volumes, g.replica.IsVolumeDeleted) {
		return cmp.Or(c.err, ErrReplicaChanged)
	}
	c.states = slices.DeleteFunc(c.states, c.canOmitState)
	if c.err != nil && c.pin.IsEvicted { // A follower has then probably evicted its pin too.
		return g.createEvictionError()
	}
	return cmp.Or(c.err, c.checkSnapshotsExist())
}

func (c *comparison) releaseFollowerPin(follower Follower, sequence store.Sequence) {
	c.group.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		// If this fails, the pin expires.
		_, _ = c.group.CallSource(task, follower.GetNodeName(), &wire.SourceRequest{
			Operation: wire.SourceOperation_SOURCE_OPERATION_UNPIN, Through: uint64(sequence),
		})
	})
}

func (c *comparison) isSnapshotDeleted(state comparedState) bool {
	current := c.group.getRecord().FindSnapshotByID(state.snapshot.GetId())
	return state.snapshot != nil && (current == nil || current.IsDeleting)
}

// canOmitState reports whether the result holds without state. With readsData, a state also reads blocks of the later ones.
func (c *comparison) canOmitState(state comparedState) bool {
	return !c.readsData && c.isSnapshotDeleted(state)
}

// checkSnapshotsExist fails once the deletion of a compared snapshot has begun. A follower may still
// pin its sequence, after fetching that part of the log from a source that had released the pin.
func (c *comparison) checkSnapshotsExist() error {
	for _, state := range c.states {
		if c.isSnapshotDeleted(state) {
			return fmt.Errorf("snapshot %s was deleted during the verification", state.snapshot.Name)
		}
	}
	return nil
}

func (c *comparison) computeReplicaDigests(task *eventloop.Task, replicaIndex int) {
	for _, state := range c.states {
		err := c.computeStateDigest(task, replicaIndex, state)
		c.err = cmp.Or(c.err, err)
	}
}

// computeStateDigest sets one digest of state. It stops early once c.err is set.
func (c *comparison) computeStateDigest(task *eventloop.Task, replicaIndex int, state comparedState) error {
	state.digests[replicaIndex] = store.Digest{}
	for _, volume := range state.volumes {
		step := store.Digest{Next: store.Cursor{Volume: volume}}
		for !step.IsDone && c.err == nil {
			var err error
			step, err = c.runStep(task, replicaIndex, digestRequest{state.span, step.Next, c.readsData})
			switch {
			case c.canOmitState(state):
				return nil
			case err != nil && state.snapshot != nil:
				return fmt.Errorf("snapshot %s: %w", state.snapshot.Name, err)
			case err != nil:
				return err
			}
			state.digests[replicaIndex].Sum += step.Sum
			state.digests[replicaIndex].BlockCount += step.BlockCount
		}
	}
	return nil
}

func (c *comparison) runStep(task *eventloop.Task, replicaIndex int, request digestRequest) (store.Digest, error) {
	if replicaIndex == 0 {
		return c.group.computeDigest(task, c.pin, request)
	}
	c.pin.Expiry = c.group.manager.getTime() + digestPinLifetime
	reply, err := c.group.CallSource(task, c.followers[replicaIndex-1].GetNodeName(), &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_DIGEST, ReadsData: request.readsData,
		After: uint64(request.span.Start), Through: uint64(request.span.End), PinSequence: uint64(c.pin.Sequence),
		CursorVolume: uint32(request.cursor.Volume), CursorBlock: request.cursor.Block,
	})
	if err != nil {
		return store.Digest{}, err
	}
	next := store.Cursor{Volume: request.cursor.Volume, Block: reply.CursorBlock}
	return store.Digest{Sum: reply.Digest, BlockCount: reply.BlockCount, Next: next, IsDone: reply.IsDone}, nil
}

// fillResult follows a successful computeDigests.
func (c *comparison) fillResult(result *wire.GroupResult) {
	digests := c.states[len(c.states)-1].digests
	result.OwnerDigest, result.StandbyDigest = digests[0].Sum, digests[1].Sum
	result.BlockCount, result.SnapshotCount = digests[0].BlockCount, uint32(len(c.states)-1)
	for _, state := range c.states {
		for index, follower := range c.followers {
			if state.digests[1+index].Sum != state.digests[0].Sum {
				difference := &wire.CopyDifference{Node: follower.GetNodeName(), Snapshot: state.snapshot.GetName()}
				result.Differences = append(result.Differences, difference)
			}
		}
	}
}
