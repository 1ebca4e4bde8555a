package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/demo"
)

func newDemoCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Lose a region and recover it, on a temporary cluster on this machine",
		Long: "Starts three regions in a temporary directory, kills one under load, shows the recovery time and the\n" +
			"lost writes, fails back, and checks every promise. It needs no privileges and removes what it creates.",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.RunDemo(command.Context(), "", app.stdout)
		},
	}
}
