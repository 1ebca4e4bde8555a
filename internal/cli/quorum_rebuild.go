package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newQuorumRebuildCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "rebuild", Short: "Refill a newly bootstrapped quorum from the nodes' stores",
		Long: "After the loss of a majority of the controllers' directories: stop every controller, move the remaining\n" +
			"directories away, start every controller with --bootstrap, and run this command. It needs every node of at\n" +
			"least two regions. Each volume then pauses briefly, and continues in a higher epoch under the same name.",
		Args: requireArguments(0),
	}
	isForced := command.Flags().Bool("force", false, "continue although the nodes that answer may not know every volume and epoch")
	isPreconfirmed := addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		question := "A volume that only absent nodes know is not restored. An epoch that only they know is lost, with its data. Continue?"
		if err := app.requestConfirmation(ctx, *isPreconfirmed || !*isForced, question); err != nil {
			return err
		}
		response, err := admin.RebuildQuorum(ctx, &epochvolv1.RebuildQuorumRequest{Force: *isForced})
		if err != nil {
			return fmt.Errorf("rebuild the quorum: %w", err)
		}
		for _, warning := range response.GetWarnings() {
			app.printNotice("warning: %s", escapeText(warning))
		}
		app.printLine("Rebuilt the quorum with %s; `epochvol status` shows their recovery", formatQuantity(uint64(response.GetVolumeCount()), "volume"))
		return nil
	})
	return command
}
