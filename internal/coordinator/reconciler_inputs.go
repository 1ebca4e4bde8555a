package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file describes a group to package reconciler, and cluster_view.go describes the nodes.

// decodeReplicas returns the followers of record. status describes them, or is nil.
func (c *Coordinator) decodeReplicas(record *wire.GroupRecord, status *wire.GroupStatus) replicaset.Set {
	set := replicaset.DecodeRecord(record, status, c.getStoreState)
	for index, follower := range record.Followers {
		replica := &set.Replicas[index]
		if c.regions[replica.Region] == nil {
			continue
		}
		replica.MaxEnd = c.getMirrorMaxEnd(record, follower)
		// A returning region can answer an owner before the controller has heard it.
		if c.regions[replica.Region].isFailed() {
			replica.Progress.IsProtecting, replica.Progress.CompleteEnd = false, 0
		}
		// The record lists the copies of that region as unverified only from its next change on.
		if replica.Integrity == replicaset.Verified && c.needsComparison(record, follower) {
			replica.Integrity = replicaset.Unverified
		}
	}
	return set
}

// getStoreState takes a store for lost only on its node's word. A rebuild infers the store of an
// absent node from records, which may be outdated.
func (c *Coordinator) getStoreState(member *wire.Member) replicaset.StoreState {
	switch n := c.nodes[member.Node]; {
	case c.findStore(member) != nil:
		return replicaset.StoreListed
	case n != nil && n.record.ProcessId == 0:
		return replicaset.StoreUnknown
	}
	return replicaset.StoreLost
}

func (c *Coordinator) describePolicy(record *wire.GroupRecord) reconciler.Policy {
	cluster, owner := c.options.Cluster, c.nodes[record.Owner.Node]
	policy := reconciler.Policy{
		HasMirror:      cluster.Replication.Mirror,
		IsDisplaced:    c.isDisplaced(record),
		IsSynchronous:  record.HasSynchronousVolume(),
		MayShareRegion: c.hasFormatVersion(4),
		MoveRegion:     record.TargetRegion,
		StandbyRegion:  record.GetTargetStandbyRegion(),
		NeedsSuccessor: owner != nil && needsSuccessor(record, owner),
		NodeTimeout:    cluster.Timeouts.NodeTimeout,
		RebuildDelay:   cluster.Timeouts.RebuildDelay,
	}
	if record.NeedsMirrorCopy() {
		policy.MirrorContent = replicaset.Full
	}
	if record.NeedsWitnessCopy() {
		policy.WitnessContent = replicaset.Full
	}
	if record.CountLocalCopies() > 1 {
		policy.MirrorCopyRegion = record.HomeRegion
	}
	return policy
}

// isDisplaced returns reconciler.Policy.IsDisplaced. A failover can lead into the home region.
func (c *Coordinator) isDisplaced(record *wire.GroupRecord) bool {
	return record.Owner.Region != record.HomeRegion || slices.ContainsFunc(record.Reports, func(report *wire.FailoverReport) bool {
		r := c.regions[report.OldOwner.GetRegion()]
		return r != nil && r.name != record.Owner.Region && !r.isActive()
	})
}

// describeRecord returns the reconciler's input for a record that no owner has reported on.
func (c *Coordinator) describeRecord(record *wire.GroupRecord) *reconciler.Group {
	return &reconciler.Group{
		Policy:   c.describePolicy(record),
		Owner:    replicaset.DecodeMember(record.Owner),
		Replicas: c.decodeReplicas(record, nil),
	}
}

// describeReportedGroup returns the reconciler's input for g. record has the followers of g.record.
func (c *Coordinator) describeReportedGroup(
	g *group, record *wire.GroupRecord, status *wire.GroupStatus, now time.Duration,
) *reconciler.Group {
	load, policy := c.getGroupLoad(g), c.describePolicy(record)
	if version, isSelected := c.fleet.GetStandbyMoves()[record.Id]; isSelected && version == g.record.Version {
		policy.PrefersWitnessRegion = true
	}
	mirror := c.findStore(record.FindCountedFollower(replicaset.Mirror).GetMember())
	input := &reconciler.Group{
		Policy:               policy,
		Owner:                replicaset.DecodeMember(record.Owner),
		Replicas:             c.decodeReplicas(record, status),
		IsServing:            status.IsServing,
		IsSealed:             status.IsSealed,
		IsPendingClone:       record.PendingClone != nil && !record.IsRemotePrefixWhole && !status.IsRemoteHoleClosed,
		HasLowLag:            time.Duration(status.LagNanoseconds) < maxMoveLag,
		HasMirrorFailed:      status.IsMirrorUnresponsive && mirror != nil && c.isMirrorFaulty(g, mirror, now),
		IsReadyToMove:        policy.NeedsSuccessor && c.isReadyToMove(g, now),
		IsDegraded:           status.Protection == wire.Protection_PROTECTION_DEGRADED,
		IsStandbyUnproven:    record.IsStandbyUnproven,
		HasRemoteHole:        status.HasRemoteHole,
		IsOptionalCopyNeeded: c.mayHoldOnlyRemoteRange(record),
		IsMeasured:           load.MeasuredCount > 0,
		DataBytes:            load.DataBytes,
		WriteBytesPerSecond:  load.WriteBytesPerSecond,
		Backfill:             describeFirstCopy(status),
		EpochAge:             now - g.epochTime,
		IsStandbyOverdue:     g.standbyFailTime != 0 && now-g.standbyFailTime >= policy.RebuildDelay,
		MirrorAbsence:        g.getMirrorAbsence(now),
	}
	input.HasStandbyCloneSource = input.IsPendingClone &&
		c.holdsCloneSource(record.PendingClone, record.FindCountedFollower(replicaset.Standby))
	for index := range input.Replicas.Replicas {
		if replica := &input.Replicas.Replicas[index]; replica.MaxEnd > 0 {
			n := c.nodes[replica.Node]
			replica.IsStandbySpaceNeeded = n != nil && n.isUp(now) &&
				n.roleCounts[replicaset.Standby] > 0 && n.isFullWithMirrorCopies()
		}
	}
	// A restarted owner takes the floor as confirmed. Without is_remote_prefix_whole, that answers no
	// flush. An owner of format version 3 would, so it waits for a follower to confirm the fork.
	if !c.hasFormatVersion(4) && g.floor < record.GetFork() {
		input.UnconfirmedFork = record.GetFork()
	}
	return input
}

func describeFirstCopy(status *wire.GroupStatus) reconciler.Backfill {
	return reconciler.Backfill{
		MissingBytes:     status.MissingBytes,
		TransferredBytes: status.Backfill.GetTransferredBytes(),
		TotalBytes:       status.Backfill.GetEstimatedTotalBytes(),
		GroupBytes:       status.Load.GetDataBytes(),
	}
}
