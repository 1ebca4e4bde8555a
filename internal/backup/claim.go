package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	claimRenewalInterval = 2 * time.Second
	claimPollInterval    = 250 * time.Millisecond
	releaseTimeout       = 2 * time.Second
)

var errClaimLost = errors.New("another backup of the group to this URL has taken over, " +
	"because this one could not reach the controllers or was paused")

// claim lets the backups of one group to one URL run one after the other, and protects their snapshots
// from eviction. No stored backup depends on it.
type claim struct {
	cluster *client.Client
	request *epochvolv1.ClaimBackupRequest
}

// acquireClaim waits for as long as another backup runs. It calls reportWait once if it has to.
func acquireClaim(
	ctx context.Context, cluster *client.Client, name, destination string, reportWait func(),
) (*claim, *epochvolv1.ClaimBackupResponse, error) {
	request := &epochvolv1.ClaimBackupRequest{Target: name, Destination: destination, ClaimId: client.GenerateID()}
	for {
		group, err := cluster.ClaimBackup(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		isFirstCall := request.GroupId == 0
		request.GroupId = group.GroupId
		if group.IsGranted {
			return &claim{cluster: cluster, request: request}, group, nil
		}
		if isFirstCall {
			reportWait()
		}
		if !clock.SleepFor(ctx, claimPollInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

// renewClaim returns the group's present state.
func (c *claim) renewClaim(ctx context.Context) (*epochvolv1.ClaimBackupResponse, error) {
	group, err := c.cluster.ClaimBackup(ctx, c.request)
	if err == nil && !group.IsGranted {
		return nil, errClaimLost
	}
	return group, err
}

// holdClaim renews the claim until the returned function releases it. The returned context ends if
// another backup gets the claim.
func (c *claim) holdClaim(parent context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for clock.SleepFor(ctx, claimRenewalInterval) {
			if _, err := c.renewClaim(ctx); errors.Is(err, errClaimLost) {
				cancel(err)
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		<-stopped
		releaseContext, cancelRelease := context.WithTimeout(context.WithoutCancel(parent), releaseTimeout)
		defer cancelRelease()
		request := proto.CloneOf(c.request)
		request.IsRelease = true
		_, _ = c.cluster.ClaimBackup(releaseContext, request) // Otherwise the claim expires.
	}
}

// groupSnapshot has one entry for each volume of a snapshot, and at least one.
type groupSnapshot []*epochvolv1.Snapshot

func (s groupSnapshot) getBackupID() string {
	return formatBackupID(s[0].GetCreateTime().AsTime(), s[0].GetId())
}

// findVolume returns nil if s is nil or lacks the volume.
func (s groupSnapshot) findVolume(name string) *epochvolv1.Snapshot {
	if index := slices.IndexFunc(s, func(entry *epochvolv1.Snapshot) bool { return entry.Volume == name }); index >= 0 {
		return s[index]
	}
	return nil
}

// listGroupSnapshots returns the backup snapshots for all destinations, oldest first.
func listGroupSnapshots(group *epochvolv1.ClaimBackupResponse) (snapshots []groupSnapshot) {
	for _, entry := range group.Snapshots {
		if last := len(snapshots) - 1; last >= 0 && snapshots[last][0].Id == entry.Id {
			snapshots[last] = append(snapshots[last], entry)
		} else {
			snapshots = append(snapshots, groupSnapshot{entry})
		}
	}
	return snapshots
}

// findGroupSnapshot returns no entry if the group has no snapshot with id.
func findGroupSnapshot(group *epochvolv1.ClaimBackupResponse, id uint64) groupSnapshot {
	return slices.DeleteFunc(slices.Clone(group.Snapshots), func(entry *epochvolv1.Snapshot) bool {
		return entry.Id != id
	})
}
