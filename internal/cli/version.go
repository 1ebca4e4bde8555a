package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/buildinfo"
)

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  requireArguments(0),
		RunE: func(*cobra.Command, []string) error {
			_, err := fmt.Fprintln(app.stdout, "epochvol version", buildinfo.GetVersion())
			return err
		},
	}
}
