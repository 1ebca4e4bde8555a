package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// maxConnectionCount bounds the connections that one request tries. Each waits through a failover.
const maxConnectionCount = 5

// snapshotSource is a volumeReader that follows the volume's owner. One connection reports either
// allocation or changes, so it has two.
type snapshotSource struct{ data, changes snapshotConnection }

func newSnapshotSource(
	cluster *client.Client, snapshot, base *epochvolv1.Snapshot, checkSnapshot func(context.Context) error,
) *snapshotSource {
	return &snapshotSource{
		data:    snapshotConnection{cluster: cluster, snapshot: snapshot, checkSnapshot: checkSnapshot},
		changes: snapshotConnection{cluster: cluster, snapshot: snapshot, checkSnapshot: checkSnapshot, base: base},
	}
}

func (s *snapshotSource) visitRanges(
	ctx context.Context, isChanges bool, startOffset, endOffset int64, visit func(offset, length int64),
) error {
	connection := &s.data
	if isChanges {
		if connection = &s.changes; connection.base == nil {
			visit(startOffset, endOffset-startOffset)
			return nil
		}
	}
	return connection.executeRequest(ctx, func(reader *client.SnapshotReader) error {
		return reader.VisitChangesInRange(ctx, startOffset, endOffset, func(offset, length int64) error {
			visit(offset, length)
			return nil
		})
	})
}

func (s *snapshotSource) readRange(ctx context.Context, data []byte, offset int64) error {
	return s.data.executeRequest(ctx, func(reader *client.SnapshotReader) error {
		_, err := reader.ReadAt(data, offset)
		return err
	})
}

// Close fails the requests in progress, and all later ones.
func (s *snapshotSource) Close() {
	s.data.Close()
	s.changes.Close()
}

// snapshotConnection connects on first use, and again after a failure.
type snapshotConnection struct {
	cluster        *client.Client
	snapshot, base *epochvolv1.Snapshot
	// checkSnapshot fails unless the present owner's copy of the snapshot may be read.
	checkSnapshot func(context.Context) error

	mutex  sync.Mutex
	reader *client.SnapshotReader
	// finalError is the result of every later request.
	finalError error
}

func (c *snapshotConnection) executeRequest(ctx context.Context, request func(*client.SnapshotReader) error) error {
	var failed *client.SnapshotReader
	for connectionCount := 1; ; connectionCount++ {
		reader, err := c.getReader(ctx, failed)
		if err != nil {
			return err
		}
		switch err := request(reader); {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, client.ErrIO) || connectionCount == maxConnectionCount:
			return err
		}
		failed = reader
	}
}

// getReader replaces the connection if it is still failed, which may be nil.
func (c *snapshotConnection) getReader(
	ctx context.Context, failed *client.SnapshotReader,
) (*client.SnapshotReader, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reader != failed || c.finalError != nil {
		return c.reader, c.finalError
	}
	if failed != nil {
		_ = failed.Close()
	}
	reader, err := c.cluster.OpenListedSnapshot(ctx, c.snapshot, c.base)
	if err == nil {
		if err = c.checkSnapshot(ctx); err == nil {
			c.reader = reader
			return reader, nil
		}
		_ = reader.Close()
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	c.finalError = fmt.Errorf("open snapshot %s: %w", c.snapshot.Name, err)
	return nil, c.finalError
}

func (c *snapshotConnection) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reader != nil {
		_ = c.reader.Close()
	}
	c.finalError = context.Canceled
}
