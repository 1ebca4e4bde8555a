package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func init() { registerCommand(newRegionCommand) }

func newRegionCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "region", Short: "List regions, and move all of a region's volumes"}
	command.AddCommand(newRegionListCommand(app), newRegionFailbackCommand(app), newRegionEvacuateCommand(app))
	return command
}

func newRegionListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List regions and their states", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.withAdminClient(func(ctx context.Context, admin *client.Client, _ []string) error {
		status, err := admin.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("list regions: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(status.GetRegions()))
		}
		return app.printRegions(status.GetRegions())
	})
	return command
}

func (a *application) printRegions(regions []*epochvolv1.Region) error {
	return a.printTable([]string{"REGION", "STATE", "VOLUMES", "AWAY", "PENDING REPLICAS"}, formatRows(regions, func(region *epochvolv1.Region) []string {
		return []string{
			region.GetName(), region.GetState(), formatInteger(region.GetOwnedVolumeCount()),
			formatInteger(region.GetAwayVolumeCount()), formatInteger(region.GetPendingReplicaCount()),
		}
	}))
}

func newRegionFailbackCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "failback REGION", Short: "Return every volume whose home is REGION, without loss",
		Args: requireNames("region", 1, 1), ValidArgsFunction: app.completeRegionNames,
	}
	wait := addWaitFlags(command)
	command.RunE = app.withAdminClient(func(ctx context.Context, admin *client.Client, arguments []string) error {
		return app.moveRegionVolumes(ctx, admin, wait, &epochvolv1.MoveVolumesRequest{FailbackRegion: arguments[0]},
			"to "+arguments[0], func(region string) bool { return region == arguments[0] })
	})
	return command
}

func newRegionEvacuateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "evacuate REGION", Short: "Move every volume that REGION owns to its standby, without loss",
		Args: requireNames("region", 1, 1), ValidArgsFunction: app.completeRegionNames,
	}
	wait := addWaitFlags(command)
	command.RunE = app.withAdminClient(func(ctx context.Context, admin *client.Client, arguments []string) error {
		return app.moveRegionVolumes(ctx, admin, wait, &epochvolv1.MoveVolumesRequest{EvacuateRegion: arguments[0]},
			"out of "+arguments[0], func(region string) bool { return region != arguments[0] })
	})
	return command
}

func (a *application) moveRegionVolumes(ctx context.Context, admin *client.Client, wait *waitFlags,
	request *epochvolv1.MoveVolumesRequest, direction string, isExpectedRegion func(string) bool,
) error {
	response, err := admin.MoveVolumes(ctx, request)
	if err != nil {
		return fmt.Errorf("move volumes %s: %w", direction, err)
	}
	if wait.isDisabled {
		a.printLine("Moving %s %s", formatQuantity(len(response.GetNames()), "volume"), direction)
		return nil
	}
	volumes, err := a.waitForMoves(ctx, admin, wait, response.GetNames(), isExpectedRegion)
	if err != nil {
		return err
	}
	a.printLine("Moved %s %s", formatQuantity(len(volumes), "volume"), direction)
	return nil
}
