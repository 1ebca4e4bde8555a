package loadgen

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

const (
	maxStatusBytes = 1 << 31
	sampleBytes    = 64 << 10
)

// checkReusedVolumes refuses to overwrite a volume that another program has written.
func (r *Run) checkReusedVolumes(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(bulkConcurrency)
	for _, v := range r.volumes {
		if !v.isReused {
			continue
		}
		workers.Go(func() error {
			var content history.Content
			err := v.retryAtOwner(ctx, func(listing *epochvolv1.Volume) (err error) {
				content, err = v.readFirstContent(ctx, listing)
				return err
			})
			if err != nil {
				return fmt.Errorf("inspect the existing volume %s: %w", v.name, err)
			} else if content == history.ContentCorrupt {
				return fmt.Errorf("volume %s holds data that no benchmark wrote; choose another prefix", v.name)
			}
			return nil
		})
	}
	return workers.Wait()
}

// readFirstContent decodes the first sector that is not zero, or returns ContentZero.
func (v *volume) readFirstContent(ctx context.Context, listing *epochvolv1.Volume) (history.Content, error) {
	// The holder's ID admits this reader without a change of the attachment, which may be a killed run's.
	attachmentID := cmp.Or(v.getAttachmentID(), v.findHolder().GetId())
	options := nbd.DialOptions{UseBlockStatus: true, AttachmentID: attachmentID}
	connection, err := nbd.DialOwner(ctx, listing.GetUri(), listing.GetNode(), v.run.network.GetNBDClientTLSConfig, options)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	for offset, sizeBytes := uint64(0), connection.GetInfo().SizeBytes; offset < sizeBytes; {
		status := nbd.Request{Command: nbd.CommandBlockStatus, Offset: offset, Length: uint32(min(sizeBytes-offset, maxStatusBytes))}
		if err := connection.ExecuteRequest(ctx, &status); err != nil {
			return 0, err
		}
		if status.Extents[0].IsZero {
			offset += status.Extents[0].LengthBytes
			continue
		}
		data := make([]byte, min(sizeBytes-offset, sampleBytes))
		if err := connection.ReadData(ctx, data, offset); err != nil {
			return 0, err
		}
		for _, run := range v.payloads.AppendRuns(nil, data, offset) {
			if run.Content != history.ContentZero {
				return run.Content, nil
			}
		}
		offset += uint64(len(data))
	}
	return history.ContentZero, nil
}
