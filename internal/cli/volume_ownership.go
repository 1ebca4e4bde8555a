package cli

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newVolumeSwitchoverCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "switchover NAME", Short: "Move a volume to another region without loss",
		Long: "Moves a volume, with its whole consistency group, to its standby's region, and returns once it is served there.\n" +
			"The export name is unchanged, and clients of `epochvol attach` follow the new owner.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	var targetRegion string
	app.addRegionFlag(command, &targetRegion, "to", "destination region (default: the standby's)")
	wait, isPreconfirmed := addWaitFlags(command), addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		volume, err := admin.GetVolume(ctx, names[0])
		if err != nil {
			return fmt.Errorf("get volume %s: %w", names[0], err)
		}
		// An explicit destination makes a late duplicate of the request harmless: it cannot move the volume back.
		if targetRegion == "" {
			targetRegion = volume.GetStandbyRegion()
		}
		if err := app.confirmSwitchover(ctx, admin, *isPreconfirmed, volume, targetRegion); err != nil {
			return err
		}
		if _, err := admin.MoveVolumes(ctx, &epochvolv1.MoveVolumesRequest{Names: names, TargetRegion: targetRegion}); err != nil {
			return fmt.Errorf("switch over volume %s: %w", names[0], err)
		}
		if wait.isDisabled {
			return nil
		}
		volumes, err := app.waitForMoves(ctx, admin, wait, names, []*epochvolv1.Volume{volume}, func(region string) bool { return region == targetRegion })
		if err != nil {
			return err
		}
		if len(volumes) == 0 {
			return fmt.Errorf("volume %s was deleted during the switchover", names[0])
		}
		app.printLine("%s is served in %s at %s", names[0], volumes[0].GetRegion(), volumes[0].GetUri())
		return nil
	})
	return command
}

// waitForMoves waits until no named volume is moving, and fails if one has ended in an unexpected region,
// or in a later generation than it has in initialVolumes.
func (a *application) waitForMoves(ctx context.Context, admin *client.Client, wait *waitFlags,
	names []string, initialVolumes []*epochvolv1.Volume, isExpectedRegion func(string) bool,
) ([]*epochvolv1.Volume, error) {
	volumes, err := a.waitForVolumes(ctx, wait.timeout, "wait until moved", names, admin.WaitUntilMoved)
	if err != nil {
		return nil, err
	}
	initialGenerations := map[string]uint64{}
	for _, volume := range initialVolumes {
		initialGenerations[volume.GetId()] = volume.GetGeneration()
	}
	var failures []string
	for _, volume := range volumes {
		if generation, isKnown := initialGenerations[volume.GetId()]; isKnown && volume.GetGeneration() > generation {
			failures = append(failures, volume.GetName()+" failed over to "+volume.GetRegion()+" and may have lost writes")
		} else if !isExpectedRegion(volume.GetRegion()) {
			failures = append(failures, volume.GetName()+" is in "+volume.GetRegion())
		}
	}
	if len(failures) > 0 {
		return nil, fmt.Errorf("the move of %s was superseded or abandoned: %s",
			formatQuantity(len(failures), "volume"), summarizeNames(failures, len(failures)))
	}
	return volumes, nil
}

const maxPromotionRetryCount = 3

func hasOwnerRestarted(previous, current *epochvolv1.Volume) bool {
	isSameOwner := current.GetId() == previous.GetId() && current.GetNode() == previous.GetNode()
	return isSameOwner && current.GetEpoch() > previous.GetEpoch()
}

func newVolumePromoteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "promote NAME | --blocked", Short: "Fail a volume over to its standby now",
		Long: "Fences the owner and fails a volume, with its whole consistency group, over to its standby.\n" +
			"If the owner is unreachable, the writes in the loss window are lost and reported.\n" +
			"To move a healthy volume, use `epochvol volume switchover`.",
		ValidArgsFunction: app.completeVolumeNames,
	}
	isForced := command.Flags().Bool("force", false, "proceed although a follower is unreachable or confirmed writes are missing; shows the loss and asks first")
	isPreconfirmed, isJSON, wait := addYesFlag(command), addJSONFlag(command), addWaitFlags(command)
	selectsBlocked := command.Flags().Bool("blocked", false,
		"promote every volume whose recovery is blocked, except those that need --force; shows the loss and asks first")
	command.Args = func(command *cobra.Command, names []string) error {
		switch {
		case !*selectsBlocked:
			return requireNames("volume", 1, 1)(command, names)
		case *isForced:
			return errors.New("--blocked excludes --force: force the promotion of each volume by its name")
		case len(names) > 0:
			return errors.New("expected either NAME or --blocked, not both")
		}
		return nil
	}
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		if *selectsBlocked {
			return app.promoteBlockedVolumes(ctx, admin, wait, *isPreconfirmed, *isJSON)
		}
		name := names[0]
		volume, err := admin.GetVolume(ctx, name)
		if err != nil {
			return fmt.Errorf("get volume %s: %w", name, err)
		}
		// The confirmation applies only to the volume, the epoch and the outcome of the preview.
		var previewedOutcome *epochvolv1.PromotionOutcome
		promoteEpoch := func(isPreview bool) (*epochvolv1.PromoteVolumeResponse, error) {
			response, err := admin.PromoteVolume(ctx, &epochvolv1.PromoteVolumeRequest{
				Name: name, VolumeId: volume.GetId(), Epoch: volume.GetEpoch(),
				Force: *isForced, IsPreview: isPreview, AcceptedOutcome: previewedOutcome,
			})
			if err != nil {
				return nil, fmt.Errorf("promote volume %s: %w", name, err)
			}
			if response.GetFailover() == nil {
				return nil, fmt.Errorf("promote volume %s: epoch %d has ended without a failover; see `epochvol volume show %s`", name, volume.GetEpoch(), name)
			}
			previewedOutcome = response.GetOutcome()
			return response, nil
		}
		if *isForced {
			preview, err := promoteEpoch(true)
			if err != nil {
				return err
			}
			app.printPromotionPreview(volume, preview)
			if err := app.requestConfirmation(ctx, *isPreconfirmed, "Force the promotion of "+name+"?"); err != nil {
				return err
			}
		}
		response, err := promoteEpoch(false)
		// A restart of the owner ends the epoch too, and the promotion is then still to be done.
		for range maxPromotionRetryCount {
			if *isForced || connect.CodeOf(err) != connect.CodeFailedPrecondition {
				break
			}
			current, getErr := admin.GetVolume(ctx, name)
			if getErr != nil || !hasOwnerRestarted(volume, current) {
				break
			}
			volume = current
			response, err = promoteEpoch(false)
		}
		if err != nil {
			return err
		}
		if report := response.GetFailover(); *isJSON {
			err = app.printJSON(convertMessage(report))
		} else {
			err = app.printFailover(report)
		}
		if err != nil || wait.isDisabled {
			return err
		}
		volumes, err := app.waitForVolumes(ctx, wait.timeout, "wait until served", names, admin.WaitUntilServing)
		if err == nil && !*isJSON {
			app.printLine("\n%s is served in %s at %s", name, volumes[0].GetRegion(), volumes[0].GetUri())
		}
		return err
	})
	return command
}

func (a *application) printPromotionPreview(volume *epochvolv1.Volume, response *epochvolv1.PromoteVolumeResponse) {
	preview := response.GetFailover()
	a.printNotice("A forced promotion would move %s from %s to %s.", volume.GetName(),
		formatPlacement(preview.GetOldNode(), preview.GetOldRegion()), formatPlacement(preview.GetNewNode(), preview.GetNewRegion()))
	if volume.GetGroup() != "" {
		a.printNotice("It applies to every volume of group %s.", volume.GetGroup())
	}
	a.printNotice("Last surviving sequence: %d %s", preview.GetLastSurvivingSequence(), formatTimestamp(preview.GetLastSurvivingWriteTime()))
	a.printNotice("Lost: %s", describeLoss(preview))
	for _, guarantee := range preview.GetVoidGuarantees() {
		a.printNotice("Void guarantee: %s", escapeText(guarantee))
	}
	if reason := response.GetUnavailableReason(); reason != "" {
		a.printNotice("The volume would not be served yet: %s", escapeText(reason))
	}
}
