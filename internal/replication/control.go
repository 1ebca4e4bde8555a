package replication

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// ErrIncarnationEnded is passed to Options.OnFailure if a new engine must open the same store.
var ErrIncarnationEnded = errors.New("the quorum requires a new incarnation of this node, so the node restarts")

// HandleRequest serves a controller's call. It may never call reply if the engine stops.
func (e *Engine) HandleRequest(request *wire.NodeRequest, reply func(*wire.NodeResponse)) {
	if err := e.checkRequest(request); err != nil {
		reply(&wire.NodeResponse{Error: wire.DescribeError(err)})
		return
	}
	switch kind := request.Kind.(type) {
	case *wire.NodeRequest_Synchronize:
		e.synchronizeNode(kind.Synchronize, request.FormatVersion, reply)
	case *wire.NodeRequest_Seal:
		e.sealGroups(kind.Seal, reply)
	case *wire.NodeRequest_SealDeletions:
		e.sealDeletions(kind.SealDeletions, reply)
	case *wire.NodeRequest_Fetch:
		e.scheduler.SpawnTask(func(task *eventloop.Task) { reply(e.transfers.FetchGroups(task, kind.Fetch)) })
	case *wire.NodeRequest_Verify:
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			e.verificationCount++
			reply(e.transfers.VerifyGroups(task, kind.Verify))
			e.verificationCount--
		})
	case *wire.NodeRequest_Archive:
		e.scheduler.SpawnTask(func(task *eventloop.Task) { reply(e.readArchives(task, kind.Archive)) })
	case *wire.NodeRequest_CopyArchives:
		e.scheduler.SpawnTask(func(task *eventloop.Task) { reply(e.copyArchives(task, kind.CopyArchives)) })
	case *wire.NodeRequest_Drill:
		if result, err := e.updateDrill(kind.Drill); err != nil {
			reply(&wire.NodeResponse{Error: wire.DescribeError(err)})
		} else {
			reply(&wire.NodeResponse{Drill: result})
		}
	case *wire.NodeRequest_VolumeCounters:
		reply(e.sampleVolumeCounters(kind.VolumeCounters))
	case *wire.NodeRequest_Dump:
		dump := &wire.DumpResult{Node: proto.CloneOf(e.identity), IsFenced: e.applyRebuildFence(kind.Dump.GetFence())}
		for _, g := range e.listGroups() {
			dump.Replicas = append(dump.Replicas, proto.CloneOf(g.metadata))
		}
		for _, p := range e.peerList {
			if p.record != nil {
				record := proto.CloneOf(p.record)
				record.Incarnation, dump.Peers = p.incarnation, append(dump.Peers, record)
			}
		}
		if err := e.addRebuildState(dump); err != nil {
			reply(&wire.NodeResponse{Error: wire.DescribeError(err)})
			return
		}
		reply(&wire.NodeResponse{Dump: dump, Status: e.getStatus(&wire.SynchronizeRequest{IncludeGroups: true})})
	default:
		reply(&wire.NodeResponse{Error: "unknown kind of request"})
	}
}

func (e *Engine) checkRequest(request *wire.NodeRequest) error {
	switch {
	case !wire.IsFormatSupported(request.FormatVersion):
		return fmt.Errorf("the request has format version %d, and node %s speaks version %d", request.FormatVersion, e.options.NodeName, wire.FormatVersion)
	case request.ClusterId != e.options.ClusterID || request.NodeName != e.options.NodeName:
		return fmt.Errorf("this is node %q of cluster %q, not node %q of cluster %q", e.options.NodeName, e.options.ClusterID, request.NodeName, request.ClusterId)
	case request.FormatVersion < wire.MinLiveFormatVersion:
		return wire.NewUpgradePathError(fmt.Sprintf("the controller uses format version %d", request.FormatVersion))
	case request.GetDump() != nil && request.FormatVersion < e.identity.FormatVersion:
		return fmt.Errorf("the records of node %s have format version %d, and the controller reads version %d",
			e.options.NodeName, e.identity.FormatVersion, request.FormatVersion)
	case e.isStopped:
		return errors.New("the node has stopped")
	case request.GetSynchronize() == nil && request.GetDump() == nil && (!e.IsReady() || request.StoreId != e.identity.StoreId):
		return fmt.Errorf("node %s is not registered with store ID %x", e.options.NodeName, request.StoreId)
	}
	return nil
}

func (e *Engine) synchronizeNode(request *wire.SynchronizeRequest, formatVersion uint32, reply func(*wire.NodeResponse)) {
	if e.IsReady() && e.identity.Incarnation < request.MinIncarnation {
		reply(&wire.NodeResponse{Error: ErrIncarnationEnded.Error()})
		e.failStore(ErrIncarnationEnded)
		return
	}
	// A start increments the incarnation on disk, then in the quorum, and only then serves.
	if r := request.Registration; r != nil && e.revision == 0 && r.ProcessId == e.options.ProcessID && r.Incarnation > e.identity.Incarnation {
		e.identity.StoreId, e.identity.Incarnation, e.hasIdentity = r.StoreId, r.Incarnation, false
		position := e.store.GetPosition()
		e.identity.PositionBeforeRegistration, e.identity.RegistrationPosition = uint64(e.getReportedPosition(position)), uint64(position+1)
		e.keepFoundPosition()
		e.saveIdentity()
		e.callWhenDurable(func() {
			e.hasIdentity = e.identity.Incarnation == r.Incarnation
			reply(&wire.NodeResponse{Status: e.getStatus(request)})
		})
		return
	}
	response := &wire.NodeResponse{}
	if request.Assignment != nil {
		if err := e.applyAssignment(request.Assignment, formatVersion); err != nil {
			response.Error = wire.DescribeError(err)
		}
	}
	e.applyReadLease(request.ReadLease)
	e.applyEvictionPermission(request.MayEvictSecondCopies)
	e.repairPreemption = repairPreemption{request.LateRegions, e.getTime() + repairPreemptionTime}
	e.health.isReadLimitRequested = e.health.isReadLimitRequested || request.MeasuresReadLimit
	e.stop.isPermitted, e.stop.lastPollTime = request.MayStop, e.getTime()
	response.Status = e.getStatus(request)
	response.Status.VolatileRevisionCount = e.revision - e.durableRevision
	if e.IsReady() {
		e.removeObsoleteGroups(request.ObsoleteGroups)
		response.Status.UnlistedGroups = e.getRoleIndex().unlistedGroups
	}
	response.Status.ReadLeaseRequest = e.createReadLeaseRequest(e.getTime())
	reply(response)
}

func (e *Engine) applyAssignment(assignment *wire.Assignment, formatVersion uint32) error {
	isComplete, isNewQuorum := assignment.BaseRevision == 0, assignment.QuorumId != e.identity.QuorumId
	switch {
	case isNewQuorum && e.identity.QuorumId != 0 && assignment.QuorumGeneration <= e.identity.QuorumGeneration:
		return fmt.Errorf("the node's records come from quorum %x, and quorum %x was not rebuilt from them", e.identity.QuorumId, assignment.QuorumId)
	case !isNewQuorum && e.rebuildFence != nil:
		return errQuorumEnded
	case !isNewQuorum && assignment.Revision < e.identity.QuorumRevision:
		return fmt.Errorf("the quorum is at revision %d, below the node's revision %d", assignment.Revision, e.identity.QuorumRevision)
	case !isNewQuorum && assignment.Revision <= e.revision, !isComplete && (isNewQuorum || assignment.BaseRevision > e.revision):
		return nil // The status tells the controller which revision the node has.
	case isComplete && !slices.ContainsFunc(assignment.Nodes, e.isOwnRecord):
		return errors.New("the quorum has not registered this process")
	}
	wasReady := e.IsReady()
	if !wasReady {
		if err := e.checkRecordedRegion(assignment); err != nil {
			return err
		}
		e.verifyUnregisteredSessions(assignment.Nodes)
	}
	if isNewQuorum {
		e.rebuildFence = nil
		e.resetRevisions(assignment)
	}
	if len(assignment.Nodes) > 0 {
		e.applyDirectory(assignment.Nodes)
		e.saveDirectory(assignment.QuorumId, assignment.Nodes)
	}
	isNamed := make(map[store.GroupID]bool, len(assignment.Groups))
	for _, record := range sortClonesFirst(assignment.Groups) {
		isNamed[store.GroupID(record.Id)] = true
		e.groups[store.GroupID(record.Id)].relistGroup(record)
		g := e.adoptRecord(record)
		if assignment.QuorumGeneration > 0 {
			g.noteEpochQuorum(record, assignment.QuorumId)
			e.repeatDeferredStart(record)
		}
		if g != nil && g.getEpoch() > store.Epoch(record.Epoch) && g.metadata.Record.Revision <= assignment.Revision {
			e.logger.Error("the quorum has a lower epoch than this node; its record is ignored", "group", g.id, "quorum_epoch", record.Epoch, "stored_epoch", g.getEpoch())
		}
	}
	// This follows adoptRecord, which reads the tombstones.
	if len(assignment.ExistingGroupIds) > 0 {
		if err := e.removeTombstones(assignment.ExistingGroupIds); err != nil {
			return err
		}
	}
	if assignment.AreDeletionsApplied {
		e.deleteTombstonePages()
	}
	e.addTombstones(assignment.DeletedGroupIds)
	e.dropOmittedGroups(assignment, isNamed)
	e.inheritTombstones(assignment.InheritedTombstoneIds)
	e.revision = assignment.Revision
	e.identity.QuorumId, e.identity.QuorumGeneration, e.identity.QuorumRevision = assignment.QuorumId, assignment.QuorumGeneration, assignment.Revision
	e.identity.QuorumTermId, e.identity.InactiveRegions = assignment.TermId, assignment.InactiveRegions
	// A quorum whose records the node refuses does not know what the node's peers support.
	e.identity.FormatVersion = max(e.identity.FormatVersion, formatVersion)
	e.raiseStoreFormat()
	e.saveIdentity()
	e.callWhenDurable(func() {
		if e.identity.QuorumId == assignment.QuorumId {
			e.durableRevision = assignment.Revision
		}
		e.stateChanged.NotifyWaiters()
	})
	if !wasReady {
		e.readyTime = e.getTime()
		e.connectedTime = e.readyTime
		e.logger.Info("serving", "incarnation", e.identity.Incarnation, "store_id", fmt.Sprintf("%x", e.identity.StoreId), "group_count", len(e.groups))
		for _, g := range e.listGroups() {
			if g.metadata.Record != nil && !slices.Equal(e.store.GetReplica(g.id).Pins, g.listPins()) {
				g.applyPins() // Releases the temporary pins of the previous process.
			}
		}
		for _, p := range e.peerList {
			p.runTick(e.readyTime)
		}
	}
	return nil
}

// resetRevisions forgets the previous quorum's revisions before the first assignment of another.
func (e *Engine) resetRevisions(assignment *wire.Assignment) {
	// adoptRecord may have ignored a stream's start, by comparing the revisions of two quorums.
	// An owner repeats its starts only on a new session.
	for _, p := range e.peerList {
		e.closeLink(p.accepted[LaneLog])
	}
	isAssigned := make(map[store.GroupID]bool, len(assignment.Groups))
	for _, record := range assignment.Groups {
		isAssigned[store.GroupID(record.Id)] = true
	}
	// A record beyond both assignments arrived with a stream, perhaps from the new quorum.
	// It keeps its revision, so that a replica which has confirmed writes is not removed.
	assignedRevision := max(e.identity.QuorumRevision, assignment.Revision)
	for _, g := range e.groups {
		record := g.metadata.Record
		if record != nil && (isAssigned[g.id] || record.Revision <= assignedRevision) {
			g.metadata.Record = proto.CloneOf(record)
			g.metadata.Record.Revision = 0
		}
	}
	e.revision, e.durableRevision = 0, 0
}

func (e *Engine) isOwnRecord(node *wire.NodeRecord) bool {
	return e.hasIdentity && node.Name == e.options.NodeName && node.ProcessId == e.options.ProcessID &&
		node.StoreId == e.identity.StoreId && node.Incarnation == e.identity.Incarnation
}
