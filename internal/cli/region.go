package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// activationTimeout covers the start and a short resynchronization of a region that has just returned.
	activationTimeout      = 10 * time.Second
	activationPollInterval = 200 * time.Millisecond
)

func newRegionCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "region", Short: "List regions, and move all of a region's volumes"}
	command.AddCommand(newRegionListCommand(app), newRegionFailbackCommand(app), newRegionEvacuateCommand(app))
	return command
}

func newRegionListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List regions and their states", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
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
		Long: "Returns every volume whose home is REGION, without loss. A region gets no volume until it is active.\n" +
			"Without --no-wait, the command allows " + activationTimeout.String() + " for that, as after a restart of the region.",
		Args: requireNames("region", 1, 1), ValidArgsFunction: app.completeRegionNames,
	}
	wait, isPreconfirmed := addWaitFlags(command), addYesFlag(command)
	var tenant string
	command.Flags().Var(nameFlag{"tenant", &tenant}, "tenant", "return only this tenant's volumes")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		if !wait.isDisabled {
			if err := waitForActivation(ctx, admin, arguments[0]); err != nil {
				return err
			}
		}
		request := &epochvolv1.MoveVolumesRequest{FailbackRegion: arguments[0]}
		if tenant != "" {
			request = &epochvolv1.MoveVolumesRequest{TenantFailback: &epochvolv1.TenantFailback{Region: arguments[0], Tenant: tenant}}
		}
		return app.moveRegionVolumes(ctx, admin, wait, *isPreconfirmed, request,
			"to "+arguments[0], func(region string) bool { return region == arguments[0] })
	})
	return command
}

// waitForActivation waits up to activationTimeout while the region is failed or resyncing.
// The cluster itself refuses a move to a region that is unknown or still not active.
func waitForActivation(ctx context.Context, admin *client.Client, name string) error {
	for deadline := time.Now().Add(activationTimeout); ; {
		status, err := admin.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("get the state of region %s: %w", name, err)
		}
		isInactive := slices.ContainsFunc(status.GetRegions(), func(region *epochvolv1.Region) bool {
			return region.GetName() == name && region.GetState() != "active"
		})
		if !isInactive || time.Now().After(deadline) || !clock.SleepFor(ctx, activationPollInterval) {
			return context.Cause(ctx)
		}
	}
}

func newRegionEvacuateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "evacuate REGION", Short: "Move every volume that REGION owns to its standby, without loss",
		Args: requireNames("region", 1, 1), ValidArgsFunction: app.completeRegionNames,
	}
	wait, isPreconfirmed := addWaitFlags(command), addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		return app.moveRegionVolumes(ctx, admin, wait, *isPreconfirmed,
			&epochvolv1.MoveVolumesRequest{EvacuateRegion: arguments[0]},
			"out of "+arguments[0], func(region string) bool { return region != arguments[0] })
	})
	return command
}

func (a *application) moveRegionVolumes(ctx context.Context, admin *client.Client, wait *waitFlags, isPreconfirmed bool,
	request *epochvolv1.MoveVolumesRequest, direction string, isExpectedRegion func(string) bool,
) error {
	listing, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
	if err != nil {
		return fmt.Errorf("list volumes: %w", err)
	}
	separations := listSeparations(listing.GetVolumes(), func(volume *epochvolv1.Volume) bool {
		return isLeavingRegion(volume, request)
	})
	if err := a.confirmSeparations(ctx, isPreconfirmed, separations); err != nil {
		return err
	}
	response, err := admin.MoveVolumes(ctx, request)
	if err != nil {
		return fmt.Errorf("move volumes %s: %w", direction, err)
	}
	if wait.isDisabled {
		a.printLine("Moving %s %s", formatQuantity(len(response.GetNames()), "volume"), direction)
		return nil
	}
	volumes, err := a.waitForMoves(ctx, admin, wait, response.GetNames(), listing.GetVolumes(), isExpectedRegion)
	if err != nil {
		return err
	}
	a.printLine("Moved %s %s", formatQuantity(len(volumes), "volume"), direction)
	return nil
}
