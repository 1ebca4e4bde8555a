package coordinator

import (
	"time"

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

// findPromotionTarget returns the mirror's node if every remote follower can be sealed, hears that
// node and does not hear the owner. Otherwise it returns nil, as it does when the region is lost.
func (c *Coordinator) findPromotionTarget(g *group, now time.Duration) *node {
	if now < g.promotionRetryTime || c.getStatus(g, now).GetIsServing() {
		return nil
	}
	// The silence of a node from before it became the owner is no failure.
	if now-g.epochTime < ownerSilenceTimeout {
		return nil
	}
	owner, mirror := c.findStore(g.record.Owner), c.findMirrorCandidate(g.record, now)
	if owner == nil || mirror == nil || !c.hasRemoteStore(g.record) {
		return nil
	}
	timeout := owner.promotions.getSilenceTimeout(now)
	for _, follower := range g.record.Followers {
		switch n := c.findStore(follower.Member); {
		case !isRemote(follower):
		case !n.isReachable(now),
			n.getPeerSilence(owner.record.Name) < timeout,
			n.getPeerSilence(mirror.record.Name) >= contactTimeout:
			return nil
		}
	}
	return mirror
}

// startPromotions runs one task for each mirror's node, so that a slow one delays only its groups.
func (c *Coordinator) startPromotions(batches nodeBatches[*group]) {
	for _, mirror := range batches.nodes {
		groups := batches.items[mirror]
		setBusy(groups, true)
		c.SpawnTask(func(task *eventloop.Task) { c.promoteMirrors(task, mirror, groups) })
	}
}

// promoteMirrors recovers each group of which mirror holds a complete, synchronized copy. It asks
// before it seals: a seal is irreversible, and a new coordinator has no report of a silent owner.
func (c *Coordinator) promoteMirrors(task *eventloop.Task, mirror *node, groups []*group) {
	request := &wire.SealRequest{IsPreview: true}
	for _, g := range groups {
		request.Records = append(request.Records, g.record)
	}
	results := c.callSeal(task, mirror, request, getSealTimeout(request))
	now := c.getTime()
	for _, g := range groups {
		g.isBusy = false
		g.promotionRetryTime = now + retryInterval
	}
	var recoveries []*recovery
	for index, result := range results {
		g := groups[index]
		if result.IsMirrorComplete && result.IsMirrorSynchronized && g.record == request.Records[index] {
			r := c.newRecovery(g, causeSilentOwner)
			r.report.Reason = string(causeNodeLoss)
			recoveries = append(recoveries, r)
		}
	}
	c.recoverGroups(task, recoveries)
	for _, r := range recoveries {
		if owner := c.nodes[r.record.Owner.Node]; owner != nil && r.err == nil {
			owner.promotions.countPromotion(c.getTime())
		}
	}
}

// isMirrorFaulty reports whether the mirror on n is the reason that the owner cannot use it. An
// owner that no other region hears is itself cut off, and its mirror is about to be promoted.
func (c *Coordinator) isMirrorFaulty(g *group, n *node, now time.Duration) bool {
	if now-n.replyTime >= mirrorSilenceTimeout {
		return true
	}
	isOwnerHeard := now-c.nodes[g.record.Owner.Node].remoteContactTime < contactTimeout
	return isOwnerHeard && now-g.mirrorFailTime >= mirrorTimeout
}
