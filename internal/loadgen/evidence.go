package loadgen

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

// This file gathers what the history checker needs besides the load: reports, readbacks and probes.

const (
	readbackBytes = 128 << 10
	// bulkConcurrency bounds the requests of a prefill or readback, over all volumes.
	bulkConcurrency = 32
	// maxReadbackDelay bounds how long a readback defers to the recovery of other volumes.
	maxReadbackDelay   = 5 * time.Second
	reportPollInterval = 2 * time.Second
	itemizationTimeout = 10 * time.Second
)

type reportKey struct {
	volumeName string
	newEpoch   uint64
}

// watchReports records reports while the run lasts, since a cluster keeps only the recent ones.
func (r *Run) watchReports(ctx context.Context) {
	for clock.SleepFor(ctx, reportPollInterval) {
		if r.recoveringCount.Load() == 0 && r.hasPendingReports.Swap(false) {
			if openCount, err := r.collectReports(ctx); err != nil || openCount > 0 {
				r.hasPendingReports.Store(true)
			}
		}
	}
}

// collectReports records new and newly complete reports, and returns how many are not itemized yet.
// The node that holds a report's items may be down, so a failure to list them is not an error.
func (r *Run) collectReports(ctx context.Context) (openCount int, err error) {
	response, err := r.client.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{})
	if err != nil {
		return 0, err
	}
	replyTime := r.getTime()
	itemizationContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(bulkConcurrency)
	for _, failover := range response.GetFailovers() {
		key := reportKey{failover.GetVolume(), failover.GetNewEpoch()}
		mutex.Lock()
		isFinal, isRecorded := r.recordedReports[key]
		mutex.Unlock()
		if r.volumesByName[key.volumeName] == nil || isFinal {
			continue
		}
		workers.Go(func() error {
			isComplete := failover.GetState() == "complete"
			if isComplete {
				itemizationError := r.recordLostWrites(itemizationContext, failover)
				if errors.Is(itemizationError, context.DeadlineExceeded) {
					cancel()
				}
				isComplete = itemizationError == nil
			}
			if isComplete || !isRecorded {
				r.recordEvent(history.Event{Report: &history.Report{
					Volume: key.volumeName, OldEpoch: failover.GetOldEpoch(), NewEpoch: key.newEpoch,
					OldRegion: failover.GetOldRegion(), NewRegion: failover.GetNewRegion(),
					LastSurvivingSequence: failover.GetLastSurvivingSequence(), IsLossPossible: failover.GetIsLossPossible(),
					IsItemized: isComplete && failover.GetItemizationNote() == "", IsForced: len(failover.GetVoidGuarantees()) > 0,
					ReplyTime: replyTime,
				}})
			}
			mutex.Lock()
			defer mutex.Unlock()
			r.recordedReports[key] = isComplete
			if !isComplete {
				openCount++
			}
			return nil
		})
	}
	err = workers.Wait()
	return openCount, err
}

// recordLostWrites records all items of a complete report, or none.
func (r *Run) recordLostWrites(ctx context.Context, failover *epochvolv1.Failover) error {
	if failover.LostWriteCount != nil && *failover.LostWriteCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, itemizationTimeout)
	defer cancel()
	var items []*history.LostWrite
	for item, err := range r.client.IterateLostWrites(ctx, failover.GetVolume(), failover.GetNewEpoch(), false) {
		if err != nil {
			return errors.Join(err, ctx.Err())
		}
		items = append(items, &history.LostWrite{
			Volume: failover.GetVolume(), NewEpoch: failover.GetNewEpoch(), Epoch: item.GetEpoch(), Sequence: item.GetSequence(),
			Offset: item.GetOffset(), Length: item.GetLength(), IsZero: item.GetKind() == "zero", Checksum: item.GetChecksum(),
		})
	}
	for _, item := range items {
		r.recordEvent(history.Event{LostWrite: item})
	}
	return nil
}

// startInspection runs inspect in the background. StopLoad waits for it.
func (r *Run) startInspection(inspect func()) {
	r.inspectionCount.Add(1)
	r.supervisors.Go(func() {
		defer r.inspectionCount.Add(-1)
		inspect()
	})
}

// inspectFailover probes the outdated name and reads the volume back, once the volumes have recovered.
func (v *volume) inspectFailover(ctx context.Context, outdated *epochvolv1.Volume) {
	deadline := v.run.getTime() + maxReadbackDelay
	for isWaiting := true; isWaiting; isWaiting = v.run.recoveringCount.Load() > 0 && v.run.getTime() < deadline {
		if !clock.SleepFor(ctx, pollInterval) {
			return
		}
	}
	if err := v.run.inspectionSlots.Acquire(ctx, 1); err != nil {
		return
	}
	defer v.run.inspectionSlots.Release(1)
	v.probeOutdatedExport(ctx, outdated)
	for position := uint64(0); position < v.workingSet.sizeBytes; position += readbackBytes {
		// An error reply is already counted, and the final readback repeats what is skipped here.
		if v.readBackRange(ctx, position) != nil {
			return
		}
	}
}

// probeOutdatedExport records nothing if the current owner does not answer.
func (v *volume) probeOutdatedExport(ctx context.Context, outdated *epochvolv1.Volume) {
	outdatedURI, outdatedError := nbd.ParseURI(outdated.GetUri())
	listing := v.getListing()
	uri, err := nbd.ParseURI(listing.GetUri())
	if outdatedError != nil || err != nil {
		return
	}
	uri.ExportName = outdatedURI.ExportName
	nbdClient, err := nbd.DialExport(ctx, uri.String(), nbd.DialOptions{
		TLSConfig:    v.run.network.GetNBDClientTLSConfig(listing.GetNode()),
		AttachmentID: v.getAttachmentID(), // Only the name must cause the refusal.
	})
	if err == nil {
		_ = nbdClient.Close()
	}
	if isRefused := errors.Is(err, nbd.ErrExportRefused) || errors.Is(err, nbd.ErrUnknownExport); isRefused || err == nil {
		v.run.recordEvent(history.Event{ExportProbe: &history.ExportProbe{Volume: v.name, Generation: outdated.GetGeneration(), IsRefused: isRefused}})
	}
}

// readBackRange reads the written part of the readbackBytes at position.
func (v *volume) readBackRange(ctx context.Context, position uint64) error {
	return v.executeAction(ctx, func() action { return v.findReadback(position) })
}

// findReadback requires v.mutex.
func (v *volume) findReadback(position uint64) action {
	read := action{command: nbd.CommandRead}
	read.position, read.length = v.model.findWrittenRange(position, readbackBytes)
	return read
}

// visitWorkingSets calls visit for each stepBytes of each working set, with StopTimeout for each call.
func (r *Run) visitWorkingSets(ctx context.Context, stepBytes uint64, visit func(*volume, context.Context, uint64) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(bulkConcurrency)
	for _, v := range r.volumes {
		for position := uint64(0); position < v.workingSet.sizeBytes && ctx.Err() == nil; position += stepBytes {
			workers.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, r.options.StopTimeout)
				defer cancel()
				return visit(v, ctx, position)
			})
		}
	}
	return workers.Wait()
}

// ReadSnapshots adds the content of each ready snapshot of the run's volumes to the history.
// Stop calls it; call it earlier for a snapshot that will be deleted.
func (r *Run) ReadSnapshots(ctx context.Context) error {
	if r.recorder == nil {
		return errors.New("read snapshots: the run records no history")
	}
	response, err := r.client.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{})
	if err == nil {
		err = r.pollVolumes(ctx, r.names)
	}
	if err != nil {
		return fmt.Errorf("read snapshots: %w", err)
	}
	for _, snapshot := range response.GetSnapshots() {
		v := r.volumesByName[snapshot.GetVolume()]
		if v == nil || !snapshot.GetIsReady() {
			continue
		}
		if err := v.recordSnapshot(ctx, snapshot, snapshot.GetName(), v.getListing().GetNode(), snapshot.GetUri()); err != nil {
			return fmt.Errorf("read snapshot %s of volume %s: %w", snapshot.GetName(), v.name, err)
		}
	}
	return nil
}

// ReadClone adds the content of clone, which nobody has written, to the history as that of snapshot.
// The snapshot may have been deleted.
func (r *Run) ReadClone(ctx context.Context, snapshot *epochvolv1.Snapshot, clone *epochvolv1.Volume) error {
	v := r.volumesByName[snapshot.GetVolume()]
	if v == nil || r.recorder == nil {
		return fmt.Errorf("read clone %s: the run records no history of volume %s", clone.GetName(), snapshot.GetVolume())
	}
	name := fmt.Sprintf("%s as %s in epoch %d", snapshot.GetName(), clone.GetName(), clone.GetEpoch())
	if err := v.recordSnapshot(ctx, snapshot, name, clone.GetNode(), clone.GetUri()); err != nil {
		return fmt.Errorf("read clone %s: %w", clone.GetName(), err)
	}
	return nil
}

// recordSnapshot reads the written sectors of snapshot from the export at uri, which nodeName serves.
func (v *volume) recordSnapshot(ctx context.Context, snapshot *epochvolv1.Snapshot, name, nodeName, uri string) error {
	// The sequence distinguishes a snapshot from a deleted one with the same name.
	name = fmt.Sprintf("%s#%d", name, snapshot.GetSequence())
	v.run.recordEvent(history.Event{Snapshot: &history.Snapshot{
		Volume: v.name, Name: name, Sequence: snapshot.GetSequence(), SizeBytes: snapshot.GetSizeBytes(),
	}})
	var reads []nbd.Request
	v.mutex.Lock()
	for position := uint64(0); position < v.workingSet.sizeBytes; position += readbackBytes {
		read := v.findReadback(position)
		if read.length == 0 {
			continue
		}
		if offset := v.workingSet.getOffset(read.position); offset+uint64(read.length) <= snapshot.GetSizeBytes() {
			reads = append(reads, nbd.Request{Offset: offset, Length: read.length})
		}
	}
	v.mutex.Unlock()
	listing := proto.CloneOf(v.getListing())
	listing.Node = nodeName
	return v.recordReads(ctx, listing, uri, name, reads)
}

// readResizedVolumes reads the last sector of each volume that is larger than its set's size, on a new connection.
func (r *Run) readResizedVolumes(ctx context.Context) error {
	for _, v := range r.volumes {
		if listing := v.getListing(); listing.GetSizeBytes() > v.set.SizeBytes && listing.GetIsServing() {
			read := nbd.Request{Offset: listing.GetSizeBytes() - history.SectorBytes, Length: history.SectorBytes}
			err := v.retryAtOwner(ctx, func(listing *epochvolv1.Volume) error {
				return v.recordReads(ctx, listing, listing.GetUri(), "", []nbd.Request{read})
			})
			if err != nil {
				return fmt.Errorf("read the end of resized volume %s: %w", v.name, err)
			}
		}
	}
	return nil
}

// recordReads performs reads on a connection of their own. Only the history checker verifies them.
func (v *volume) recordReads(ctx context.Context, listing *epochvolv1.Volume, uri, snapshotName string, reads []nbd.Request) error {
	c, err := v.run.dialConnection(ctx, listing, uri, snapshotName, nbd.DialOptions{AttachmentID: v.getAttachmentID()})
	if err != nil {
		return err
	}
	defer c.client.Close()
	buffer := make([]byte, readbackBytes)
	for _, read := range reads {
		read.Command, read.Data = nbd.CommandRead, buffer
		sendTime := v.run.getTime()
		readContext, cancel := context.WithTimeout(ctx, v.run.options.StopTimeout)
		err := c.client.ExecuteRequest(readContext, &read)
		cancel()
		if err != nil {
			return err
		}
		description := describeRequest(&read, c.id, sendTime, v.run.getTime())
		description.Runs = v.payloads.AppendRuns(nil, read.Data, read.Offset)
		v.run.recorder.RecordOperation(&description)
	}
	return nil
}
