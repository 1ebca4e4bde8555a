package coordinator

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// isReportComplete reports whether the old owner's list holds every lost write, and has been copied.
func (c *Coordinator) isReportComplete(g *group, report *wire.FailoverReport) bool {
	hasWholeList := report.IsComplete && c.findItemizationNote(g, report) == "" && !report.AwaitsOldMirror()
	return hasWholeList && !report.IsBackupPending && isPromotedCopyProven(report)
}

// countOpenFailovers adds each of the group's failovers that ListFailovers describes as open.
func (c *Coordinator) countOpenFailovers(response *epochvolv1.GetStatusResponse, g *group) {
	for _, report := range g.record.Reports {
		isComplete, hasNote := c.isReportComplete(g, report), c.findItemizationNote(g, report) != ""
		for _, volume := range g.record.Volumes {
			if volume.Id > report.LastVolumeId || isComplete && findVolumeLoss(report, volume.Id) != nil {
				continue
			}
			response.OpenFailoverCount++
			if hasNote || isComparisonFinal(report) {
				response.PermanentlyOpenFailoverCount++
			}
		}
	}
}

func (c *Coordinator) describeFailover(g *group, volume *wire.VolumeRecord, report *wire.FailoverReport) *epochvolv1.Failover {
	failover := &epochvolv1.Failover{
		Volume: volume.Name, OldEpoch: report.OldEpoch, NewEpoch: report.NewEpoch, State: "open",
		OldRegion: report.OldOwner.Region, NewRegion: report.NewOwner.Region,
		OldNode: report.OldOwner.Node, NewNode: report.NewOwner.Node,
		Reason: report.Reason, IsLossPossible: report.IsLossPossible, VoidGuarantees: report.VoidGuarantees,
		LastSurvivingSequence: report.Fork, LastKnownSequence: report.LastKnownSequence,
		ItemizationNote: c.findItemizationNote(g, report), HasSavedWrites: report.LostWriteCount > 0 && !c.isArchiveLostBeforeBackup(report),

		AreFlushedWritesPreserved: !report.IsLossPossible || slices.Contains(report.FlushPreservingVolumeIds, volume.Id),
		MayExceedLossWindow:       mayExceedLossWindow(report, c.isReportComplete(g, report)),
		LastSurvivingWriteTime:    wire.ConvertTime(correctOwnerTime(report, report.ForkUnixNanoseconds)),
		SurvivedBeforeTime:        wire.ConvertTime(report.SurvivedBeforeUnixNanoseconds),
		AcknowledgedUntilTime:     wire.ConvertTime(report.AcknowledgedUntilUnixNanoseconds),
		LastContactTime:           wire.ConvertTime(report.LastContactUnixNanoseconds),
		DetectedTime:              wire.ConvertTime(report.DetectedUnixNanoseconds),
		SealedTime:                wire.ConvertTime(report.SealedUnixNanoseconds),
		FetchedTime:               wire.ConvertTime(report.FetchedUnixNanoseconds),
		CommittedBeforeTime:       wire.ConvertTime(c.getCommitBound(g, report)),
	}
	describeComparison(failover, report)
	loss := findVolumeLoss(report, volume.Id)
	if c.isReportComplete(g, report) && loss != nil {
		failover.State = "complete"
		failover.LostWriteCount, failover.LostBytes = new(loss.WriteCount), new(loss.ByteCount)
		return failover
	}
	var clientWriteCount uint64
	for _, client := range c.clientLosses.entries[clientLossKey{g.record.Id, report.NewEpoch, volume.Id}].clients {
		clientWriteCount += client.WriteCount
		failover.ReportingClientCount++
		failover.LastKnownSequence = max(failover.LastKnownSequence, client.LastSequence)
	}
	if minCount := max(clientWriteCount, loss.GetWriteCount(), report.OwnerWriteCounts[volume.Id]); minCount > 0 {
		failover.MinLostWriteCount = &minCount
	}
	return failover
}

// findVolumeLoss returns what the old owner has listed of one volume, or nil if it gave only the total of several.
func findVolumeLoss(report *wire.FailoverReport, volumeID uint32) *wire.VolumeLoss {
	switch index := slices.IndexFunc(report.VolumeLosses, func(loss *wire.VolumeLoss) bool { return loss.VolumeId == volumeID }); {
	case index >= 0:
		return report.VolumeLosses[index]
	case len(report.VolumeLosses) > 0 || report.LostWriteCount == 0:
		return &wire.VolumeLoss{}
	case report.LastVolumeId == 1:
		return &wire.VolumeLoss{WriteCount: report.LostWriteCount, ByteCount: report.LostBytes}
	}
	return nil
}

// ListFailovers implements AdminService.
func (c *Coordinator) ListFailovers(_ *eventloop.Task, request *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	var names []string
	if request.Name != "" {
		names = []string{request.Name}
	}
	volumes, err := c.selectVolumes(names, "")
	response := &epochvolv1.ListFailoversResponse{ListTime: wire.ConvertTime(c.getUnixNanoseconds())}
	for _, selected := range volumes {
		for _, report := range selected.group.record.Reports {
			if selected.volume.Id <= report.LastVolumeId {
				response.Failovers = append(response.Failovers, c.describeFailover(selected.group, selected.volume, report))
			}
		}
	}
	slices.SortStableFunc(response.Failovers, func(a, b *epochvolv1.Failover) int { return strings.Compare(a.Volume, b.Volume) })
	return response, err
}

func (c *Coordinator) findReport(volumeName string, newEpoch uint64) (*group, *wire.VolumeRecord, *wire.FailoverReport, error) {
	g, volume, err := c.findVolume(volumeName)
	if err != nil {
		return nil, nil, nil, err
	}
	report := g.record.FindReport(newEpoch)
	if report == nil {
		return nil, nil, nil, createError(connect.CodeNotFound, "volume %s has no failover to epoch %d", volume.Name, newEpoch)
	}
	return g, volume, report, nil
}

// ListLostWrites implements AdminService. It merges the old owner's list with those of the clients.
func (c *Coordinator) ListLostWrites(task *eventloop.Task, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	g, volume, report, err := c.findReport(request.Name, request.NewEpoch)
	if err != nil {
		return nil, err
	}
	if request.IsForTenant && c.mayHaveFormerTenantWrites(g.record, report) {
		return nil, createError(connect.CodePermissionDenied,
			"the failover of volume %s to epoch %d may have lost writes of an earlier tenant, so its list requires an administrator",
			volume.Name, report.NewEpoch)
	}
	response := &epochvolv1.ListLostWritesResponse{}
	loss := findVolumeLoss(report, volume.Id)
	if (loss == nil || loss.WriteCount > 0) && !c.isArchiveLostBeforeBackup(report) {
		page, err := c.readPageFromHolders(task, g, report, request)
		if err != nil {
			return nil, err
		}
		response = describeArchivePage(volume, report, page)
	}
	if request.IncludeData || c.isReportComplete(g, report) {
		return response, nil
	}
	clientWrites, err := c.clientLosses.listWrites(clientLossKey{g.record.Id, report.NewEpoch, volume.Id}, volume.Name)
	if err != nil {
		return nil, connect.NewError(connect.CodeDataLoss, err)
	}
	writes, pageEnd := response.LostWrites, response.NextAfterSequence
	for _, write := range clientWrites {
		if write.Sequence > request.AfterSequence && (pageEnd == 0 || write.Sequence <= pageEnd) {
			writes = append(writes, write)
		}
	}
	// The stable order keeps the old owner's entry of a write that a client has listed too.
	slices.SortStableFunc(writes, func(a, b *epochvolv1.LostWrite) int { return cmp.Compare(a.Sequence, b.Sequence) })
	response.LostWrites = slices.CompactFunc(writes, func(a, b *epochvolv1.LostWrite) bool { return a.Sequence == b.Sequence })
	return response, nil
}

// readPageFromHolders is readArchivePage from the report's holders. A holder that is replaced during
// the read deletes its copy, so a failed or corrupt result is then read again from the new holders.
func (c *Coordinator) readPageFromHolders(
	task *eventloop.Task, g *group, report *wire.FailoverReport, request *epochvolv1.ListLostWritesRequest,
) (*wire.ArchivePage, error) {
	holders := c.listArchiveNodes(report)
	page, err := c.readArchivePage(task, g, report, holders, request)
	c.repairPageFromAbsentMirrors(task, g, report, page, request)
	isIntact := err == nil && len(page.CorruptSequences) == 0
	latest := g.record.FindReport(report.NewEpoch)
	if isIntact || latest == nil || slices.Equal(holders, c.listArchiveNodes(latest)) {
		return page, err
	}
	return c.readArchivePage(task, g, latest, c.listArchiveNodes(latest), request)
}

// readArchivePage asks sources for the report's lost writes in turn, until the page has no corrupt write.
func (c *Coordinator) readArchivePage(
	task *eventloop.Task, g *group, report *wire.FailoverReport, sources []*node, request *epochvolv1.ListLostWritesRequest,
) (*wire.ArchivePage, error) {
	var names []string
	for _, holder := range report.ListArchiveHolders() {
		names = append(names, holder.Node)
	}
	err := createError(connect.CodeFailedPrecondition,
		"the lost writes were saved on node %s, whose store is lost or whose region has failed", strings.Join(names, " and "))
	var reachable, unreachable []*node
	for _, n := range sources {
		// A report can be complete before its region has changed from failed to resyncing.
		if n.isReachable(c.getTime()) {
			reachable = append(reachable, n)
		} else if !n.region.isFailed() {
			unreachable = append(unreachable, n)
		}
	}
	var best *wire.ArchivePage
	for index, n := range slices.Concat(reachable, unreachable) {
		if index > 0 && c.isDownForRebuildDelay(n) || best != nil && len(best.CorruptSequences) == 0 {
			continue
		}
		var page *wire.ArchivePage
		page, err = c.fetchArchivePage(task, n, g, report, request)
		if best == nil {
			best = page
		} else if err == nil {
			replaceCorruptWrites(best, page)
		}
	}
	if best == nil {
		return nil, err
	}
	return best, nil
}

// repairPageFromAbsentMirrors replaces the corrupt writes of page from the mirrors that have returned.
// A mirror's own list can be shorter than the report's, so it is no source of a whole page.
func (c *Coordinator) repairPageFromAbsentMirrors(
	task *eventloop.Task, g *group, report *wire.FailoverReport, page *wire.ArchivePage,
	request *epochvolv1.ListLostWritesRequest,
) {
	for _, mirror := range report.ListAbsentMirrors() {
		if n := c.findStore(mirror); len(page.GetCorruptSequences()) > 0 && n.isReachable(c.getTime()) {
			if other, err := c.fetchArchivePage(task, n, g, report, request); err == nil {
				replaceCorruptWrites(page, other)
			}
		}
	}
}

func (c *Coordinator) fetchArchivePage(
	task *eventloop.Task, n *node, g *group, report *wire.FailoverReport, request *epochvolv1.ListLostWritesRequest,
) (*wire.ArchivePage, error) {
	archive := &wire.ArchiveRequest{Queries: []*wire.ArchiveQuery{{
		GroupId: g.record.Id, NewEpoch: report.NewEpoch, AfterSequence: max(request.AfterSequence, report.Fork),
		IncludeRecords: true, IncludeData: request.IncludeData,
	}}}
	reply, err := c.callNode(task, n, &wire.NodeRequest{Kind: &wire.NodeRequest_Archive{Archive: archive}}, fetchTimeout)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	page := cmp.Or(reply.Archives...)
	if page.GetRange() == nil || page.Error != "" || len(page.WriteChecksums) != len(page.Records) {
		return nil, createError(connect.CodeDataLoss,
			"node %s cannot read the lost writes of volume %s: %s", n.record.Name, request.Name, page.GetError())
	}
	if page.WriteCount < report.LostWriteCount {
		return nil, createError(connect.CodeDataLoss, "node %s has %d of the %d writes that the group of volume %s lost",
			n.record.Name, page.WriteCount, report.LostWriteCount, request.Name)
	}
	return page, nil
}

func describeArchivePage(volume *wire.VolumeRecord, report *wire.FailoverReport, page *wire.ArchivePage) *epochvolv1.ListLostWritesResponse {
	response := &epochvolv1.ListLostWritesResponse{}
	for index, record := range page.Records {
		if record.VolumeId == volume.Id && store.RecordKind(record.Kind) != store.KindMarker {
			response.LostWrites = append(response.LostWrites, describeLostWrite(volume.Name, report, page, index))
		}
		response.NextAfterSequence = record.Sequence
	}
	if response.NextAfterSequence == page.Range.End {
		response.NextAfterSequence = 0
	}
	return response
}

func describeLostWrite(volumeName string, report *wire.FailoverReport, page *wire.ArchivePage, index int) *epochvolv1.LostWrite {
	record := page.Records[index]
	lost := &epochvolv1.LostWrite{
		Sequence: record.Sequence, Epoch: record.Epoch, Volume: volumeName, Offset: record.Offset, Length: record.Length,
		Time: wire.ConvertTime(correctOwnerTime(report, record.UnixNanoseconds)), OldOwnerTime: wire.ConvertTime(record.UnixNanoseconds),
		Kind: "zero", Source: "old_owner",
	}
	if slices.Contains(page.CorruptSequences, record.Sequence) {
		lost.Kind = "corrupt"
	} else if store.RecordKind(record.Kind) == store.KindWrite {
		lost.Kind, lost.Checksum, lost.Data = "write", page.WriteChecksums[index], record.Data
	}
	return lost
}
