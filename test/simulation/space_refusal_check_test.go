package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// ENOSPC needs a full node and a request that needs space (docs/reference/nbd.md, "Writes that need space").
// An owner decides on its followers' last reports, so each condition still counts lossWindow later.

// minRefusalPercent is the documented fill from which a node can cause ENOSPC. It is not the
// engine's constant, which a defect could change.
const minRefusalPercent = 90

// fillPeak is the result of getExcessBytes at a time.
type fillPeak struct {
	time        time.Duration
	excessBytes int64
}

// getExcessBytes returns how far the live bytes exceed the documented limit of overwrites. It can be negative.
func (i *instance) getExcessBytes() int64 {
	usage := i.store.GetUsage()
	return int64(usage.LiveBytes) - int64(usage.UsableBytes+usage.CapacityBytes/64)
}

// observeFill runs after each change of the store.
func (i *instance) observeFill() {
	s := i.simulation
	if s.faults.allowsFullDisk && i.isFullWith(0) {
		s.extendFault(&s.faults.fullUntil[i.node.index], lossWindow)
		peak := fillPeak{s.now, i.getExcessBytes()}
		isSuperseded := func(earlier fillPeak) bool { return earlier.excessBytes <= peak.excessBytes }
		i.node.fillPeaks = append(slices.DeleteFunc(i.node.fillPeaks, isSuperseded), peak)
	}
}

// observeSpaceReport precedes the engine's handling of each message.
func (i *instance) observeSpaceReport(from *endpoint, data []byte) {
	s := i.simulation
	if !s.faults.allowsFullDisk || from.isOpener {
		return
	}
	header := s.decodeHeader(data)
	if space := cmp.Or(header.GetLogReply().GetSpace(), header.GetLeaseGrant().GetSpace()); space != nil {
		if i.spaceReports == nil {
			i.spaceReports = map[*node]*wire.FollowerSpace{}
		}
		i.spaceReports[from.node] = space
	}
}

func (i *instance) isFullWith(addedBytes uint64) bool {
	return (i.store.GetClaimedBytes()+addedBytes)*100 >= i.store.GetUsableBytes()*minRefusalPercent
}

// getTouchedBlocks returns the blocks that o covers wholly or in part.
func (o *operation) getTouchedBlocks() (startBlock, endBlock uint64) {
	endOffset := o.request.Offset + uint64(o.request.Length)
	return o.request.Offset / store.BlockSizeBytes, (endOffset + store.BlockSizeBytes - 1) / store.BlockSizeBytes
}

func (o *operation) getStoredBytes() uint64 {
	startBlock, endBlock := o.getTouchedBlocks()
	return (endBlock - startBlock) * store.BlockSizeBytes
}

// checkSpaceRefusal returns an error unless the manual permits ENOSPC for o.
func (i *instance) checkSpaceRefusal(o *operation) error {
	s, record := i.simulation, o.connection.group.record
	isFull := func(name string) bool { return s.findNode(name).isFullFor(o) }
	isOverfull := func(name string) bool { return i.mayFindOverfull(s.findNode(name), o) }
	switch {
	case !s.faults.allowsFullDisk || !slices.ContainsFunc(record.ListNodes(), isFull) && !isFull(i.name):
		return errors.New("no node of its group is full" + i.describeFills(o))
	case !o.isWrite():
		return errors.New("it stores nothing")
	case o.mayStoreInHole(), i.mayRetainOverwrittenBlocks(o), i.mayLackRemoteVersions(o),
		slices.ContainsFunc(record.ListNodes(), isOverfull):
		return nil
	}
	return errors.New("it adds no block on the owner or the standby" + i.describeFills(o))
}

func (n *node) isFullFor(o *operation) bool {
	s := n.simulation
	return s.now < s.faults.fullUntil[n.index] || n.instance != nil && n.instance.isFullWith(o.getStoredBytes())
}

// mayFindOverfull reports whether o exceeds n's limit of overwrites now, or did so within lossWindow
// while the owner i has received no report of more space.
func (i *instance) mayFindOverfull(n *node, o *operation) bool {
	storedBytes := int64(o.getStoredBytes())
	if n.instance != nil && n.instance.getExcessBytes()+storedBytes > 0 {
		return true
	}
	report := i.spaceReports[n]
	return report != nil && report.OverwriteBytes < o.getStoredBytes() && slices.ContainsFunc(n.fillPeaks, func(peak fillPeak) bool {
		return i.simulation.now-peak.time < lossWindow && peak.excessBytes+storedBytes > 0
	})
}

// mayStoreInHole reports whether o covers a block that has had no data of its own at some time since its submission.
// A trim or write-zeroes counts only if it covers a block in part: it then replaces that block, and
// adds an index version for the hole.
func (o *operation) mayStoreInHole() bool {
	if o.request.Command != nbd.CommandWrite && o.getStoredBytes() == uint64(o.request.Length) {
		return false
	}
	e := o.connection.epoch
	// A clone may share the blocks of its first entry with its source, so an overwrite frees none.
	isOwnData := func(sequence uint16) bool { return e.isDataWrite(sequence) && e.log[sequence-1].clonedWrites == nil }
	startBlock, endBlock := o.getTouchedBlocks()
	for sequence := o.minSequence; sequence <= uint64(len(e.log)); sequence++ {
		state := e.getVolumeState(o.connection.volume, sequence)
		for block := startBlock; block < endBlock; block++ {
			if !slices.ContainsFunc(state[block*blockSectorCount:][:blockSectorCount], isOwnData) {
				return true
			}
		}
	}
	return false
}

// mayRetainOverwrittenBlocks reports whether the group of o has a snapshot or a pin, or is the base of a clone
// on the owner's node or on a full standby's.
func (i *instance) mayRetainOverwrittenBlocks(o *operation) bool {
	g := o.connection.group
	if standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY); standby != nil {
		if other := i.simulation.findNode(standby.Member.Node).instance; other != nil && other.store != nil &&
			other.store.IsBaseSource(g.id) && other.node.isFullFor(o) {
			return true
		}
	}
	return len(g.record.Snapshots) > 0 || len(i.getReplica(g).ReplicaState.Pins) > 0 || i.store.IsBaseSource(g.id)
}

// mayLackRemoteVersions reports whether the standby is unreachable or has missed writes, while no
// witness is known to be reachable with free space.
func (i *instance) mayLackRemoteVersions(o *operation) bool {
	s, e := i.simulation, o.connection.epoch
	isReachable := func(follower *wire.Follower) bool {
		if follower == nil {
			return false
		}
		n := s.findNode(follower.Member.Node)
		faultEnd := max(s.faults.stoppedUntil[n.index], s.faults.pathImpairedUntil[i.node.index][n.index])
		return n.instance != nil && faultEnd < s.now-lossWindow
	}
	standby := e.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	witness := e.group.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	hasStandby := isReachable(standby) && e.followers[standby.Number].completeEnd >= e.confirmed
	return !hasStandby && (!isReachable(witness) || s.findNode(witness.Member.Node).isFullFor(o))
}

func (i *instance) describeFills(o *operation) string {
	e := o.connection.epoch
	text := fmt.Sprintf(": the owner %s is %d%% full with confirmed=%d", i.name, i.node.getFillPercent(), e.confirmed)
	for _, follower := range e.group.record.Followers {
		if n := i.simulation.findNode(follower.Member.Node); n.instance != nil {
			text += fmt.Sprintf("; %s %s is %d%% full with rangeBounds=%v",
				follower.Role, n.name, n.getFillPercent(), e.followers[follower.Number].rangeBounds)
		}
	}
	return text
}
