package coordinator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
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
	verifications, itemizations nodeBatches[*group]
	pendingReplicaCounts        map[*region]int
}

func (c *Coordinator) planInspections(g *group, plan *inspectionPlan, now time.Duration) {
	isIdle := !g.isInspecting && !g.isBusy && now >= g.inspectRetryTime
	for _, report := range g.record.Reports {
		if !isItemizable(report) {
			continue
		}
		oldOwner := c.nodes[report.OldOwner.Node]
		isLost := c.findStore(report.OldOwner) == nil
		if isLost || !c.isTimedOut(oldOwner, now) {
			plan.pendingReplicaCounts[c.regions[report.OldOwner.Region]]++
		}
		if isIdle && (isLost || oldOwner.isReachable(now)) && len(plan.itemizations.items[oldOwner]) < maxRecoveryBatchSize {
			plan.itemizations.addItem(oldOwner, g)
			isIdle = false
		}
	}

	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	for _, follower := range g.record.Followers {
		// A standby that returned with an empty disk is pending until its replacement is named.
		if standby == nil && follower.Role == wire.Role_ROLE_STANDBY {
			standby = follower
		}
	}
	if standby == nil || c.regions[standby.Member.Region].isActive() || g.verifiedFollower == standby.Number {
		return
	}
	target := c.regions[standby.Member.Region]
	// A sealed epoch has no owner to compare digests with, and its recovery waits for this region.
	if n := c.findStore(g.completedCandidate); n != nil && n.region == target {
		return
	}
	plan.pendingReplicaCounts[target]++
	owner, status := c.nodes[g.record.Owner.Node], c.getStatus(g, now)
	if isIdle && !target.isFailed() && status.GetVersion() == g.record.Version && status.IsStandbyComplete && status.IsStandbyCurrent &&
		!owner.isVerifying && len(plan.verifications.items[owner]) < maxInspectionBatchSize {
		plan.verifications.addItem(owner, g)
	}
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
	request := &wire.VerifyRequest{ResetsOnMismatch: true}
	var standbys []*wire.Follower
	for _, g := range groups {
		request.GroupIds, standbys = append(request.GroupIds, g.record.Id), append(standbys, g.record.FindCountedFollower(wire.Role_ROLE_STANDBY))
	}
	startTime := c.getTime()
	owner.isVerifying = true
	response, err := c.callVerify(task, owner, request)
	owner.isVerifying = false
	for index, g := range groups {
		if getResultError(response, err, index) != nil || standbys[index] == nil || c.regions[standbys[index].Member.Region].changeTime > startTime {
			continue
		}
		if result := response.Results[index]; result.OwnerDigest == result.StandbyDigest {
			g.verifiedFollower = standbys[index].Number
		}
	}
}

// completeReports completes, for each group, the open reports whose old owner is n. n is nil if that node was removed.
func (c *Coordinator) completeReports(task *eventloop.Task, n *node, groups []*group) {
	request := &wire.ArchiveRequest{}
	var records []*wire.GroupRecord
	var queriedReports []*wire.FailoverReport
	for _, g := range groups {
		next := proto.CloneOf(g.record)
		records = append(records, next)
		for _, report := range next.Reports {
			switch store := c.findStore(report.OldOwner); {
			case !isItemizable(report):
			case store == nil:
				report.ItemizationNote = describeLostStore(report)
			case store == n:
				queriedReports, request.Queries = append(queriedReports, report), append(request.Queries, &wire.ArchiveQuery{GroupId: next.Id, NewEpoch: report.NewEpoch})
			}
		}
	}
	if len(queriedReports) > 0 {
		response, err := c.callNode(task, n, &wire.NodeRequest{Kind: &wire.NodeRequest_Archive{Archive: request}}, pollTimeout+recordTimeout*time.Duration(len(queriedReports)))
		for index, report := range queriedReports {
			if err == nil && index < len(response.Archives) && response.Archives[index].IsReady {
				applyArchive(report, response.Archives[index])
			}
		}
	}
	var transactions []quorum.Transaction
	for index, next := range records {
		// A conflict would make a recovery start again, so a group that is busy waits for the next plan.
		if g := groups[index]; !g.isBusy && g.record.Revision == next.Revision && !proto.Equal(g.record, next) {
			transactions = append(transactions, createGroupPut(next))
		}
	}
	c.commitTransactions(task, transactions...)
}

func describeLostStore(report *wire.FailoverReport) string {
	return fmt.Sprintf("the store of node %s was lost, so only the clients know the writes after sequence %d", report.OldOwner.Node, report.Fork)
}

func applyArchive(report *wire.FailoverReport, archive *wire.ArchivePage) {
	report.IsComplete, report.LostWriteCount, report.LostBytes = true, archive.WriteCount, archive.ByteCount
	itemizedStart := archive.Range.GetStart()
	if archive.Range == nil {
		itemizedStart = report.LastKnownSequence
	}
	report.LastKnownSequence = max(report.LastKnownSequence, archive.Range.GetEnd())
	if itemizedStart > report.Fork || len(report.VoidGuarantees) > 0 && archive.Range == nil {
		report.ItemizationNote = fmt.Sprintf("the failover may have lost confirmed writes after sequence %d, which node %s no longer had as single writes; "+
			"every write from there to the first one listed is lost too", report.Fork, report.OldOwner.Node)
	}
}
