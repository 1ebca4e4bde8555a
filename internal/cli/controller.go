package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/controller"
)

func newControllerCommand(app *application) *cobra.Command {
	var options controller.Options
	command := &cobra.Command{
		Use:   "controller --name NAME",
		Short: "Run a controller: a quorum member and the administration API",
		Long: "Runs one controller until SIGTERM, and logs JSON to standard error.\n" +
			"To form a new cluster, start every controller with --bootstrap. A controller whose\n" +
			"directory is later emptied or restored from a backup rejoins the quorum by itself.",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Cluster, err = app.loadConfig(); err != nil {
				return err
			}
			options.Logger = startLogger(app, slog.NewJSONHandler, "controller", options.Name)
			options.FlushLog = app.flushLog
			return controller.RunController(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.Name, "name", "", "the controller's `name` in the configuration")
	command.Flags().BoolVar(&options.Bootstrap, "bootstrap", false, "form a new quorum if every controller has this flag and an empty directory")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}
