package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func validateMode(mode string) error {
	if mode != "async" && mode != "sync" {
		return fmt.Errorf("invalid --mode %q: expected async or sync", mode)
	}
	return nil
}

func newVolumeUpdateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "update NAME", Short: "Change a volume's mode, regions, tenant, copies or limits",
		Long: "Changes a volume while it is in use, and returns once the change holds.\n" +
			"The volumes of a consistency group share their tenant, regions and numbers of copies.\n" +
			"To change all volumes of a group, name the group or pass --whole-group.",
		Example: "  epochvol volume update db --mode sync --max-iops 5000\n" +
			"  epochvol volume update db --home west",
		Args: requireTargetAndNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	request, flags := &epochvolv1.UpdateVolumeRequest{}, command.Flags()
	flags.StringVar(&request.Mode, "mode", "", "async, or sync for flushes that survive the loss of a region")
	app.addRegionFlag(command, &request.HomeRegion, "home", "new home region, to which the volume moves without loss")
	app.addRegionFlag(command, &request.StandbyRegion, "standby", "new standby region, to which the volume is copied")
	tenant := flags.String("tenant", "", `new tenant, or "" for none; the old tenant's connections are closed`)
	addLocalCopiesFlag(command, &request.LocalCopies)
	flags.Lookup("local-copies").Usage = "keep `N` full copies in the owner's region: 1, or 2 with the mirror's"
	addRemoteCopiesFlag(command, &request.RemoteCopies)
	flags.BoolVar(&request.IsWholeGroup, "whole-group", false, "change every volume of the volume's consistency group")
	limits, wait := addLimitFlags(command, true), addWaitFlags(command)
	command.MarkFlagsOneRequired("mode", "home", "standby", "tenant", "local-copies", "remote-copies",
		"max-iops", "max-bandwidth")

	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		if err := validateMode(request.Mode); err != nil && flags.Changed("mode") {
			return err
		}
		if flags.Changed("tenant") {
			request.Tenant = tenant
		}
		request.Name = arguments[0]
		request.MaxIops, request.ResetMaxIops = limits.iops.value, limits.iops.isDefault
		request.MaxBandwidthBytes, request.ResetMaxBandwidth = limits.bandwidth.value, limits.bandwidth.isDefault
		response, err := admin.UpdateVolume(ctx, request)
		if err != nil {
			return fmt.Errorf("update volume %s: %w", request.Name, err)
		}
		app.printWarnings(response.GetWarnings())
		if wait.isDisabled {
			return nil
		}
		return app.waitForUpdate(ctx, admin, wait, request, response.GetVolumes())
	})
	return command
}

// waitForUpdate waits for the parts of an update that copy data, and prints the result.
func (a *application) waitForUpdate(ctx context.Context, admin *client.Client, wait *waitFlags,
	request *epochvolv1.UpdateVolumeRequest, volumes []*epochvolv1.Volume,
) (err error) {
	var names []string
	for _, volume := range volumes {
		names = append(names, volume.GetName())
	}
	if request.HomeRegion != "" {
		isHome := func(region string) bool { return region == request.HomeRegion }
		if volumes, err = a.waitForMoves(ctx, admin, wait, names, volumes, isHome); err != nil {
			return err
		}
	}
	if request.StandbyRegion != "" {
		volumes, err = a.waitForVolumes(ctx, wait.timeout, "wait for the standby", names, admin.WaitUntilStandbyMoved)
		if err != nil {
			return err
		}
	}
	if request.LocalCopies != 0 {
		volumes, err = a.waitForVolumes(ctx, wait.timeout, "wait for the mirror", names, admin.WaitUntilMirrored)
		if err != nil {
			return err
		}
	}
	if request.RemoteCopies > 1 {
		volumes, err = a.waitForVolumes(ctx, wait.timeout, "wait for the witness", names, admin.WaitUntilWitnessComplete)
		if err != nil {
			return err
		}
	}
	if len(volumes) == 0 {
		return fmt.Errorf("volume %s was deleted during the update", request.Name)
	}
	for _, volume := range volumes {
		if request.LocalCopies > 1 && !volume.GetIsMirrorComplete() {
			a.printWarnings([]string{volume.GetName() + " gets its second copy once it has a mirror"})
		}
		if request.StandbyRegion != "" && request.StandbyRegion != volume.GetChosenStandbyRegion() {
			return fmt.Errorf("another update has changed the standby region of volume %s to %s",
				volume.GetName(), volume.GetChosenStandbyRegion())
		}
		startsCopy := request.RemoteCopies > 1 || request.Mode == "sync" && volume.GetRemoteCopies() > 1
		if startsCopy && !volume.GetIsWitnessComplete() {
			a.printWarnings([]string{volume.GetName() + " is degraded until its witness has the second remote copy"})
		}
		a.printLine("Updated %s, in %s at %s", volume.GetName(), volume.GetRegion(), volume.GetUri())
	}
	if request.HomeRegion != "" || request.StandbyRegion != "" {
		a.printNotice("%s", describeStandbyRegion(volumes[0]))
	}
	return nil
}

func describeStandbyRegion(volume *epochvolv1.Volume) string {
	description := "The standby is in " + cmp.Or(volume.GetStandbyRegion(), "no region")
	switch chosen := volume.GetChosenStandbyRegion(); chosen {
	case "", volume.GetStandbyRegion():
		return description
	case volume.GetRegion():
		return fmt.Sprintf("%s, and will be in %s after the volume's failback", description, chosen)
	default:
		return fmt.Sprintf("%s, and returns to %s in the background", description, chosen)
	}
}
