package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// journal/mirror-promotion.md explains the values.
const (
	// After ownerSilenceTimeout an owner's leases have expired, so a seal interrupts no I/O.
	ownerSilenceTimeout = 3 * time.Second
	// The promotions that leave one node within promotionRoundTime count as one round.
	promotionRoundTime = 3 * time.Second
	// A node gets promotionBurstCount rounds at ownerSilenceTimeout. Each further round doubles the
	// timeout, up to maxPromotionBackoffCount times. One round expires in each promotionDecayTime.
	promotionBurstCount      = 3
	maxPromotionBackoffCount = 4
	promotionDecayTime       = time.Minute
)

// promotionLimiter limits the rate at which silence takes groups from one node.
type promotionLimiter struct {
	// decayEndTime is when every counted round has expired.
	decayEndTime time.Duration
	// roundTimeout is the silence timeout until roundEndTime.
	roundEndTime, roundTimeout time.Duration
}

func (l *promotionLimiter) getSilenceTimeout(now time.Duration) time.Duration {
	if now < l.roundEndTime {
		return l.roundTimeout
	}
	roundCount := int((l.decayEndTime - now + promotionDecayTime - 1) / promotionDecayTime)
	backoffCount := max(0, roundCount+1-promotionBurstCount)
	return ownerSilenceTimeout << min(backoffCount, maxPromotionBackoffCount)
}

func (l *promotionLimiter) countPromotion(now time.Duration) {
	if now < l.roundEndTime {
		return
	}
	l.roundTimeout = l.getSilenceTimeout(now)
	l.roundEndTime = now + promotionRoundTime
	const maxDecayTime = (promotionBurstCount + maxPromotionBackoffCount) * promotionDecayTime
	l.decayEndTime = min(max(l.decayEndTime, now)+promotionDecayTime, now+maxDecayTime)
}

// getPeerSilence returns for how long n had been connected without hearing peerName, at its last report.
func (n *node) getPeerSilence(peerName string) time.Duration {
	silence := n.status.ConnectedNanoseconds
	for _, contact := range n.status.Contacts {
		if contact.Node == peerName {
			silence = min(silence, contact.SilenceNanoseconds)
		}
	}
	return time.Duration(silence)
}

// getIndividualSilence is getPeerSilence without the last stall of the peer's whole region.
func (n *node) getIndividualSilence(peerName string) time.Duration {
	silence := n.status.ConnectedNanoseconds
	for _, contact := range n.status.Contacts {
		if contact.Node == peerName {
			silence = min(silence, contact.SilenceNanoseconds-contact.RegionStallNanoseconds)
		}
	}
	return time.Duration(silence)
}

// getOwnerSilence returns for how long no remote follower of record has heard its owner, apart from
// a stall from which the owner's region has resumed. It returns 0 while a follower blocks a recovery.
func (c *Coordinator) getOwnerSilence(record *wire.GroupRecord, now time.Duration) time.Duration {
	var silences []time.Duration
	for _, follower := range record.Followers {
		switch n := c.findStore(follower.Member); {
		case !isRemote(follower):
		case !n.canAnswerSeal(now):
			return 0
		case n.isReachable(now): // One with a stalled disk grants no lease.
			silences = append(silences, n.getIndividualSilence(record.Owner.Node))
		}
	}
	if len(silences) == 0 {
		return 0
	}
	return slices.Min(silences)
}

// hasOwnerFailed reports whether the owner has been unable to serve g for timeout, whatever the reason.
func (c *Coordinator) hasOwnerFailed(g *group, timeout, now time.Duration) bool {
	// The silence of a node from before it became the owner is no failure. A crash loop begins epochs all the time.
	mayServe := c.getStatus(g, now).GetIsServing() || now-g.epochTime < ownerSilenceTimeout
	owner := c.findStore(g.record.Owner)
	if mayServe && !owner.isInCrashLoop() {
		return false
	}
	silence := c.getOwnerSilence(g.record, now)
	if silence > 0 && !owner.hasReplied(now) {
		silence = max(silence, c.getUnstartedEpochAge(g, now))
	}
	return silence >= timeout
}

// canObtainLease reports whether a remote follower of record hears n, which may be nil.
func (c *Coordinator) canObtainLease(record *wire.GroupRecord, n *node, now time.Duration) bool {
	return n != nil && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		grantor := c.findStore(follower.Member)
		return isRemote(follower) && grantor.isReachable(now) && grantor.getPeerSilence(n.record.Name) < contactTimeout
	})
}

// needsPromotion reports whether g has a silent owner, or would begin its next epoch on a node that keeps crashing.
func (c *Coordinator) needsPromotion(g *group, cause recoveryCause, now time.Duration) bool {
	owner := c.findStore(g.record.Owner)
	if cause == causeRestart {
		return owner.hasCrashedRepeatedly()
	}
	return cause == causeNone && owner != nil && c.hasOwnerFailed(g, owner.promotions.getSilenceTimeout(now), now)
}

// findPromotionTarget returns the local copy's node if g needs a promotion, every remote follower can
// be sealed, and one hears that node. It also returns a stalled mirror's node, whose tail a remote copy can
// fetch. Otherwise it returns nil, as it does when the region is lost.
func (c *Coordinator) findPromotionTarget(g *group, cause recoveryCause, now time.Duration) *node {
	if now < g.promotionRetryTime || !c.needsPromotion(g, cause, now) || len(c.listBlockingFollowers(g.record, now)) > 0 {
		return nil
	}
	copies := c.listLocalCopies(g.record, now)
	if len(copies) == 0 {
		return c.findStalledMirror(g.record, now)
	}
	if mirror := c.findStore(copies[0].Member); c.canObtainLease(g.record, mirror, now) {
		return mirror
	}
	return nil
}

// startPromotions runs one task for each mirror's node, so that a slow one delays only its groups.
func (c *Coordinator) startPromotions(batches nodeBatches[*group]) {
	for _, mirror := range batches.nodes {
		groups := batches.items[mirror]
		setBusy(groups, true)
		c.SpawnTask(func(task *eventloop.Task) { c.promoteMirrors(task, groups) })
	}
}

// promoteMirrors recovers each group with a local copy that can take over, and whose counted mirror
// is synchronized. It asks before it seals: a seal is irreversible, and a new coordinator has no
// report of a silent owner.
func (c *Coordinator) promoteMirrors(task *eventloop.Task, groups []*group) {
	var searches []*copySearch
	for _, g := range groups {
		searches = append(searches, &copySearch{
			record: g.record, copies: c.listLocalCopies(g.record, c.getTime()),
			results: map[string]*wire.SealResult{},
		})
	}
	c.runCopySearches(task, searches)
	now := c.getTime()
	var ready, behind []*recovery
	for index, g := range groups {
		g.isBusy = false
		g.promotionRetryTime = now + retryInterval
		search := searches[index]
		isBypassDue := isStalledMirror(search.getMirrorResult()) && c.mayBypassMirror(search.record, now)
		if g.record != search.record || len(search.copies) == 0 && !isBypassDue {
			continue
		}
		r := c.newRecovery(g, causeSilentOwner)
		r.report.Reason = string(causeNodeLoss)
		if len(search.copies) > 0 {
			r.localCopy = search.copies[0]
		}
		if search.lacksConfirmedWrites() && c.hasFormatVersion(prefetchFormatVersion) {
			behind = append(behind, r)
		} else {
			ready = append(ready, r)
		}
	}
	c.startPrefetches(behind)
	c.promoteLocalCopies(task, ready)
}

// promoteLocalCopies runs recoveries, whose local copies need no prefetch.
func (c *Coordinator) promoteLocalCopies(task *eventloop.Task, recoveries []*recovery) {
	for _, r := range recoveries {
		r.group.unfinishedFetchTime = 0
	}
	c.recoverGroups(task, recoveries)
	for _, r := range recoveries {
		if owner := c.nodes[r.record.Owner.Node]; owner != nil && r.err == nil {
			owner.promotions.countPromotion(c.getTime())
			owner.health.lastUnhealthyTime, owner.health.lastFailureTime = c.getTime(), c.getTime()
		}
	}
}

// A mirror that its owner cannot use has failed after mirrorTimeout, or after mirrorSilenceTimeout if
// it answers no poll either. Until then writes wait for a remote follower.
const (
	mirrorTimeout        = 2 * time.Second
	mirrorSilenceTimeout = placement.MirrorSilenceTimeout
)

// isMirrorFaulty reports whether the mirror on n is the reason that the owner cannot use it. An
// owner that no other region hears is itself cut off, and its mirror is about to be promoted.
func (c *Coordinator) isMirrorFaulty(g *group, n *node, now time.Duration) bool {
	if now-n.replyTime >= mirrorSilenceTimeout {
		return true
	}
	isOwnerHeard := now-c.nodes[g.record.Owner.Node].remoteContactTime < contactTimeout
	return isOwnerHeard && g.statusTime-g.mirrorFailTime >= mirrorTimeout // The last status outlives its owner.
}
