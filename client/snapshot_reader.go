package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// maxStatusBytes is the length of each block status request of VisitChanges.
const maxStatusBytes = 1 << 31

// SnapshotReader reads one volume of a snapshot over one connection. It does not reconnect: after
// an error, open the snapshot again. It is safe for concurrent use.
type SnapshotReader struct {
	client     *Client
	volumeName string
	connection *nbd.Client
	hasBase    bool
}

// OpenSnapshot connects to the owner of the volume. baseName is the earlier snapshot with which
// VisitChanges compares, or empty for a volume of zeros. ctx bounds only the opening, which waits
// through a failover: for DefaultOwnerTimeout, unless ctx has a deadline.
func (c *Client) OpenSnapshot(ctx context.Context, volumeName, name, baseName string) (*SnapshotReader, error) {
	connection, err := c.dialSnapshot(ctx, volumeName, name, baseName)
	if err != nil {
		return nil, err
	}
	if !connection.HasBlockStatus() {
		_ = connection.Close()
		return nil, fmt.Errorf("%w: %q is not a snapshot of volume %q that precedes %q",
			ErrInvalid, baseName, volumeName, name)
	}
	return &SnapshotReader{client: c, volumeName: volumeName, connection: connection, hasBase: baseName != ""}, nil
}

// dialSnapshot tries again if the volume has moved since the lookup, or its owner is unavailable.
func (c *Client) dialSnapshot(ctx context.Context, volumeName, name, baseName string) (*nbd.Client, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultOwnerTimeout)
		defer cancel()
	}
	var lastError error
	for lastURI := ""; ; {
		snapshot, nodeName, err := c.LocateSnapshot(ctx, volumeName, name)
		switch {
		case err != nil && ctx.Err() != nil:
			return nil, cmp.Or(lastError, err)
		case err != nil:
			return nil, err
		case lastError != nil && snapshot.GetUri() == lastURI && !nbd.AwaitRedial(ctx, lastError):
			return nil, lastError
		}
		dialContext, cancel := c.createOwnerContext(ctx, volumeName, snapshot.GetUri())
		connection, err := nbd.DialOwner(dialContext, snapshot.GetUri(), nodeName,
			c.network.GetNBDClientTLSConfig, nbd.DialOptions{UseBlockStatus: true, BitmapName: baseName})
		cancel()
		if err == nil {
			return connection, nil
		}
		lastURI, lastError = snapshot.GetUri(), err
	}
}

// executeRequest ends the connection if request waits for a node that no longer owns the volume.
func (r *SnapshotReader) executeRequest(ctx context.Context, request *Request) error {
	ctx, cancel := r.client.createOwnerContext(ctx, r.volumeName, r.connection.GetURI())
	defer cancel()
	return r.connection.ExecuteRequest(ctx, request)
}

// createOwnerContext returns a context for one operation on the node at uri. After nbd.FormerServerTimeout,
// it ends as soon as that node no longer owns the volume.
func (c *Client) createOwnerContext(ctx context.Context, volumeName, uri string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(nbd.FormerServerTimeout, func() {
		if c.WaitUntilOwnerChanged(ctx, volumeName, uri) {
			cancel(fmt.Errorf("the former owner of volume %q does not answer", volumeName))
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// GetSize returns the size in bytes that the volume had at the snapshot.
func (r *SnapshotReader) GetSize() int64 { return int64(r.connection.GetInfo().SizeBytes) }

// Close ends the connection, and fails the calls that wait for it.
func (r *SnapshotReader) Close() error { return r.connection.Close() }

// ReadAt implements io.ReaderAt.
func (r *SnapshotReader) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("%w: offset=%d is negative", ErrInvalid, offset)
	}
	length := min(int64(len(data)), max(r.GetSize()-offset, 0))
	for chunk := range slices.Chunk(data[:length], MaxPayloadBytes) {
		chunkOffset := uint64(offset) + uint64(byteCount)
		request := Request{Command: CommandRead, Offset: chunkOffset, Length: uint32(len(chunk)), Data: chunk}
		if err := r.executeRequest(context.Background(), &request); err != nil {
			return byteCount, fmt.Errorf("read snapshot: offset=%d: %w", chunkOffset, err)
		}
		byteCount += len(chunk)
	}
	if byteCount < len(data) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// VisitChanges calls visit, in ascending order, with each range of bytes that may differ from the
// base. Ranges can be adjacent. It stops at the first error, and returns it.
func (r *SnapshotReader) VisitChanges(ctx context.Context, visit func(offset, length int64) error) error {
	return r.VisitChangesInRange(ctx, 0, r.GetSize(), visit)
}

// VisitChangesInRange is VisitChanges for the bytes from startOffset to endOffset.
func (r *SnapshotReader) VisitChangesInRange(
	ctx context.Context, startOffset, endOffset int64, visit func(offset, length int64) error,
) error {
	for offset := startOffset; offset < endOffset; {
		length := min(endOffset-offset, maxStatusBytes)
		request := Request{Command: CommandBlockStatus, Offset: uint64(offset), Length: uint32(length)}
		if err := r.executeRequest(ctx, &request); err != nil {
			return fmt.Errorf("get block status: offset=%d: %w", offset, err)
		}
		for _, extent := range request.Extents {
			if extent.IsDirty || !r.hasBase && !extent.IsZero {
				if err := visit(offset, min(int64(extent.LengthBytes), endOffset-offset)); err != nil {
					return err
				}
			}
			offset += int64(extent.LengthBytes)
		}
	}
	return nil
}
