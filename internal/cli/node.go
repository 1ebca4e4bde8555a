package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/node"
)

func newNodeCommand(app *application) *cobra.Command {
	var options node.Options
	var compression config.Compression
	command := &cobra.Command{
		Use:   "node --name NAME",
		Short: "Run a storage node, or administer nodes",
		Long: "With --name, run that node of the configuration until SIGTERM. It logs JSON to standard error.\n" +
			"GOGC, GOMEMLIMIT and GOMAXPROCS replace its runtime settings.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Name == "" {
				return fmt.Errorf("missing --name or subcommand; see `%s --help`", command.CommandPath())
			}
			if options.Cluster, err = app.loadConfig(); err != nil {
				return err
			}
			if command.Flags().Changed("compression") {
				options.Cluster.Replication.Compression = compression
			}
			options.Logger = startLogger(app, slog.NewJSONHandler, "node", options.Name)
			options.IndexMemoryBytes, err = node.ChooseIndexMemory(options.Cluster, options.Name)
			if err != nil {
				return fmt.Errorf("run node %s: %w", options.Name, err)
			}
			// The Go runtime has already raised the limit of open files to its hard limit.
			node.ConfigureRuntime(options.IndexMemoryBytes)
			if err := node.RunNode(command.Context(), options); err != nil {
				return fmt.Errorf("run node %s: %w", options.Name, err)
			}
			options.Logger.Info("node stopped")
			return nil
		},
	}
	command.Flags().StringVar(&options.Name, "name", "", "`name` of the node in the configuration")
	command.Flags().Var(&compression, "compression",
		"replaces replication.compression of the configuration: auto, off or always")
	command.AddCommand(newNodeListCommand(app), newNodeAddCommand(app), newNodeDrainCommand(app), newNodeRemoveCommand(app))
	command.AddCommand(newNodeConvertCommand(app))
	return command
}

func newNodeConvertCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "convert NAME",
		Short: "Turn copy-on-write off for a stopped node's store on Btrfs",
		Long: "Run it on the node's host. It rewrites one file at a time, so it needs free space for one segment.\n" +
			"It can be interrupted and repeated.",
		Args: requireNames("node", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, names []string) error {
			cluster, err := app.loadConfig()
			if err != nil {
				return err
			}
			settings, err := cluster.FindNode(names[0])
			if err != nil {
				return err
			}
			fileCount, err := node.ConvertStore(command.Context(), settings.DataDirectory)
			if err != nil {
				return fmt.Errorf("convert node %s, after %d files: %w", names[0], fileCount, err)
			}
			fmt.Fprintf(app.stderr, "Rewrote %d files. The store of %s overwrites in place.\n", fileCount, names[0])
			return nil
		},
	}
}
