package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// uploadSegmentCount bounds the segments in progress. Each holds up to 40 MiB.
	uploadSegmentCount = 4
	receiptSuffix      = ".receipt"
)

// volumeReader reads one volume of a snapshot. It is safe for concurrent use.
type volumeReader interface {
	// visitRanges visits, at least once, each range from startOffset to endOffset that has data. With
	// isChanges, it instead visits those that may differ from the parent's snapshot.
	visitRanges(ctx context.Context, isChanges bool, startOffset, endOffset int64,
		visit func(offset, length int64)) error
	readRange(ctx context.Context, data []byte, offset int64) error
}

// upload stores one snapshot.
type upload struct {
	*chain
	reportNotice func(format string, arguments ...any)
	summary      Summary
	// readers is keyed by Volume.ID.
	readers map[string]volumeReader
	// checkSource fails if what the readers have returned may differ from the snapshot.
	checkSource func(context.Context) error

	// isAnnounced means that the pending record exists, so another attempt can continue.
	isAnnounced bool
	// parentLayers has the layers of each segment in the parent, for the volumes in hasParent.
	parentLayers map[segmentKey][]layer
	hasParent    map[string]bool
	// objects has the parent's layers and this backup's, as of the start.
	objects   layerObjects
	window    readWindow
	readSlots *semaphore.Weighted
}

// storeSnapshot writes the layers and then the manifest. parent is nil, or describes the snapshot with
// which the readers compare. A volume without SegmentBytes gets the default.
func (u *upload) storeSnapshot(ctx context.Context, parent *manifest) error {
	parent, err := u.announceBackup(ctx, parent)
	if err != nil {
		return err
	}
	if err := u.adoptParent(ctx, parent); err != nil {
		return err
	}
	finished, err := u.readReceipts(ctx)
	if err != nil {
		return err
	}
	segments, err := u.uploadSegments(ctx, finished)
	if err != nil {
		return err
	}
	if _, err := u.locateLayers(ctx, segments); err != nil {
		return fmt.Errorf("check the layers before writing the manifest: %w", err)
	}
	if err := u.checkSource(ctx); err != nil {
		return err
	}
	u.describeLayers(segments)
	if err := u.writeRecord(ctx, u.summary.ID, kindManifest, u.summary, segments); err != nil {
		return err
	}
	if err := u.deleteWorkingObjects(ctx, u.summary.ID); err != nil {
		u.reportNotice("The backup is complete, but its temporary objects remain: %v", err)
	}
	return nil
}

// announceBackup writes the pending record. It returns parent if no deletion can remove its layers now.
func (u *upload) announceBackup(ctx context.Context, parent *manifest) (*manifest, error) {
	pending := pendingRecord{}
	if parent != nil {
		pending = pendingRecord{ParentID: parent.ID, LayerNames: listLayerNames(parent.segments)}
	}
	err := u.writeRecord(ctx, u.summary.ID, kindPending, pending)
	u.isAnnounced = err == nil
	if err != nil || parent == nil {
		return nil, err
	}
	records, err := u.listRecords(ctx)
	if err == nil && records.findRecord(parent.ID, kindManifest) == nil {
		u.reportNotice("This backup is full, because the previous one, %s, was deleted.", parent.ID)
		return nil, nil
	}
	return parent, err
}

// adoptParent divides the volumes into segments, and finds the layers that they can reuse.
func (u *upload) adoptParent(ctx context.Context, parent *manifest) (err error) {
	if parent == nil {
		parent = &manifest{}
	}
	var groupBytes int64
	for _, volume := range u.summary.Volumes {
		groupBytes += volume.SizeBytes
	}
	u.progress.startPhase(groupBytes)
	u.summary.ParentID, u.hasParent, u.parentLayers = parent.ID, map[string]bool{}, map[segmentKey][]layer{}
	for index := range u.summary.Volumes {
		volume := &u.summary.Volumes[index]
		earlier := parent.findVolume(volume.ID)
		if earlier != nil && volume.SizeBytes <= earlier.SegmentBytes*maxSegmentCount {
			volume.SegmentBytes, u.hasParent[volume.ID] = earlier.SegmentBytes, true
		} else if volume.SegmentBytes == 0 {
			volume.SegmentBytes = chooseSegmentBytes(groupBytes)
		}
	}
	for _, s := range parent.segments {
		u.parentLayers[s.segmentKey] = s.Layers
	}
	isInherited := createNameSet(listLayerNames(parent.segments))
	u.objects, err = u.listLayers(ctx, "", func(name string) bool {
		return isInherited[name] || path.Dir(name) == u.summary.ID
	})
	return err
}

// readReceipts returns the segments that an interrupted attempt has finished.
func (u *upload) readReceipts(ctx context.Context) (map[segmentKey][]layer, error) {
	var names []string
	for name := range u.objects {
		if strings.HasSuffix(name, receiptSuffix) {
			names = append(names, name)
		}
	}
	receipts := make([]receipt, len(names))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(metadataRequestCount)
	for index, name := range names {
		reads.Go(func() error {
			err := u.readValue(ctx, u.objects[name], &receipts[index])
			if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
				receipts[index], err = receipt{}, nil // The segment is uploaded again.
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	finished := map[segmentKey][]layer{}
	for _, r := range receipts {
		volume := u.summary.findVolume(r.Segment.VolumeID)
		// u.objects omits the layers of another parent, which a deletion may be removing.
		if volume != nil && volume.SegmentBytes == r.SegmentBytes &&
			u.checkLayersExist(u.objects, r.Segment.Layers) == nil {
			finished[r.Segment.segmentKey] = r.Segment.Layers
		}
	}
	return finished, nil
}

// uploadSegments returns the segments that have layers.
func (u *upload) uploadSegments(ctx context.Context, finished map[segmentKey][]layer) ([]segment, error) {
	segments := []segment{}
	for _, volume := range u.summary.Volumes {
		for index := range volume.countSegments() {
			key := segmentKey{VolumeID: volume.ID, Index: index}
			segments = append(segments, segment{segmentKey: key, Layers: finished[key]})
		}
	}
	u.readSlots = semaphore.NewWeighted(maxWindowBytes)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadSegmentCount)
	for index := range segments {
		uploads.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return u.uploadSegment(ctx, &segments[index])
		})
	}
	err := uploads.Wait()
	return slices.DeleteFunc(segments, func(s segment) bool { return len(s.Layers) == 0 }), err
}

func (u *upload) describeLayers(segments []segment) {
	u.summary.FormatVersion, u.summary.IsEncrypted = formatVersion, u.key != nil
	u.summary.StoredBytes = sumLayerBytes(segments...)
	for _, s := range segments {
		if newest := s.Layers[len(s.Layers)-1]; path.Dir(newest.Name) == u.summary.ID {
			u.summary.AddedBytes += newest.SizeBytes
		}
	}
}

// deleteWorkingObjects deletes the receipts, the layers of failed attempts and the pending record of
// a complete backup. It reads the manifest, since a concurrent attempt may have written it.
func (c *chain) deleteWorkingObjects(ctx context.Context, backupID string) error {
	records, err := c.listRecords(ctx)
	r := records.findRecord(backupID, kindManifest)
	if err != nil || r == nil {
		return err
	}
	m, err := c.readManifest(ctx, *r)
	if err != nil {
		return err
	}
	isUsed := createNameSet(listLayerNames(m.segments))
	unused, err := c.listLayers(ctx, backupID+"/", func(name string) bool { return !isUsed[name] })
	if err != nil {
		return err
	}
	if err := c.deleteLayers(ctx, unused); err != nil {
		return err
	}
	return c.deleteRecords(ctx, records, backupID, kindPending)
}
