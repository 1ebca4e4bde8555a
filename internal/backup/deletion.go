package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"
)

const (
	// abandonmentAge is the time without a new object after which an incomplete backup may be deleted.
	// If it is still running then, it fails at its check of the layers.
	abandonmentAge = time.Hour
	// maxListingCount bounds the listings of one deletion while other commands keep adding records.
	maxListingCount = 100
)

// DeleteBackup deletes the backup id, and then the layers of its chain that no kept or running backup
// needs. It returns their size. After an interruption, another call continues.
func (t *Target) DeleteBackup(ctx context.Context, id string) (deletedBytes int64, _ error) {
	records, c, err := t.findBackup(ctx, id)
	if err != nil {
		return 0, err
	}
	if len(records) == 1 && records[0].kind == kindPending {
		if err := c.checkAbandoned(ctx, records[0]); err != nil {
			return 0, err
		}
	}
	if records.findRecord(id, kindDeleting) == nil {
		if err := c.writeRecord(ctx, id, kindDeleting, struct{}{}); err != nil {
			// A full target must still permit deletions. Only their resumption needs the record.
			t.ReportNotice("The deletion cannot be resumed if it is interrupted: %v", err)
		}
	}
	if err := c.deleteRecords(ctx, records, id, kindPending, kindManifest); err != nil {
		return 0, err
	}
	if deletedBytes, err = c.deleteUnusedLayers(ctx); err != nil {
		return 0, fmt.Errorf("the backup is deleted, but its space is not freed: %w", err)
	}
	return deletedBytes, nil
}

func (c *chain) checkAbandoned(ctx context.Context, pending record) error {
	objects, err := c.listLayers(ctx, pending.backupID+"/", func(string) bool { return true })
	if err != nil {
		return err
	}
	for _, object := range append(slices.Collect(maps.Values(objects)), pending.object) {
		if age := time.Since(object.ModifyTime); age < abandonmentAge {
			return fmt.Errorf("backup %s is incomplete and may be running: "+
				"it wrote an object %s ago, and can be deleted after %s",
				pending.backupID, age.Round(time.Second), abandonmentAge)
		}
	}
	return nil
}

// deleteUnusedLayers also finishes every deletion whose manifest is already gone.
func (c *chain) deleteUnusedLayers(ctx context.Context) (deletedBytes int64, _ error) {
	records, err := c.listRecords(ctx)
	if err != nil {
		return 0, err
	}
	// The layers are listed before their users. A backup writes its pending record before any layer.
	unused, err := c.listLayers(ctx, "", func(string) bool { return true })
	if err != nil {
		return 0, err
	}
	if err := c.removeUsedLayers(ctx, unused); err != nil {
		return 0, err
	}
	for _, object := range unused {
		deletedBytes += object.SizeBytes
	}
	c.progress.startPhase(deletedBytes)
	if err := c.deleteLayers(ctx, unused); err != nil {
		return 0, err
	}
	for _, r := range records {
		if r.kind == kindDeleting && records.findRecord(r.backupID, kindManifest) == nil {
			err = errors.Join(err, c.store.DeleteObject(ctx, r.object))
		}
	}
	return deletedBytes, err
}

// removeUsedLayers removes from objects what any backup needs. A listing is not atomic, and can miss both
// the pending record and the manifest that replaces it. So it repeats until one shows no new record.
func (c *chain) removeUsedLayers(ctx context.Context, objects layerObjects) error {
	isRead := map[string]bool{}
	for listingCount := 1; listingCount <= maxListingCount; listingCount++ {
		records, err := c.listRecords(ctx)
		if err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(r record) bool {
			return r.kind == kindDeleting || isRead[r.object.Name]
		})
		if len(records) == 0 && listingCount > 1 {
			return nil
		}
		for _, r := range records {
			// The successor of a record that has vanished appears in the next listing.
			if err := c.removeLayersOfRecord(ctx, r, objects); err != nil && !errors.Is(err, ErrNotFound) {
				return fmt.Errorf("the layers that backup %s needs are unknown: %w", r.backupID, err)
			}
			isRead[r.object.Name] = true
		}
	}
	return fmt.Errorf("new backups of the group appeared in each of %d listings", maxListingCount)
}

func (c *chain) removeLayersOfRecord(ctx context.Context, r record, objects layerObjects) error {
	var names []string
	if r.kind == kindManifest {
		m, err := c.readManifest(ctx, r)
		if err != nil {
			return err
		}
		names = listLayerNames(m.segments)
	} else {
		var pending pendingRecord
		if err := c.readValue(ctx, r.object, &pending); err != nil {
			return err
		}
		names = pending.LayerNames
		for name := range objects {
			if path.Dir(name) == r.backupID {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		delete(objects, name)
	}
	return nil
}
