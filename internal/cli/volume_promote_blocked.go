package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// maxConcurrentPromotionCount bounds the calls of one `volume promote --blocked`.
const maxConcurrentPromotionCount = 64

// blockedGroup is one promotion of `volume promote --blocked`.
type blockedGroup struct {
	volumes []*epochvolv1.Volume
	// response and err are the result of the latest call: the preview, and then the promotion.
	response *epochvolv1.PromoteVolumeResponse
	err      error
}

func (g *blockedGroup) listNames() (names []string) {
	for _, volume := range g.volumes {
		names = append(names, volume.GetName())
	}
	return names
}

// listBlockedGroups also returns the volumes that have no owner although no recovery is blocked yet.
func listBlockedGroups(
	ctx context.Context, admin *client.Client,
) (groups []*blockedGroup, pendingNames []string, err error) {
	response, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
	if err != nil {
		return nil, nil, fmt.Errorf("list volumes: %w", err)
	}
	groupsByName := map[string]*blockedGroup{}
	for _, volume := range response.GetVolumes() {
		switch volume.GetRecoveryState() {
		case "":
			return nil, nil, errors.New("the active controller runs an earlier release, which does not report whether " +
				"a recovery is blocked: upgrade it, or promote each volume by its name")
		case "pending":
			pendingNames = append(pendingNames, volume.GetName())
		}
		if volume.GetRecoveryState() != "blocked" {
			continue
		}
		group := groupsByName[volume.GetGroup()]
		if group == nil || volume.GetGroup() == "" {
			group = &blockedGroup{}
			groupsByName[volume.GetGroup()] = group
			groups = append(groups, group)
		}
		group.volumes = append(group.volumes, volume)
	}
	return groups, pendingNames, nil
}

// callPromotions previews or promotes each group, never with force, and returns those that succeeded.
// It prints the error of each other group. A promotion accepts only the outcome of its preview.
func (a *application) callPromotions(
	ctx context.Context, admin *client.Client, groups []*blockedGroup, isPreview bool,
) (succeeded []*blockedGroup, failedNames []string) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentPromotionCount)
	for _, g := range groups {
		calls.Go(func() error {
			volume := g.volumes[0]
			g.response, g.err = admin.PromoteVolume(ctx, &epochvolv1.PromoteVolumeRequest{
				Name: volume.GetName(), VolumeId: volume.GetId(), Epoch: volume.GetEpoch(),
				IsPreview: isPreview, AcceptedOutcome: g.response.GetOutcome(),
			})
			return nil
		})
	}
	_ = calls.Wait() // Each group has its own error.
	for _, g := range groups {
		if g.err == nil {
			succeeded = append(succeeded, g)
			continue
		}
		a.printNotice("%s cannot be promoted: %v", g.volumes[0].GetName(), g.err)
		failedNames = append(failedNames, g.listNames()...)
	}
	return succeeded, failedNames
}

// omitRecoveredGroups returns those of groups that are still blocked.
func (a *application) omitRecoveredGroups(
	ctx context.Context, admin *client.Client, groups []*blockedGroup,
) (remaining []*blockedGroup, err error) {
	current, _, err := listBlockedGroups(ctx, admin)
	if err != nil {
		return nil, err
	}
	isBlocked := map[string]bool{}
	for _, g := range current {
		for _, volume := range g.volumes {
			isBlocked[volume.GetId()] = true
		}
	}
	for _, g := range groups {
		if slices.ContainsFunc(g.volumes, func(volume *epochvolv1.Volume) bool { return isBlocked[volume.GetId()] }) {
			remaining = append(remaining, g)
		} else {
			a.printNotice("%s is no longer blocked", g.volumes[0].GetName())
		}
	}
	return remaining, nil
}

func (a *application) confirmPromotions(ctx context.Context, groups []*blockedGroup, isPreconfirmed bool) error {
	volumeCount := 0
	for _, g := range groups {
		volumeCount += len(g.volumes)
		preview := g.response.GetFailover()
		a.printNotice("%s would move from %s to %s. Lost: %s", summarizeNames(g.listNames(), len(g.volumes)),
			formatPlacement(preview.GetOldNode(), preview.GetOldRegion()),
			formatPlacement(preview.GetNewNode(), preview.GetNewRegion()), describeLoss(preview))
		if reason := g.response.GetUnavailableReason(); reason != "" {
			a.printNotice("  It would not be served yet: %s", reason)
		}
	}
	return a.requestConfirmation(ctx, isPreconfirmed, "Promote "+formatQuantity(volumeCount, "volume")+"?")
}

// promoteBlockedVolumes fails unless it could promote every volume that has no owner. It promotes the others even then.
func (a *application) promoteBlockedVolumes(
	ctx context.Context, admin *client.Client, wait *waitFlags, isPreconfirmed, isJSON bool,
) error {
	groups, pendingNames, err := listBlockedGroups(ctx, admin)
	if err != nil {
		return err
	}
	groups, refusedNames := a.callPromotions(ctx, admin, groups, true)
	if len(groups) > 0 {
		if err := a.confirmPromotions(ctx, groups, isPreconfirmed); err != nil {
			return err
		}
		if groups, err = a.omitRecoveredGroups(ctx, admin, groups); err != nil {
			return err
		}
	}
	groups, failedNames := a.callPromotions(ctx, admin, groups, false)
	var promotionErr, waitErr error
	if names := slices.Concat(refusedNames, failedNames); len(names) > 0 {
		promotionErr = fmt.Errorf("%s could not be promoted: %s",
			formatQuantity(len(names), "volume"), summarizeNames(names, len(names)))
	}
	if len(pendingNames) > 0 {
		promotionErr = errors.Join(promotionErr, fmt.Errorf("%s without an owner did not count as blocked, since the owner "+
			"may return or be replaced without loss: %s. Repeat the command after node_timeout",
			formatQuantity(len(pendingNames), "volume"), summarizeNames(pendingNames, len(pendingNames))))
	}
	var names []string
	var reports []*epochvolv1.Failover
	for _, g := range groups {
		names, reports = append(names, g.listNames()...), append(reports, g.response.GetFailover())
	}
	if !wait.isDisabled && len(names) > 0 {
		_, waitErr = a.waitForVolumes(ctx, wait.timeout, "wait until served", names, admin.WaitUntilServing)
	}
	if isJSON {
		return cmp.Or(a.printJSON(convertMessages(reports)), errors.Join(promotionErr, waitErr))
	}
	a.printLine("Promoted %s", formatQuantity(len(names), "volume"))
	return errors.Join(promotionErr, waitErr)
}
