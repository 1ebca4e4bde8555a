package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

// maxRecordBytes bounds a record's decoded content. The manifest of 64 TiB has at most 70 MiB.
const maxRecordBytes = 1 << 30

var errLaterFormat = errors.New("a later release of epochvol has written it")

// chain reads and writes the objects of one group and one key.
type chain struct {
	store    objectstore.Store
	progress *Progress
	key      *key
	// path is CLUSTER_ID/GROUP_ID/KEY_ID/.
	path string
}

func (c *chain) listRecords(ctx context.Context) (recordList, error) {
	return listRecords(ctx, c.store, c.path)
}

func (c *chain) getLayerPath(name string) string { return "layers/" + c.path + name }

// layerObjects is keyed by the name relative to the chain's directory of layers.
type layerObjects map[string]objectstore.Object

// listLayers returns the objects below directory whose relative names isSelected accepts.
func (c *chain) listLayers(
	ctx context.Context, directory string, isSelected func(name string) bool,
) (layerObjects, error) {
	objects, prefix := layerObjects{}, c.getLayerPath("")
	err := c.store.VisitObjects(ctx, prefix+directory, func(object objectstore.Object) {
		if name := strings.TrimPrefix(object.Name, prefix); isSelected(name) {
			objects[name] = object
		}
	})
	return objects, err
}

func createNameSet(names []string) map[string]bool {
	isListed := make(map[string]bool, len(names))
	for _, name := range names {
		isListed[name] = true
	}
	return isListed
}

// locateLayers returns the objects of the layers of segments. It fails unless all exist.
func (c *chain) locateLayers(ctx context.Context, segments []segment) (layerObjects, error) {
	isNeeded := createNameSet(listLayerNames(segments))
	objects, err := c.listLayers(ctx, "", func(name string) bool { return isNeeded[name] })
	for index := 0; err == nil && index < len(segments); index++ {
		err = c.checkLayersExist(objects, segments[index].Layers)
	}
	return objects, err
}

func (c *chain) checkLayersExist(objects layerObjects, layers []layer) error {
	for _, l := range layers {
		object, isListed := objects[l.Name]
		if !isListed {
			return fmt.Errorf("object %s is missing: %w", c.getLayerPath(l.Name), ErrNotFound)
		}
		if object.SizeBytes != l.SizeBytes {
			return fmt.Errorf("object %s is %w: it has %d bytes, expected %d",
				object.Name, ErrCorrupt, object.SizeBytes, l.SizeBytes)
		}
	}
	return nil
}

// writeRecord succeeds without effect if the record exists.
func (c *chain) writeRecord(ctx context.Context, backupID string, kind recordKind, values ...any) error {
	return c.writeValues(ctx, fmt.Sprintf("records/%s%s.%s", c.path, backupID, kind), values...)
}

func (c *chain) writeValues(ctx context.Context, name string, values ...any) error {
	var encoded bytes.Buffer
	err := encodeObject(&encoded, c.key, func(output io.Writer) error {
		for _, value := range values {
			if err := json.NewEncoder(output).Encode(value); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := c.store.PutObject(ctx, name, encoded.Bytes()); err != nil && !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	c.progress.UploadedBytes.Add(int64(encoded.Len()))
	return nil
}

// readValues calls decode with the JSON values of object. A failure of decode means ErrCorrupt.
func (c *chain) readValues(ctx context.Context, object objectstore.Object, decode func(*json.Decoder) error) error {
	reader, err := openObject(ctx, c.store, object, c.key)
	if err != nil {
		return err
	}
	defer reader.Close()
	err = decode(json.NewDecoder(io.LimitReader(reader, maxRecordBytes)))
	if errors.Is(err, errLaterFormat) {
		return fmt.Errorf("object %s: %w", object.Name, err)
	} else if err != nil {
		return reader.explainError(err)
	}
	return nil
}

// decodeLastValue reads to the end, where the object's checksum is verified.
func decodeLastValue(decoder *json.Decoder, value any) error {
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.Join(err, errors.New("its end is invalid"))
	}
	return nil
}

func (c *chain) readValue(ctx context.Context, object objectstore.Object, value any) error {
	return c.readValues(ctx, object, func(decoder *json.Decoder) error { return decodeLastValue(decoder, value) })
}

func decodeSummary(decoder *json.Decoder, summary *Summary, expectedID string) error {
	err := decoder.Decode(summary)
	if summary.FormatVersion > formatVersion {
		return fmt.Errorf("format_version is %d: %w", summary.FormatVersion, errLaterFormat)
	} else if err != nil {
		return err
	}
	return summary.validateSummary(expectedID)
}

// readSummary reads only the start of a manifest.
func (c *chain) readSummary(ctx context.Context, r record) (*Summary, error) {
	summary := &Summary{}
	err := c.readValues(ctx, r.object, func(decoder *json.Decoder) error {
		return decodeSummary(decoder, summary, r.backupID)
	})
	if err != nil {
		return nil, err
	}
	return summary, nil
}

func (c *chain) readManifest(ctx context.Context, r record) (*manifest, error) {
	m := &manifest{}
	err := c.readValues(ctx, r.object, func(decoder *json.Decoder) error {
		if err := decodeSummary(decoder, &m.Summary, r.backupID); err != nil {
			return err
		}
		if err := decodeLastValue(decoder, &m.segments); err != nil {
			return err
		}
		return m.validateSegments()
	})
	if err != nil {
		return nil, err
	}
	return m, nil
}

func (c *chain) deleteLayers(ctx context.Context, objects layerObjects) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(metadataRequestCount)
	for _, object := range objects {
		deletions.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			defer c.progress.CompletedBytes.Add(object.SizeBytes)
			return c.store.DeleteObject(ctx, object)
		})
	}
	return deletions.Wait()
}

// deleteRecords deletes the backup's records of the given kinds, in that order.
func (c *chain) deleteRecords(ctx context.Context, records recordList, backupID string, kinds ...recordKind) error {
	for _, kind := range kinds {
		for _, r := range records {
			if r.backupID == backupID && r.kind == kind && strings.HasPrefix(r.object.Name, "records/"+c.path) {
				if err := c.store.DeleteObject(ctx, r.object); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
