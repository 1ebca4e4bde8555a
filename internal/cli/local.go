package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/localcluster"
)

func newLocalCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "local",
		Short: "Run three regions on this machine, and inject faults",
		Long: "A local cluster has the regions east, west and north, the nodes east-1, east-2, ... and the controllers\n" +
			"east-controller, ... A region's name stands for its nodes and its controller.",
	}
	command.AddCommand(
		newLocalUpCommand(app),
		newLocalDownCommand(app),
		newLocalStatusCommand(app),
		newLocalProcessCommand(app, "kill", "Kill processes with SIGKILL", (*localcluster.Cluster).KillTargets),
		newLocalProcessCommand(app, "start", "Launch stopped processes", (*localcluster.Cluster).StartTargets),
		newLocalProcessCommand(app, "bootstrap", "Launch stopped processes, and let wiped controllers form an empty quorum", (*localcluster.Cluster).BootstrapTargets),
		newLocalProcessCommand(app, "pause", "Suspend processes with SIGSTOP", (*localcluster.Cluster).PauseTargets),
		newLocalProcessCommand(app, "resume", "Resume paused processes", (*localcluster.Cluster).ResumeTargets),
		newLocalProcessCommand(app, "wipe", "Kill processes and empty their data directories", (*localcluster.Cluster).WipeTargets),
		newLocalClusterCommand(app, "partition REGION [REGION]", "Cut a region off from both others, or cut one link", requireArgumentRange(1, 2),
			func(command *cobra.Command, cluster *localcluster.Cluster, regions []string) error {
				return cluster.PartitionRegion(command.Context(), regions...)
			}),
		newLocalClusterCommand(app, "heal", "End every partition", requireArguments(0),
			func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
				return cluster.HealPartitions(command.Context())
			}),
		newLocalLinkCommand(app),
		newLocalClockCommand(app),
		newLocalSlowCommand(app),
	)
	return command
}

// addLocalDirectoryFlag sets *directory, before the command runs, to --dir or else to the directory of the selected configuration.
func (a *application) addLocalDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`directory` of the local cluster (default: that of the configuration file)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("dir") {
			return nil
		}
		path, err := a.getConfigPath()
		if err != nil {
			return errors.New("no local cluster is selected: pass --dir DIRECTORY or set " + configEnvironmentVariable)
		}
		*directory = filepath.Dir(path)
		return nil
	}
}

// newLocalClusterCommand returns a command that operates on an existing cluster.
func newLocalClusterCommand(app *application, use, short string, validateArguments cobra.PositionalArgs,
	runOperation func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error,
) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: use, Short: short, Args: validateArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := localcluster.OpenCluster(directory, "")
			if err != nil {
				return err
			}
			return runOperation(command, cluster, arguments)
		},
	}
	app.addLocalDirectoryFlag(command, &directory)
	return command
}

func newLocalProcessCommand(app *application, name, short string, runOperation func(*localcluster.Cluster, context.Context, ...string) error) *cobra.Command {
	return newLocalClusterCommand(app, name+" REGION_OR_NODE...", short, requireArgumentRange(1, math.MaxInt),
		func(command *cobra.Command, cluster *localcluster.Cluster, targets []string) error {
			return runOperation(cluster, command.Context(), targets...)
		})
}

// getIfChanged returns value if the flag is on the command line, and otherwise nil.
func getIfChanged[Value any](command *cobra.Command, flagName string, value *Value) *Value {
	if command.Flags().Changed(flagName) {
		return value
	}
	return nil
}

// percentValue is a pflag.Value that accepts 0.5 and 0.5%.
type percentValue float64

func (p *percentValue) Set(text string) error {
	percent, err := strconv.ParseFloat(strings.TrimSuffix(text, "%"), 64)
	if err != nil {
		return errors.New("expected a percentage such as 0.5")
	}
	*p = percentValue(percent)
	return nil
}

func (p *percentValue) String() string { return strconv.FormatFloat(float64(*p), 'g', -1, 64) }
func (p *percentValue) Type() string   { return "percent" }

func newLocalUpCommand(app *application) *cobra.Command {
	var options localcluster.Options
	var lossPercent float64
	var indexMemory config.ByteSize
	var guaranteedBandwidth config.Bandwidth
	command := &cobra.Command{
		Use:   "up --dir DIRECTORY",
		Short: "Create or reopen a cluster, and wait until it is ready",
		Args:  requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			// In Options, zero means "not set".
			for _, name := range []string{"nodes-per-region", "capacity", "region-timeout", "node-timeout", "rebuild-delay"} {
				if flag := command.Flags().Lookup(name); flag.Changed && strings.TrimSuffix(flag.Value.String(), "s") == "0" {
					return fmt.Errorf("invalid --%s %s: expected a positive value", name, flag.Value)
				}
			}
			options.IndexMemory = getIfChanged(command, "index-memory", &indexMemory)
			options.GuaranteedBandwidth = getIfChanged(command, "guaranteed-bandwidth", &guaranteedBandwidth)
			options.LossPercent = getIfChanged(command, "loss", &lossPercent)
			startTime := time.Now()
			cluster, err := localcluster.StartCluster(command.Context(), options)
			if err != nil {
				return err
			}
			return app.printLocalUsage(command.Context(), cluster, time.Since(startTime))
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` of the local cluster (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	flags, timeouts := command.Flags(), config.NewCluster().Timeouts
	flags.IntVar(&options.NodesPerRegion, "nodes-per-region", 0, fmt.Sprintf("number of storage nodes in each region (default %d)", localcluster.DefaultNodesPerRegion))
	flags.Var(&options.Capacity, "capacity", fmt.Sprintf("disk space that each node may use (default %s)", localcluster.DefaultCapacity))
	flags.Var(&indexMemory, "index-memory", indexMemoryUsage)
	flags.Var(&guaranteedBandwidth, "guaranteed-bandwidth", guaranteedBandwidthUsage)
	flags.DurationSliceVar(&options.RoundTrips, "rtt", nil, "round-trip `times` east-west,east-north,west-north")
	flags.Lookup("rtt").DefValue = "40ms,60ms,80ms" // Only for the help: nil keeps the links of an existing cluster.
	flags.Var((*percentValue)(&lossPercent), "loss", "packet loss on every link, each way")
	flags.BoolVar(&options.EnableTLS, "tls", false, "use mutual TLS for the cluster, administration and NBD")
	flags.BoolVar(&options.DisableMirror, "no-mirror", false, "keep no second copy of unshipped writes in the home region")
	flags.DurationVar(&options.Timeouts.RegionTimeout, "region-timeout", 0, fmt.Sprintf("time until an unreachable region fails over (default %s)", timeouts.RegionTimeout))
	flags.DurationVar(&options.Timeouts.NodeTimeout, "node-timeout", 0, fmt.Sprintf("time until an unreachable node fails over (default %s)", timeouts.NodeTimeout))
	flags.DurationVar(&options.Timeouts.RebuildDelay, "rebuild-delay", 0, fmt.Sprintf("time until an unreachable standby is rebuilt (default %s)", timeouts.RebuildDelay))
	flags.IntVar(&options.OwnerPID, "owner-pid", 0, "kill the cluster when the process with this `PID` exits")
	return command
}

func (a *application) printLocalUsage(ctx context.Context, cluster *localcluster.Cluster, startDuration time.Duration) error {
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	a.printLine("The cluster is up after %.1f s, with %d nodes in the regions %s. Logs: %s",
		startDuration.Seconds(), len(cluster.GetConfig().Nodes), strings.Join(cluster.GetConfig().Regions, ", "), cluster.GetLogDirectory())
	for _, link := range status.Links {
		if link.IsPartitioned {
			a.printLine("The link %s-%s is partitioned until `epochvol local heal`.", link.Regions[0], link.Regions[1])
		}
	}
	a.printLine("\n  export %s=%s", configEnvironmentVariable, quoteShellWord(cluster.GetConfigPath()))
	a.printLine("  epochvol volume create db --size 10GiB --region east\n  epochvol volume uri db\n  epochvol status\n  epochvol local down")
	return nil
}

func quoteShellWord(word string) string {
	if strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return word
}

func newLocalDownCommand(app *application) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop every process, and keep the data",
		Args:  requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			return localcluster.StopCluster(command.Context(), directory)
		},
	}
	app.addLocalDirectoryFlag(command, &directory)
	return command
}

func newLocalLinkCommand(app *application) *cobra.Command {
	var roundTrip time.Duration
	var lossPercent float64
	var bandwidth config.ByteSize
	command := newLocalClusterCommand(app, "link REGION REGION", "Change the conditions between two regions", requireArguments(2),
		func(command *cobra.Command, cluster *localcluster.Cluster, regions []string) error {
			return cluster.SetLink(command.Context(), regions[0], regions[1], localcluster.LinkChange{
				RoundTrip:   getIfChanged(command, "rtt", &roundTrip),
				LossPercent: getIfChanged(command, "loss", &lossPercent),
				Bandwidth:   getIfChanged(command, "bandwidth", &bandwidth),
			})
		})
	command.Flags().DurationVar(&roundTrip, "rtt", 0, "round trip")
	command.Flags().Var((*percentValue)(&lossPercent), "loss", "packet loss, each way")
	command.Flags().Var(&bandwidth, "bandwidth", "bytes per second each way for all connections together; 0 removes the limit")
	command.MarkFlagsOneRequired("rtt", "loss", "bandwidth")
	return command
}

func newLocalClockCommand(app *application) *cobra.Command {
	var offset time.Duration
	var rate float64
	command := newLocalClusterCommand(app, "clock REGION_OR_NODE", "Change the clock of processes", requireArguments(1),
		func(command *cobra.Command, cluster *localcluster.Cluster, targets []string) error {
			return cluster.SetClock(command.Context(), targets[0], localcluster.ClockChange{
				Offset: getIfChanged(command, "offset", &offset),
				Rate:   getIfChanged(command, "rate", &rate),
			})
		})
	command.Flags().DurationVar(&offset, "offset", 0, "difference from the machine's wall time, such as 30s or -15s")
	command.Flags().Float64Var(&rate, "rate", 0, "seconds counted per real second, such as 0.9")
	command.MarkFlagsOneRequired("offset", "rate")
	return command
}

func newLocalStatusCommand(app *application) *cobra.Command {
	var isJSON *bool
	command := newLocalClusterCommand(app, "status", "List the processes, their clocks and the links", requireArguments(0),
		func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
			status, err := cluster.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if *isJSON {
				return app.printJSON(status)
			}
			if err := app.printLocalProcesses(status); err != nil {
				return err
			}
			app.printLine("")
			return app.printLocalLinks(status)
		})
	isJSON = addJSONFlag(command)
	return command
}

func (a *application) printLocalProcesses(status *localcluster.Status) error {
	var rows [][]string
	for _, process := range status.Processes {
		pid := ""
		if process.PID != 0 {
			pid = strconv.Itoa(process.PID)
		}
		rows = append(rows, []string{process.Name, process.Region, process.State, pid, process.Clock.Offset.String(), fmt.Sprint(process.Clock.Rate)})
	}
	return a.printTable([]string{"PROCESS", "REGION", "STATE", "PID", "CLOCK OFFSET", "CLOCK RATE"}, rows)
}

func (a *application) printLocalLinks(status *localcluster.Status) error {
	var rows [][]string
	for _, link := range status.Links {
		state, bandwidth := "up", "unlimited"
		if link.IsPartitioned {
			state = "partitioned"
		}
		if link.Bandwidth != 0 {
			bandwidth = link.Bandwidth.String() + "/s"
		}
		var deliveredBytes uint64
		for _, counter := range status.Counters {
			if link.IsBetween(counter.FromRegion, counter.ToRegion) {
				deliveredBytes += counter.DeliveredBytes
			}
		}
		rows = append(rows, []string{
			link.Regions[0] + "-" + link.Regions[1], state, link.RoundTrip.String(),
			fmt.Sprintf("%g%%", link.LossPercent), bandwidth, humanize.IBytes(deliveredBytes),
		})
	}
	return a.printTable([]string{"LINK", "STATE", "ROUND TRIP", "LOSS", "BANDWIDTH", "DELIVERED"}, rows)
}
