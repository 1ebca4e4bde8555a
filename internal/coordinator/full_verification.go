package coordinator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// fullVerificationRetryDelay lets an owner's other groups go before one whose verification has failed.
const fullVerificationRetryDelay = 10 * time.Second

// planFullVerification compares all blocks of a group of which only the changes were compared. Each
// owner compares one group at a time. The comparison stays due when the standby changes, because a
// failback makes the partly compared replica the owner.
func (c *Coordinator) planFullVerification(g *group, now time.Duration) {
	partial := g.record.VerifiedStandby
	if !partial.GetIsPartial() || g.verifiedStandby != nil || g.isBusy || now < g.fullVerificationTime {
		return
	}
	owner, standby := c.nodes[g.record.Owner.Node], g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if standby == nil || !c.canVerifyStandby(g, now) || owner.isVerifyingInBackground {
		return
	}
	// If the partly compared replica may have become the owner, a mismatch is only reported.
	request := &wire.VerifyRequest{
		GroupIds: []uint64{g.record.Id}, IsBackground: true, ResetsOnMismatch: standby.Number == partial.FollowerNumber,
	}
	verification := c.describeVerification(standby)
	owner.isVerifyingInBackground = true
	c.SpawnTask(func(task *eventloop.Task) {
		response, err := c.callVerify(task, owner, request)
		owner.isVerifyingInBackground = false
		g.fullVerificationTime = c.getTime() + fullVerificationRetryDelay
		isSuperseded := g.verifiedStandby != nil || !proto.Equal(g.record.GetVerifiedStandby(), partial)
		if getResultError(response, err, 0) != nil || isSuperseded {
			return
		}
		if result := response.Results[0]; result.OwnerDigest == result.StandbyDigest || !request.ResetsOnMismatch {
			g.verifiedStandby = verification
		}
	})
}
