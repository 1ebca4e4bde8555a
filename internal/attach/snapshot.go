package attach

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

const (
	snapshotCheckInterval = 30 * time.Second
	// The NBD server gives up on the owner after nine tenths of snapshotHandshakeTimeout.
	snapshotHandshakeTimeout = client.DefaultOwnerTimeout * 10 / 9
)

// snapshotSource locates one snapshot of one volume.
type snapshotSource struct {
	client                   *client.Client
	network                  *network.Network
	volumeName, snapshotName string
	// id excludes a later snapshot of the same name, unless it is 0.
	id uint64
	// notFoundError is nil unless the last answered lookup of findExport found no such snapshot.
	notFoundError atomic.Pointer[error]
}

// getSnapshot also returns the name of the node that serves it.
func (s *snapshotSource) getSnapshot(ctx context.Context) (*epochvolv1.Snapshot, string, error) {
	snapshot, nodeName, err := s.client.LocateSnapshot(ctx, s.volumeName, s.snapshotName)
	if err == nil && s.id != 0 && snapshot.GetId() != s.id {
		return nil, "", connect.NewError(connect.CodeNotFound,
			fmt.Errorf("snapshot %q of %q was deleted and created again", s.snapshotName, s.volumeName))
	}
	return snapshot, nodeName, err
}

// checkVolumeID follows getSnapshot: the caller knew expectedID before that, and no ID returns to a name.
func (s *snapshotSource) checkVolumeID(ctx context.Context, expectedID string) error {
	volume, err := s.client.GetVolume(ctx, s.volumeName)
	if err == nil && volume.GetId() != expectedID {
		return connect.NewError(connect.CodeNotFound,
			fmt.Errorf("volume %q has the ID %s, expected %s", s.volumeName, volume.GetId(), expectedID))
	}
	return err
}

// findExport is nbd.Relay.FindExport.
func (s *snapshotSource) findExport(ctx context.Context) (string, *tls.Config, error) {
	snapshot, nodeName, err := s.getSnapshot(ctx)
	if connect.CodeOf(err) == connect.CodeNotFound {
		s.notFoundError.Store(&err)
	}
	if err != nil {
		return "", nil, err
	}
	s.notFoundError.Store(nil)
	return snapshot.GetUri(), s.network.GetNBDClientTLSConfig(nodeName), nil
}

// watchSnapshot keeps notFoundError current while no client connects, until ctx ends.
func (s *snapshotSource) watchSnapshot(ctx context.Context, interval time.Duration) {
	for clock.SleepFor(ctx, interval) {
		_, _, _ = s.findExport(ctx)
	}
}

// waitUntilMoved is nbd.Relay.WaitUntilMoved.
func (s *snapshotSource) waitUntilMoved(ctx context.Context, uri string) bool {
	return s.client.WaitUntilOwnerChanged(ctx, s.volumeName, uri)
}
