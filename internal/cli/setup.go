package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/hostsetup"
)

func newSetupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "setup HOST",
		Short: "Start this host's nodes and controllers as systemd units",
		Long: "Run it as root on HOST, as " + hostsetup.ConfigPath + " names it, with the package installed.\n" +
			"It checks the disks and certificates, creates the data directories, divides the cores among the nodes,\n" +
			"and enables and starts every unit. It can be repeated, and restarts no node.",
		Example: "  sudo epochvol setup 10.0.1.1 --bootstrap",
		Args:    requireArguments(1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	isBootstrap := command.Flags().Bool("bootstrap", false,
		"restart the host's controllers with --bootstrap, for the cluster's first start")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if app.configPath != "" && app.configPath != hostsetup.ConfigPath {
			return fmt.Errorf("--config is %s, but the units read %s: copy it there", app.configPath, hostsetup.ConfigPath)
		}
		cluster, err := config.LoadFile(hostsetup.ConfigPath)
		if err != nil {
			return err
		}
		units, err := hostsetup.SetUpHost(command.Context(), cluster, arguments[0], *isBootstrap)
		if err != nil {
			return fmt.Errorf("set up host %s: %w", arguments[0], err)
		}
		return app.printTable([]string{"UNIT", "DATA DIRECTORY", "CPUS"},
			formatRows(units, func(unit hostsetup.Unit) []string {
				return []string{unit.GetName(), unit.DataDirectory, cmp.Or(unit.FormatCPUs(), "all")}
			}))
	}
	return command
}
