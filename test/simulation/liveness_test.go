package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// recoveryTimeout is the promised bound of a failover, and also bounds the repair after the last fault.
	recoveryTimeout = 2 * time.Minute
	// operatorDelay is how long a volume stays blocked after a double failure before the operator forces it.
	operatorDelay = 6 * time.Second
)

// waitUntil fails the run unless check returns nil within timeout. It does not return after a failure.
func (s *simulation) waitUntil(task *eventloop.Task, timeout time.Duration, check func() error) {
	deadline := s.now + timeout
	for err := check(); err != nil; err = check() {
		if s.now >= deadline {
			s.traceReplicas()
			s.reportFailure("after %s: %v", timeout, err)
		}
		task.SleepFor(200 * time.Millisecond)
	}
}

// checkLiveness runs after the last fault, and requires the cluster to repair itself completely.
func (s *simulation) checkLiveness(task *eventloop.Task) {
	startTime := s.now
	s.waitUntil(task, recoveryTimeout, func() error {
		if s.now-startTime > 3*time.Second {
			s.operationInterval = time.Second // Most recoveries have seen the full load by now.
		}
		if s.faults.commandCount > 0 {
			return errors.New("an administration command has not returned")
		}
		if s.now-startTime > operatorDelay {
			s.forceBlockedGroups(task)
		}
		return s.checkRepaired(task)
	})
	s.clients.isStopped = true
	s.waitUntilReturned(task)
	s.waitUntil(task, recoveryTimeout, func() error {
		s.forceBlockedGroups(task)
		if err := s.checkRepaired(task); err != nil {
			return err
		}
		groups := s.listLiveGroups()
		errs := make([]error, len(groups))
		task.RunParallel(len(groups), len(groups), func(task *eventloop.Task, index int) {
			errs[index] = errors.Join(s.checkWritable(task, groups[index]), s.checkContents(task, groups[index]))
		})
		return errors.Join(errs...)
	})
	s.waitUntil(task, recoveryTimeout, func() error {
		s.forceBlockedGroups(task)
		return s.checkStores()
	})
	for _, n := range s.nodes {
		for _, g := range s.groups {
			n.instance.checkReplica(g)
		}
		n.stopProcess()
	}
}

// forceBlockedGroups does what an operator does after a double failure. After any other, recovery must need nobody.
func (s *simulation) forceBlockedGroups(task *eventloop.Task) {
	for _, g := range s.listLiveGroups() {
		failureCount := g.countDataLosses()
		if failureCount == 0 || failureCount == 1 && !g.getCurrentEpoch().isExposedByFailover() {
			continue
		}
		response, err := callAdmin(s, task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{Names: []string{g.record.Volumes[0].Name}})
		if err == nil && response.Volumes[0].BlockedReason != "" && !response.Volumes[0].IsServing && s.promoteGroup(task, g, true) == nil {
			s.countPath("double failure needed force")
		}
	}
}

// isExposedByFailover reports whether a failover took writes from a mirror, which the old owner's disk may lack,
// and no follower has been complete since. The loss of the new owner's disk is then a second failure.
func (e *epochModel) isExposedByFailover() bool {
	for _, progress := range e.followers {
		if progress.wasComplete && progress.completeEnd >= e.getFork() {
			return false
		}
	}
	old := e.previous
	return old != nil && (old.report != nil && e.getFork() > max(old.confirmed, old.acknowledged) || old.isExposedByFailover())
}

// checkRepaired returns an error unless the quorum's records and the API show a cluster with nothing left to do.
func (s *simulation) checkRepaired(task *eventloop.Task) error {
	for index, r := range s.quorum.regions {
		if r.state != wire.RegionState_REGION_STATE_ACTIVE {
			return fmt.Errorf("region %s is %s", regionNames[index], r.state)
		}
	}
	for _, n := range s.nodes {
		if n.instance == nil || !n.instance.engine.IsReady() || n.instance.isTerminating {
			return fmt.Errorf("node %s does not serve", n.name)
		}
	}
	for _, g := range s.listLiveGroups() {
		if err := s.checkRecordSettled(g.record); err != nil {
			return fmt.Errorf("%s %w: %s", g.name, err, describeRecord(g.record))
		}
	}
	return s.checkProtected(task)
}

func (s *simulation) checkProtected(task *eventloop.Task) error {
	response, err := callAdmin(s, task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
	for _, volume := range response.GetVolumes() {
		if !volume.IsServing || volume.Protection != "protected" || volume.BlockedReason != "" || volume.MirrorNode != "" && !volume.IsMirrorSynchronized {
			return fmt.Errorf("a volume is not served and protected: %v", volume)
		}
	}
	return err
}

// hasLongProbation reports whether the named node gets its groups back only after recoveryTimeout.
func (s *simulation) hasLongProbation(name string) bool {
	return slices.Contains(s.faults.slowNodeNames, name) && s.cluster.Timeouts.RebuildDelay > recoveryTimeout
}

// waitUntilReturned requires the returns that checkRecordSettled excuses, once their probation ends.
func (s *simulation) waitUntilReturned(task *eventloop.Task) {
	maxProbation := s.cluster.Timeouts.RebuildDelay * 10 / 9 // The controller's clock may be 10% slow.
	s.waitUntil(task, maxProbation+recoveryTimeout, func() error {
		for _, g := range s.listLiveGroups() {
			if s.hasLongProbation(g.record.PreferredOwner) {
				return fmt.Errorf("%s has not returned after the probation: %s", g.name, describeRecord(g.record))
			}
		}
		return nil
	})
}

func (s *simulation) checkRecordSettled(record *wire.GroupRecord) error {
	owner, expectedCount := s.findNode(record.Owner.Node), 2
	if s.hasMirror && slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n != owner && n.region == owner.region && !s.quorum.nodes[n.name].IsDraining
	}) {
		expectedCount++
	}
	members := []*wire.Member{record.Owner}
	for _, follower := range record.Followers {
		members = append(members, follower.Member)
		isRetired := follower.State == wire.FollowerState_FOLLOWER_STATE_RETIRED
		awaitsFailback := follower.Member.Region == record.HomeRegion && record.Owner.Region != record.HomeRegion
		if isRetired && follower.HoldsCopy && awaitsFailback {
			expectedCount++
		} else if follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED {
			return errors.New("has a follower that is not counted")
		}
	}
	switch {
	case slices.ContainsFunc(members, func(member *wire.Member) bool { return s.quorum.nodes[member.Node].StoreId != member.StoreId }):
		return errors.New("names a lost store")
	case slices.ContainsFunc(members, func(member *wire.Member) bool { return s.quorum.nodes[member.Node].IsDraining }):
		return errors.New("names a draining node")
	case len(record.Followers) != expectedCount:
		return errors.New("lacks a follower")
	case slices.ContainsFunc(regionNames, func(region string) bool { return countCountedFollowers(record, region) > 1 }):
		return errors.New("has two followers in one region")
	case record.TargetRegion != "" || record.VacatedNode != "":
		return errors.New("has not finished its move")
	case hasCloneWork(record):
		return errors.New("has unfinished work for a clone")
	case record.NeedsFence():
		return errors.New("has an unfinished fence")
	case record.ReturnRegion != "" || record.PreferredOwner != "" && !s.hasLongProbation(record.PreferredOwner):
		return errors.New("has not returned")
	case slices.ContainsFunc(record.Snapshots, func(snapshot *wire.SnapshotRecord) bool { return snapshot.Sequence == 0 }):
		return errors.New("has a snapshot that is not ready")
	case slices.ContainsFunc(record.Reports, func(report *wire.FailoverReport) bool { return !report.IsComplete && report.ItemizationNote == "" }):
		return errors.New("has an open report")
	case slices.ContainsFunc(record.Reports, func(report *wire.FailoverReport) bool { return report.IsBackupPending && report.ItemizationNote == "" }):
		return errors.New("has lost writes with one copy")
	}
	return nil
}

// awaitConnection returns an error unless the node accepts c.
func (s *simulation) awaitConnection(task *eventloop.Task, c *connection) error {
	for deadline := s.now + 2*lossWindow; !c.isClosed && !c.isEnded() && c.export == nil && s.now < deadline; {
		task.SleepFor(10 * time.Millisecond)
	}
	if !c.isUsable() {
		return fmt.Errorf("export %s is not served", c.name)
	}
	return nil
}

// awaitOperation returns an error unless o succeeds within lossWindow.
func (s *simulation) awaitOperation(task *eventloop.Task, o *operation) error {
	for deadline := s.now + lossWindow; !o.isCompleted; task.SleepFor(10 * time.Millisecond) {
		if s.now >= deadline || o.connection.instance.isDead {
			return fmt.Errorf("%s got no reply", o)
		}
	}
	return o.request.Err
}

// checkWritable writes, flushes and reads each volume of g at its owner.
func (s *simulation) checkWritable(task *eventloop.Task, g *groupModel) error {
	for _, volume := range g.record.Volumes {
		c := s.openVolume(s.findNode(g.record.Owner.Node), g, volume)
		err := s.awaitConnection(task, c)
		if err == nil {
			err = s.awaitOperation(task, s.submitWrite(c, 0))
		}
		if err == nil && c.isUsable() {
			flush, read := s.submitRequest(c, nbd.Request{Command: nbd.CommandFlush}), s.submitFullRead(c)
			err = errors.Join(s.awaitOperation(task, flush), filterCorruptions(s.awaitOperation(task, read), s.listUnrepairableBlocks()))
		}
		if c.closeConnection(); err != nil {
			return fmt.Errorf("volume %s is not usable: %w", volume.Name, err)
		}
	}
	return nil
}

// checkContents verifies the standby, and reads each snapshot and each list of lost writes.
func (s *simulation) checkContents(task *eventloop.Task, g *groupModel) (err error) {
	for _, volume := range g.record.Volumes {
		err = errors.Join(err, s.verifyVolume(task, volume.Name))
		for _, snapshot := range g.record.Snapshots {
			if snapshot.SizeBytesByVolume[volume.Id] != 0 {
				err = errors.Join(err, s.awaitConnection(task, s.openSnapshot(s.findNode(g.record.Owner.Node), g, volume, snapshot)))
			}
		}
		for _, report := range g.record.Reports {
			if report.IsComplete && report.IsLossPossible {
				err = errors.Join(err, s.checkLostWrites(task, s.findEpoch(g, report.OldEpoch), volume, report))
			}
		}
	}
	return err
}

// checkLostWrites requires the API to list every acknowledged write that a failover lost, and only lost writes.
func (s *simulation) checkLostWrites(task *eventloop.Task, old *epochModel, volume *wire.VolumeRecord, report *wire.FailoverReport) error {
	request := &epochvolv1.ListLostWritesRequest{Name: volume.Name, NewEpoch: report.NewEpoch, IncludeData: true}
	oldOwner, holder := s.findNode(report.OldOwner.Node), s.findNode(report.FindArchiveHolder().Node)
	backup := s.findNode(cmp.Or(report.ArchiveBackup, report.FindArchiveHolder()).Node)
	hasIntactCopy := slices.ContainsFunc(report.ListArchiveHolders(), func(member *wire.Member) bool { return !s.isArchiveLost(member) })
	// A copy inherits the damage of its source, and the backup matters only if the holder's copy is lost.
	mayBeCorrupt := oldOwner.hasFlippedBit || holder.hasFlippedBit || backup.hasFlippedBit && !hasIntactCopy
	missing := slices.DeleteFunc(old.listLostWrites(), func(o *operation) bool { return o.connection.volume != volume.Id })
	for isFirst := true; isFirst || request.AfterSequence != 0; isFirst = false {
		response, err := callAdmin(s, task, (*coordinator.Coordinator).ListLostWrites, request)
		if code := connect.CodeOf(err); (code == connect.CodeFailedPrecondition || code == connect.CodeDataLoss) && !hasIntactCopy {
			return nil
		} else if err != nil {
			return err
		}
		for _, lost := range response.LostWrites {
			s.countPath("lost write listed")
			var o *operation
			if lost.Sequence > report.Fork && lost.Sequence <= uint64(len(old.log)) {
				o = old.log[lost.Sequence-1].operation
			}
			isCorrupt := lost.Kind == "corrupt" && mayBeCorrupt && lost.Data == nil
			if o == nil || lost.Epoch != o.connection.epoch.number || lost.Offset != o.request.Offset || lost.Length != uint64(o.request.Length) ||
				!isCorrupt && (!slices.Equal(lost.Data, o.request.Data) || lost.Checksum != store.ComputeChecksum(o.request.Data)) {
				s.reportFailure("the report of %s lists sequence %d of epoch %d, which differs from the lost write %v", old, lost.Sequence, lost.Epoch, o)
			}
			missing = slices.DeleteFunc(missing, func(other *operation) bool { return other == o })
		}
		request.AfterSequence = response.NextAfterSequence
	}
	if len(missing) > 0 && report.ItemizationNote == "" {
		s.reportFailure("the complete report of %s omits acknowledged sequence %d", old, missing[0].sequence)
	}
	return nil
}

// checkStores returns an error unless the owner, the standby and, with two local copies, the mirror
// hold each group's whole log, and no other node any data.
func (s *simulation) checkStores() error {
	for _, n := range s.nodes {
		if n.instance == nil {
			return fmt.Errorf("node %s does not run", n.name)
		}
		for _, g := range s.groups {
			replica, expected := n.instance.getReplica(g), []store.Range{{}}
			isNamed := !g.isDeleted && slices.Contains(g.record.ListNodes(), n.name)
			isMirror := n.name == g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode()
			isWitness := n.name == g.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetNode()
			if isNamed && (isMirror && g.record.NeedsMirrorCopy() || isWitness && g.record.NeedsWitnessCopy() ||
				n.name == g.record.Owner.Node || n.name == g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode()) {
				expected[0].End = store.Sequence(len(g.getCurrentEpoch().log))
				for _, snapshot := range g.record.Snapshots {
					if !slices.Contains(replica.ReplicaState.Pins, store.Sequence(snapshot.Sequence)) {
						return fmt.Errorf("node %s has not pinned snapshot %d of %s", n.name, snapshot.Id, g.name)
					}
				}
			}
			if isNamed && !isMirror && g.record.FindFollower(n.name).GetHoldsCopy() {
				expected = replica.Ranges // A former mirror keeps its ranges for the failback.
			}
			if !slices.Equal(replica.Ranges, expected) {
				return fmt.Errorf("node %s holds ranges %v of %s, expected %v", n.name, replica.Ranges, g.name, expected)
			}
			if err := n.instance.checkBaseReleased(g); err != nil {
				return err
			}
			if !isNamed && (replica.Record != nil || replica.UnlistedRecord != nil || len(replica.Archives) > 0) {
				return fmt.Errorf("node %s keeps a replica of %s, whose record does not name it", n.name, g.name)
			}
		}
		if metrics := n.instance.engine.GetMetrics(); metrics.RetainedLogBytes+metrics.MirrorTailBytes != 0 {
			return fmt.Errorf("node %s retains %d bytes of log in memory without load", n.name, metrics.RetainedLogBytes+metrics.MirrorTailBytes)
		}
	}
	return nil
}
