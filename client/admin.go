package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

// MaxNamesPerRequest is the largest number of volume names that one request should carry.
const MaxNamesPerRequest = 4000

type adminService = epochvolv1connect.AdminServiceClient

var _ adminService = (*Client)(nil)

// GenerateID returns a random non-zero value for a request_id or a drill_id.
func GenerateID() uint64 {
	var randomBytes [8]byte
	_, _ = rand.Read(randomBytes[:]) // Never returns an error.
	return max(binary.LittleEndian.Uint64(randomBytes[:]), 1)
}

// CreateVolumes records the volumes; WaitUntilServing waits until they are served.
// For a clone without SourceGenerations, it looks up the present ones first.
// If a controller of an earlier release ignores request.RemoteCopies, the volumes exist, and the
// error is connect.CodeFailedPrecondition.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) CreateVolumes(ctx context.Context, request *epochvolv1.CreateVolumesRequest) (*epochvolv1.CreateVolumesResponse, error) {
	if clone := request.GetClone(); clone != nil && len(clone.SourceGenerations) == 0 {
		generations, err := c.listSourceGenerations(ctx, clone)
		if err != nil {
			return nil, err
		}
		request = proto.CloneOf(request)
		request.Clone.SourceGenerations = generations
	}
	response, err := callHedged(ctx, c, adminService.CreateVolumes, assignRequestID(request))
	if err != nil || request.GetRemoteCopies() == 0 || len(request.GetNames()) == 0 {
		return response, err
	}
	listing, err := c.listKnownVolumes(ctx, request.Names[:1])
	if err != nil {
		return nil, fmt.Errorf("check remote_copies of the created volume %s: %w", request.Names[0], err)
	}
	if err := checkRemoteCopiesApplied(request.RemoteCopies, listing.GetVolumes()); err != nil {
		return nil, err
	}
	return response, nil
}

// ListVolumes returns the named volumes, or every volume if request.Names is empty.
func (c *Client) ListVolumes(ctx context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	return c.listVolumesInPages(ctx, request)
}

// DeleteVolumes deletes the named volumes and their data. Without request.Ids, it looks up the present ones first.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) DeleteVolumes(ctx context.Context, request *epochvolv1.DeleteVolumesRequest) (*epochvolv1.DeleteVolumesResponse, error) {
	request = assignRequestID(request)
	if request.GetIds() == nil && len(request.GetNames()) > 0 {
		listing, err := c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: request.GetNames()})
		if err != nil {
			return nil, err
		}
		request.Ids = map[string]string{}
		for _, volume := range listing.GetVolumes() {
			request.Ids[volume.GetName()] = volume.GetId()
		}
	}
	return callHedged(ctx, c, adminService.DeleteVolumes, request)
}

// ResizeVolume records a larger size; WaitUntilServing waits until it is served.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) ResizeVolume(ctx context.Context, request *epochvolv1.ResizeVolumeRequest) (*epochvolv1.ResizeVolumeResponse, error) {
	return callHedged(ctx, c, adminService.ResizeVolume, assignRequestID(request))
}

// VerifyVolume compares the volume and its snapshots on the owner, the standby, and a complete mirror and witness.
func (c *Client) VerifyVolume(ctx context.Context, request *epochvolv1.VerifyVolumeRequest) (*epochvolv1.VerifyVolumeResponse, error) {
	return callMonitored(ctx, c, adminService.VerifyVolume, request)
}

// MoveVolumes starts lossless changes of owner; WaitUntilMoved waits until they finish.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) MoveVolumes(ctx context.Context, request *epochvolv1.MoveVolumesRequest) (*epochvolv1.MoveVolumesResponse, error) {
	return callHedged(ctx, c, adminService.MoveVolumes, assignRequestID(request))
}

// PromoteVolume fails a volume over to its standby, or previews the result.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) PromoteVolume(ctx context.Context, request *epochvolv1.PromoteVolumeRequest) (*epochvolv1.PromoteVolumeResponse, error) {
	if !request.GetIsPreview() {
		request = assignRequestID(request)
	}
	return callMonitored(ctx, c, adminService.PromoteVolume, request)
}

// ListFailovers returns failover reports, oldest first for each volume.
func (c *Client) ListFailovers(ctx context.Context, request *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	return callHedged(ctx, c, adminService.ListFailovers, request)
}

// ListLostWrites returns one page of a report; IterateLostWrites visits all pages.
// An open report has only the writes that are known so far.
func (c *Client) ListLostWrites(ctx context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	delays := callDelays{hedge: hedgeDelay, retry: minimumRetryDelay}
	if request.GetIncludeData() {
		delays.hedge = math.MaxInt64 // A page can have 32 MiB, so only a failure justifies a second copy.
	}
	return callHedgedWithDelays(ctx, c, delays, adminService.ListLostWrites, request)
}

// GetStatus returns the state of the regions, links and nodes, and a summary of the volumes.
func (c *Client) GetStatus(ctx context.Context, request *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
	return callHedged(ctx, c, adminService.GetStatus, request)
}

// CreateSnapshot records a snapshot; WaitUntilSnapshotReady waits until it is replicated.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) CreateSnapshot(ctx context.Context, request *epochvolv1.CreateSnapshotRequest) (*epochvolv1.CreateSnapshotResponse, error) {
	return callHedged(ctx, c, adminService.CreateSnapshot, assignRequestID(request))
}

// ListSnapshots returns the snapshots of a volume or group, or of every volume.
func (c *Client) ListSnapshots(ctx context.Context, request *epochvolv1.ListSnapshotsRequest) (*epochvolv1.ListSnapshotsResponse, error) {
	return callHedged(ctx, c, adminService.ListSnapshots, request)
}

// DeleteSnapshot deletes a snapshot of a volume or group. Without request.Id, it looks up the present one first.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) DeleteSnapshot(ctx context.Context, request *epochvolv1.DeleteSnapshotRequest) (*epochvolv1.DeleteSnapshotResponse, error) {
	if request.GetId() == 0 {
		snapshots, err := c.GetSnapshot(ctx, request.GetTarget(), request.GetName())
		if err != nil {
			return nil, err
		}
		request = proto.CloneOf(request)
		request.Id = snapshots[0].GetId()
	}
	return callHedged(ctx, c, adminService.DeleteSnapshot, assignRequestID(request))
}

// UpdateDrill opens, renews or closes a read-only copy at the standby.
func (c *Client) UpdateDrill(ctx context.Context, request *epochvolv1.UpdateDrillRequest) (*epochvolv1.UpdateDrillResponse, error) {
	return callHedged(ctx, c, adminService.UpdateDrill, request)
}

// AddNode adds a storage node to the quorum's list of nodes.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) AddNode(ctx context.Context, request *epochvolv1.AddNodeRequest) (*epochvolv1.AddNodeResponse, error) {
	return callHedged(ctx, c, adminService.AddNode, assignRequestID(request))
}

// DrainNode starts or cancels moving every role off a node.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) DrainNode(ctx context.Context, request *epochvolv1.DrainNodeRequest) (*epochvolv1.DrainNodeResponse, error) {
	return callHedged(ctx, c, adminService.DrainNode, assignRequestID(request))
}

// RemoveNode removes a drained node from the quorum's list of nodes.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) RemoveNode(ctx context.Context, request *epochvolv1.RemoveNodeRequest) (*epochvolv1.RemoveNodeResponse, error) {
	return callHedged(ctx, c, adminService.RemoveNode, assignRequestID(request))
}

// RebuildQuorum refills a newly bootstrapped quorum from the records that the nodes have stored.
// A zero request.RequestId is replaced, in a copy of request, with a random value.
func (c *Client) RebuildQuorum(ctx context.Context, request *epochvolv1.RebuildQuorumRequest) (*epochvolv1.RebuildQuorumResponse, error) {
	return callMonitored(ctx, c, adminService.RebuildQuorum, assignRequestID(request))
}

// GetVolume returns one volume. An unknown name is an error with connect.CodeNotFound.
func (c *Client) GetVolume(ctx context.Context, name string) (*epochvolv1.Volume, error) {
	response, err := c.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: []string{name}})
	if err != nil {
		return nil, err
	}
	if volumeCount := len(response.GetVolumes()); volumeCount != 1 {
		return nil, fmt.Errorf("get volume %q: the response has %d volumes, expected 1", name, volumeCount)
	}
	return response.GetVolumes()[0], nil
}

// IterateLostWrites yields, in sequence order, every lost write of the volume name in the
// report whose new epoch is newEpoch. It ends after yielding an error.
func (c *Client) IterateLostWrites(ctx context.Context, name string, newEpoch uint64, includeData bool) iter.Seq2[*epochvolv1.LostWrite, error] {
	return func(yield func(*epochvolv1.LostWrite, error) bool) {
		for afterSequence := uint64(0); ; {
			page, err := c.ListLostWrites(ctx, &epochvolv1.ListLostWritesRequest{
				Name: name, NewEpoch: newEpoch, AfterSequence: afterSequence, IncludeData: includeData,
			})
			if err != nil {
				yield(nil, fmt.Errorf("list lost writes: volume=%s newEpoch=%d afterSequence=%d: %w", name, newEpoch, afterSequence, err))
				return
			}
			for _, lostWrite := range page.GetLostWrites() {
				if !yield(lostWrite, nil) {
					return
				}
			}
			nextSequence := page.GetNextAfterSequence()
			if nextSequence == 0 {
				return
			}
			if nextSequence <= afterSequence {
				yield(nil, fmt.Errorf("list lost writes: volume=%s: next_after_sequence=%d does not exceed after_sequence=%d", name, nextSequence, afterSequence))
				return
			}
			afterSequence = nextSequence
		}
	}
}
