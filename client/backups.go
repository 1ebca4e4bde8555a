package client

import (
	"context"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// ClaimBackup acquires, renews or releases the right to back a group up to one destination.
func (c *Client) ClaimBackup(
	ctx context.Context, request *epochvolv1.ClaimBackupRequest,
) (*epochvolv1.ClaimBackupResponse, error) {
	return callHedged(ctx, c, adminService.ClaimBackup, request)
}

// CreateBackupSnapshot records a snapshot for a backup; ClaimBackup reports when it is ready.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) CreateBackupSnapshot(
	ctx context.Context, request *epochvolv1.CreateBackupSnapshotRequest,
) (*epochvolv1.CreateBackupSnapshotResponse, error) {
	return callHedged(ctx, c, adminService.CreateBackupSnapshot, assignRequestID(request))
}
