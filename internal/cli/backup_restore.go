package cli

import (
	"context"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/backup"
)

func newBackupRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "restore ID --from URL --region REGION", Short: "Create a backup's volumes, and print their NBD URIs",
		Long: "Restores the sizes, modes, limits, group and tenant. No existing volume is overwritten.",
		Args: requireArguments(1),
	}
	var options backup.RestoreOptions
	flags, isJSON := addBackupTargetFlags(command, "from"), addJSONFlag(command)
	app.addRegionFlag(command, &options.Region, "region", "home region of the volumes")
	app.addRegionFlag(command, &options.StandbyRegion, "standby", "standby region (default: either other region)")
	_ = command.MarkFlagRequired("region") // This fails only for an unknown flag.
	command.Flags().Var(nameFlag{"name", &options.Name}, "as",
		"name of the volume; for a group, its name and the prefix NAME- of its volumes")
	tenant := command.Flags().String("tenant", "", "tenant of the volumes, or \"\" for none (default: the backup's)")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		cluster, err := app.loadConfig()
		if err != nil {
			return err
		}
		options.ClusterID = cluster.ClusterID
		if command.Flags().Changed("tenant") {
			options.Tenant = tenant
		}
		var volumes []*epochvolv1.Volume
		err = app.runOnBackupTarget(flags, "restore backup", func(target *backup.Target) (err error) {
			volumes, err = target.RestoreBackup(ctx, admin, arguments[0], options)
			return err
		})
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(convertMessages(volumes))
		}
		for _, volume := range volumes {
			app.printLine("%s", escapeText(volume.GetUri()))
		}
		return nil
	})
	return command
}

func newBackupExportCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "export ID --from URL --output IMAGE", Short: "Write one volume of a backup to a raw image file",
		Args: requireArguments(1),
	}
	flags := addBackupTargetFlags(command, "from")
	volumeName := command.Flags().String("volume", "", "`name` of the volume, if the backup has several")
	path := command.Flags().StringP("output", "o", "", "`file` to create")
	_ = command.MarkFlagRequired("output") // This fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var volume *backup.Volume
		err := app.runOnBackupTarget(flags, "export backup", func(target *backup.Target) (err error) {
			volume, err = target.ExportVolume(command.Context(), arguments[0], *volumeName, *path)
			return err
		})
		if err == nil {
			app.printLine("Wrote volume %s (%s) to %s", volume.Name, formatByteCount(volume.SizeBytes), *path)
		}
		return err
	}
	return command
}
