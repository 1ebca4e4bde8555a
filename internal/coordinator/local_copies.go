package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// While a node is away or catching up, the counted mirror holds only the tail, and the region's
// second copy is a learner or retired. If the owner fails then, that copy fetches what it lacks
// and is promoted. So does a counted mirror with a hole, which a restart or a slow disk leaves.
// The synchronized mirror's tail still proves that nothing is lost.

// maxMissingSequenceCount bounds that fetch: 512 MiB of 4 KiB writes, if none overwrites another.
const maxMissingSequenceCount = 1 << 17

// listLocalCopies returns the followers that might replace a silent owner, in the order of preference.
func (c *Coordinator) listLocalCopies(record *wire.GroupRecord, now time.Duration) (copies []*wire.Follower) {
	counted := record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	if !c.findStore(counted.GetMember()).isUp(now) {
		return nil
	}
	preferred := []*wire.Follower{counted, record.FindLearner(wire.Role_ROLE_MIRROR)}
	for _, follower := range slices.Concat(preferred, record.Followers) {
		isUsable := c.findCopyHolder(follower, now) != nil && follower.Member.Region == record.Owner.Region
		if isUsable && !isUnverified(record, follower) && !slices.Contains(copies, follower) {
			copies = append(copies, follower)
		}
	}
	return copies
}

// canTakeOver reports whether localCopy, which replica describes, needs at most a short fetch to reach fork.
func canTakeOver(localCopy *wire.Follower, replica *wire.SealResult, fork uint64) bool {
	isCounted := localCopy.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
	isFirstCopy := isCounted && wire.GetChainEnd(replica.Ranges) == 0
	if replica.IsMirrorComplete || isFirstCopy {
		return replica.IsMirrorComplete
	}
	var heldCount uint64
	for _, held := range replica.Ranges {
		heldCount += held.End - held.Start
	}
	return fork <= heldCount+maxMissingSequenceCount
}

// copySearch finds the local copy to promote, from what the replicas would answer to a seal.
type copySearch struct {
	record *wire.GroupRecord
	// copies are those that have not been rejected.
	copies []*wire.Follower
	// results holds the answers, by node name.
	results map[string]*wire.SealResult
}

func (s *copySearch) isFirstCopyPromotable() bool {
	mirror := s.results[s.record.FindCountedFollower(wire.Role_ROLE_MIRROR).Member.Node]
	replica, tail := s.results[s.copies[0].Member.Node], mirror.GetRanges()
	if len(tail) == 0 || len(replica.GetRanges()) == 0 || !mirror.IsMirrorSynchronized {
		return false
	}
	return canTakeOver(s.copies[0], replica, tail[len(tail)-1].End)
}

// runCopySearches rejects the first copy of each search until that is promotable or none remains.
func (c *Coordinator) runCopySearches(task *eventloop.Task, searches []*copySearch) {
	for len(searches) > 0 {
		c.previewFirstCopies(task, searches)
		var pending []*copySearch
		for _, s := range searches {
			if len(s.copies) > 0 && !s.isFirstCopyPromotable() {
				s.copies = s.copies[1:]
				pending = append(pending, s)
			}
		}
		searches = pending
	}
}

// previewFirstCopies asks each search's first copy and its counted mirror, with one call to each node.
func (c *Coordinator) previewFirstCopies(task *eventloop.Task, searches []*copySearch) {
	var batches nodeBatches[*copySearch]
	for _, s := range searches {
		if len(s.copies) == 0 {
			continue
		}
		counted := s.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
		for _, follower := range slices.Compact([]*wire.Follower{s.copies[0], counted}) {
			if n := c.findStore(follower.Member); n != nil {
				batches.addItem(n, s)
			}
		}
	}
	batches.runBatches(task, func(task *eventloop.Task, n *node, items []*copySearch) {
		request := &wire.SealRequest{IsPreview: true}
		for _, s := range items {
			request.Records = append(request.Records, s.record)
		}
		for index, result := range c.callSeal(task, n, request, getSealTimeout(request)) {
			items[index].results[n.record.Name] = result
		}
	})
}
