package coordinator

import (
	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// GetVolumeCounters implements AdminService. Another tenant's volume is not found.
func (c *Coordinator) GetVolumeCounters(
	task *eventloop.Task, request *epochvolv1.GetVolumeCountersRequest,
) (*epochvolv1.VolumeCounters, error) {
	volumes, err := c.selectVolumes([]string{request.Name}, c.getCallerTenant(request))
	if err != nil {
		return nil, err
	}
	if !c.hasFormatVersion(4) {
		return nil, createError(connect.CodeFailedPrecondition,
			"volumes have no counters until every controller and node is upgraded")
	}
	record := volumes[0].group.record
	owner := c.findStore(record.Owner)
	if !owner.isReachable(c.getTime()) {
		return nil, createError(connect.CodeUnavailable,
			"owner node %s of volume %s is unreachable", record.Owner.Node, request.Name)
	}
	query := &wire.VolumeCountersRequest{GroupId: record.Id, VolumeId: volumes[0].volume.Id, Tenant: record.Tenant}
	response, err := c.callNode(task, owner,
		&wire.NodeRequest{Kind: &wire.NodeRequest_VolumeCounters{VolumeCounters: query}}, pollTimeout)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return response.VolumeCounters, nil
}
