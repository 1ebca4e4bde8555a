package coordinator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A region that returns itemizes the writes that it lost, and its standby replicas are verified. Only then is it active.

const (
	// verifyTimeout covers reading a whole volume.
	verifyTimeout          = 6 * time.Hour
	maxInspectionBatchSize = 256
)

// inspectionPlan holds the groups to ask each node about, and counts what each region still waits for.
type inspectionPlan struct {
	verifications, itemizations, archiveMoves, archiveRepairs nodeBatches[*group]
	pendingReplicaCounts                                      map[*region]int
}

func (p *inspectionPlan) countBatches() int {
	return len(p.verifications.nodes) + len(p.itemizations.nodes) + len(p.archiveMoves.nodes) + len(p.archiveRepairs.nodes)
}

func (c *Coordinator) planInspections(g *group, plan *inspectionPlan, now time.Duration) {
	isIdle := !g.isInspecting && !g.isBusy && now >= g.inspectRetryTime
	for _, report := range g.record.Reports {
		isDue, isPending := c.planItemization(g, report, now)
		if isPending {
			plan.pendingReplicaCounts[c.regions[report.OldOwner.Region]]++
		}
		if oldOwner := c.nodes[report.OldOwner.Node]; isIdle && isDue && len(plan.itemizations.items[oldOwner]) < maxRecoveryBatchSize {
			plan.itemizations.addItem(oldOwner, g)
			isIdle = false
		}
	}
	if g.archiveMoveError == nil && c.planArchiveMove(g, plan, isIdle, now) {
		isIdle = false
	}

	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	for _, follower := range g.record.Followers {
		// A standby that returned with an empty disk is pending until its replacement is named.
		if standby == nil && follower.Role == wire.Role_ROLE_STANDBY {
			standby = follower
		}
	}
	if standby == nil || c.regions[standby.Member.Region].isActive() || c.isStandbyVerified(g, standby) {
		status := c.getStatus(g, now)
		isDue := hasUnverifiedCopy(status, g.record) || c.isWitnessComparisonDue(g.record, status) ||
			status.GetIsLearnerReady() && g.needsNextMirrorComparison() && g.nextMirror.verification == nil
		if isIdle && isDue && c.planVerification(g, plan, now) {
			return
		}
		// A repeated copy comes last, so that one that keeps failing does not keep a region resyncing.
		if g.archiveMoveError != nil {
			c.planArchiveMove(g, plan, isIdle, now)
		}
		return
	}
	target := c.regions[standby.Member.Region]
	// A sealed epoch has no owner to compare digests with, and its recovery waits for this region.
	if n := c.findStore(g.completedCandidate); n != nil && n.region == target && !c.hasUnlistedCandidate(g) {
		return
	}
	plan.pendingReplicaCounts[target]++
	if isIdle && (!target.isFailed() || isMirrorComparisonDue(c.getStatus(g, now), g.record)) {
		c.planVerification(g, plan, now)
	}
}

// planVerification reports whether it has added g to the plan.
func (c *Coordinator) planVerification(g *group, plan *inspectionPlan, now time.Duration) bool {
	owner := c.nodes[g.record.Owner.Node]
	canStart := g.verifiedStandby == nil && g.verifiedMirror == nil && g.verifiedWitness == nil && c.canVerifyStandby(g, now) &&
		!g.wouldRepeatMismatch() && !owner.isVerifying && len(plan.verifications.items[owner]) < maxInspectionBatchSize
	if canStart {
		plan.verifications.addItem(owner, g)
	}
	return canStart
}

func (c *Coordinator) canVerifyStandby(g *group, now time.Duration) bool {
	status := c.getStatus(g, now)
	return status.GetVersion() == g.record.Version && (status.IsStandbyComplete && status.IsStandbyCurrent || isMirrorComparisonDue(status, g.record))
}

func (c *Coordinator) startInspections(plan *inspectionPlan) {
	start := func(batches *nodeBatches[*group], inspect func(*eventloop.Task, *node, []*group)) {
		for _, n := range batches.nodes {
			groups := batches.items[n]
			c.SpawnTask(func(task *eventloop.Task) {
				for _, g := range groups {
					g.isInspecting = true
				}
				inspect(task, n, groups)
				for _, g := range groups {
					g.isInspecting, g.inspectRetryTime = false, c.getTime()+planInterval
				}
			})
		}
	}
	start(&plan.verifications, c.verifyStandbys)
	start(&plan.itemizations, c.completeReports)
	start(&plan.archiveMoves, c.moveArchives)
	start(&plan.archiveRepairs, c.repairArchives)
}

// callVerify runs request on the owner, and gives up early if that process stops answering or has no verification running.
func (c *Coordinator) callVerify(task *eventloop.Task, owner *node, request *wire.VerifyRequest) (*wire.NodeResponse, error) {
	var response *wire.NodeResponse
	var err error
	isDone, processID, activeTime := false, owner.record.ProcessId, c.getTime()
	c.SpawnTask(func(task *eventloop.Task) {
		response, err = c.callNode(task, owner, &wire.NodeRequest{Kind: &wire.NodeRequest_Verify{Verify: request}}, verifyTimeout)
		isDone = true
		c.stateChanged.NotifyWaiters()
	})
	for !task.WaitUntil(&c.stateChanged, time.Second, func() bool { return isDone }) {
		if owner.record.ProcessId != processID || !owner.hasReplied(c.getTime()) {
			return nil, fmt.Errorf("node %s stopped answering during the verification", owner.record.Name)
		}
		if owner.status.VerificationCount > 0 {
			activeTime = c.getTime()
		} else if owner.replyTime-activeTime > replyTimeout {
			return nil, fmt.Errorf("the request or the result of the verification on node %s was lost", owner.record.Name)
		}
	}
	return response, err
}

func (c *Coordinator) verifyStandbys(task *eventloop.Task, owner *node, groups []*group) {
	request := &wire.VerifyRequest{ResetsOnMismatch: true, CoversAllCopies: true, MayOmitStandby: true}
	var applyResults []func(*wire.GroupResult)
	for _, g := range groups {
		request.GroupIds = append(request.GroupIds, g.record.Id)
		standby, mirror := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY), g.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
		standbyVerification, mirrorVerification := c.describeVerification(standby), c.describeVerification(mirror)
		record := g.record
		witness := record.FindFullWitness()
		witnessVerification := c.describeVerification(witness)
		learner := findNextMirror(record)
		learnerVerification := c.describeVerification(learner)
		applyResults = append(applyResults, func(result *wire.GroupResult) {
			g.verifiedEpoch = record.Epoch
			g.noteNextMirrorComparison(learner, learnerVerification, result)
			scope := comparisonScope{
				epoch: record.Epoch, version: record.Version,
				hasStandby: !result.IsStandbyOmitted, hasMirror: result.MirrorNode != "", hasWitness: result.WitnessNode != "",
			}
			if !result.IsStandbyOmitted && result.OwnerDigest == result.StandbyDigest && isCopyIdentical(result, standby.GetMember().GetNode()) {
				g.verifiedStandby = standbyVerification
				scope.isReferenceIdentical = isReferenceCopy(record, standby)
			}
			if result.MirrorNode == mirror.GetMember().GetNode() && isCopyIdentical(result, result.MirrorNode) {
				g.verifiedMirror = mirrorVerification
				scope.isReferenceIdentical = scope.isReferenceIdentical || isReferenceCopy(record, mirror)
			}
			if result.WitnessNode == witness.GetMember().GetNode() && isCopyIdentical(result, result.WitnessNode) {
				g.verifiedWitness = witnessVerification
				scope.isReferenceIdentical = scope.isReferenceIdentical || isReferenceCopy(record, witness)
			}
			if len(result.Differences) > 0 {
				g.mismatch = scope
			}
		})
	}
	owner.isVerifying = true
	response, err := c.callVerify(task, owner, request)
	owner.isVerifying = false
	for index, g := range groups {
		if getResultError(response, err, index) == nil {
			applyResults[index](response.Results[index])
			c.activateGroup(g)
		}
	}
}

// describeVerification returns what a verification that starts now proves. standby can be nil.
func (c *Coordinator) describeVerification(standby *wire.Follower) *wire.VerifiedStandby {
	if standby == nil {
		return nil
	}
	return &wire.VerifiedStandby{
		FollowerNumber: standby.Number, QuorumId: c.cluster.QuorumId,
		RegionRevision: c.regions[standby.Member.Region].revision,
	}
}

// isStandbyVerified reports whether the record says that the digests of standby have matched since its region returned.
func (c *Coordinator) isStandbyVerified(g *group, standby *wire.Follower) bool {
	return isVerificationValid(g.record.VerifiedStandby, c.describeVerification(standby))
}

// isVerificationValid accepts nil for both arguments.
func isVerificationValid(actual, required *wire.VerifiedStandby) bool {
	return actual != nil && required != nil && !actual.IsPartial && actual.FollowerNumber == required.FollowerNumber &&
		actual.QuorumId == required.QuorumId && actual.RegionRevision == required.RegionRevision
}

// planVerifiedStandby stores the verifications that still count, so that no election repeats them.
func (c *Coordinator) planVerifiedStandby(g *group, edit *recordEdit) {
	if g.verifiedEpoch != edit.record.Epoch { // The blocks of the present owner may differ.
		g.verifiedStandby, g.verifiedMirror, g.verifiedWitness, g.nextMirror.verification = nil, nil, nil, nil
	}
	standby := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if isVerificationValid(g.verifiedStandby, c.describeVerification(standby)) && !proto.Equal(edit.record.VerifiedStandby, g.verifiedStandby) {
		edit.editRecord().VerifiedStandby = g.verifiedStandby
	}
	c.markReturningWitnessCopy(edit)
	c.markUnverifiedCopies(edit)
	c.dropLostReferenceCopy(edit)
	c.clearUnverifiedCopy(edit, standby, g.verifiedStandby)
	c.clearUnverifiedCopy(edit, edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR), g.verifiedMirror)
	c.clearUnverifiedWitness(edit, g.verifiedWitness)
	if n := c.findStore(edit.record.ReferenceCopy); n != nil && n.record.IsDraining {
		g.blockedReason = describeReferenceDrainWait(edit.record) // The drain began before the failover.
	}
	if !edit.isChanged {
		g.verifiedStandby, g.verifiedMirror, g.verifiedWitness = nil, nil, nil
	}
}
