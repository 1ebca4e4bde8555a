package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// OpenListedSnapshot is OpenSnapshot for entries of a listing. base may be nil. The error is
// connect.CodeNotFound if the name of snapshot or of base now has another ID.
func (c *Client) OpenListedSnapshot(ctx context.Context, snapshot, base *epochvolv1.Snapshot) (*SnapshotReader, error) {
	reader, err := c.OpenSnapshot(ctx, snapshot.GetVolume(), snapshot.GetName(), base.GetName())
	if err != nil {
		return nil, err
	}
	// The reader has opened names. An ID that exists both before and after had its name throughout.
	if err := c.checkSnapshotsListed(ctx, snapshot, base); err != nil {
		_ = reader.Close()
		return nil, err
	}
	return reader, nil
}

func (c *Client) checkSnapshotsListed(ctx context.Context, snapshot, base *epochvolv1.Snapshot) error {
	request := &epochvolv1.ListSnapshotsRequest{Target: epochvolv1.VolumeTargetPrefix + snapshot.GetVolume()}
	listing, err := c.ListSnapshots(ctx, request)
	if err != nil {
		return err
	}
	for _, expected := range []*epochvolv1.Snapshot{snapshot, base} {
		isExpected := func(listed *epochvolv1.Snapshot) bool { return listed.GetId() == expected.GetId() }
		if expected != nil && !slices.ContainsFunc(listing.GetSnapshots(), isExpected) {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf(
				"snapshot %s of volume %s was deleted, or has a new ID", expected.GetName(), expected.GetVolume()))
		}
	}
	return nil
}
