package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/localcluster"
	"github.com/epochvol/epochvol/internal/slowdown"
)

func newLocalSlowCommand(app *application) *cobra.Command {
	var setting slowdown.Setting
	command := newLocalClusterCommand(app, "slow REGION_OR_NODE",
		"Slow down the disk, network or CPU of nodes; without a flag, restore them", requireArguments(1),
		func(command *cobra.Command, cluster *localcluster.Cluster, targets []string) error {
			return cluster.SetSlowdown(command.Context(), targets[0], setting)
		})
	flags := command.Flags()
	flags.UintVar(&setting.DiskFactor, "disk-factor", 0, "multiply the duration of each disk operation by this `factor`")
	flags.UintVar(&setting.DiskIOPS, "disk-iops", 0, "limit the disk to this `number` of operations per second")
	flags.BoolVar(&setting.IsDiskHung, "disk-hung", false, "let no disk operation finish")
	flags.DurationVar(&setting.Delay, "delay", 0, "add this to each round trip to another node")
	flags.BoolVar(&setting.IsIsolated, "isolated", false, "hold back all traffic with other nodes and controllers")
	flags.Var((*percentValue)(&setting.CPUPercent), "cpu", "let the process run for this share of each period")
	flags.DurationVar(&setting.CPUPeriod, "cpu-period", slowdown.DefaultCPUPeriod, "the period of --cpu")
	return command
}
