package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func addAttachFlags(command *cobra.Command) *client.AttachOptions {
	options, flags := &client.AttachOptions{}, command.Flags()
	flags.BoolVar(&options.IsTakeover, "takeover", false, "fence the volume's present attachments")
	flags.BoolVar(&options.IsShared, "shared", false, "let other clients write to the volume too")
	flags.StringVar(&options.Host, "host", "", "attach under this `name` instead of the host name")
	return options
}

// listAttachmentFields returns the lines of `volume show` for the volume's attachments.
func listAttachmentFields(volume *epochvolv1.Volume) (fields [][2]string) {
	for single := range slices.Chunk(volume.GetAttachments(), 1) {
		since := single[0].GetAttachTime().AsTime().Format(time.RFC3339)
		description := epochvolv1.DescribeAttachments(single)
		if region := single[0].GetRegion(); region != "" {
			description += " in " + region
		}
		fields = append(fields, [2]string{"Attachment", description + " since " + since})
	}
	return fields
}

func newVolumeReleaseCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "release NAME --host HOST", Short: "Remove a dead host's attachments of a volume",
		Long: "Removes the attachments that a host has left behind, so that another can attach the volume.\n" +
			"A process that still uses one of them is fenced before the command returns.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	host := command.Flags().String("host", "", "the `host` as volume show prints it (required)")
	_ = command.MarkFlagRequired("host") // This fails only for an unknown flag.
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		if err := app.releaseVolume(ctx, admin, names[0], *host); err != nil {
			return fmt.Errorf("release volume %s: %w", names[0], err)
		}
		return nil
	})
	return command
}

func (a *application) releaseVolume(ctx context.Context, admin *client.Client, name, host string) error {
	hadAttachment, err := admin.ReleaseHost(ctx, name, host)
	if err != nil {
		return err
	}
	if !hadAttachment {
		a.printLine("%s has no attachment", name)
	} else {
		a.printLine("Released %s from host %s", name, host)
	}
	return nil
}
