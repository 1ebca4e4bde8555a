package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/demo"
	"github.com/epochvol/epochvol/internal/loadgen"
	"github.com/epochvol/epochvol/internal/localcluster"
	"github.com/epochvol/epochvol/internal/reactor"
)

// benchFlags holds the flags of `bench`.
type benchFlags struct {
	options                       loadgen.Options
	set                           loadgen.VolumeSet
	size, workingSet, requestSize config.ByteSize
	duration                      time.Duration
	isDirect                      bool
	isJSON                        *bool
}

func newBenchCommand(app *application) *cobra.Command {
	f := &benchFlags{size: loadgen.DefaultSizeBytes}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate verified load, and report throughput, latency, lag and server cost",
		Long: "Creates the volumes PREFIX-N, or overwrites those of an earlier benchmark, runs the load, and deletes the volumes that it created.\n" +
			"It fails on a wrong read or an error reply. Without a configuration it uses a temporary local cluster.",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.buildOptions(command); err != nil {
				return err
			}
			f.options.Progress = app.stderr
			return app.runBench(command.Context(), f)
		},
	}
	flags := command.Flags()
	flags.IntVar(&f.set.Count, "volumes", 100, "number of volumes")
	flags.StringVar(&f.set.Prefix, "prefix", loadgen.DefaultPrefix, "prefix of the volume names")
	flags.IntVar(&f.set.FirstIndex, "first-index", 1, "index of the first volume; give each machine its own range")
	flags.Var(&f.size, "size", "size of each volume")
	flags.StringVar(&f.set.Region, "region", "", "home region (default: each region in turn)")
	flags.StringVar(&f.set.StandbyRegion, "standby", "", "standby region (default: spread)")
	flags.StringVar(&f.set.Mode, "mode", "async", "async or sync")
	addLocalCopiesFlag(command, &f.set.LocalCopies)
	addRemoteCopiesFlag(command, &f.set.RemoteCopies)
	flags.StringVar(&f.set.Group, "group", "", "consistency group of all the volumes")
	flags.IntVar(&f.set.ConnectionCount, "connections", 1, "connections to each volume; more than 1 implies --direct")
	flags.BoolVar(&f.isDirect, "direct", false,
		"connect without the exclusive attachments that a host has, so that every flush goes to the owner")
	flags.StringVar((*string)(&f.set.Workload), "workload", string(loadgen.WorkloadDatabase), fmt.Sprintf("one of %v", loadgen.Workloads))
	flags.Var(&f.requestSize, "request-size", "request size of a workload other than database (default 4KiB, or 1MiB if sequential)")
	flags.Float64Var(&f.set.Rate, "rate", 10000, "open-loop load in written 4 KiB blocks/s, or read blocks/s if the workload only reads")
	flags.IntVar(&f.set.Depth, "depth", 0, "run a closed loop with this many requests for each volume, instead of --rate")
	flags.IntVar(&f.set.MaxDepth, "max-depth", 0, "most requests that a volume has in flight with --rate (default: 0.25 s of its load)")
	flags.Float64Var(&f.set.Skew, "skew", 0.8, "Zipf exponent of the volumes' shares of the rate; 0 is uniform")
	flags.Var(&f.workingSet, "working-set", "total bytes touched (default 1MiB for each volume plus 256MiB)")
	flags.BoolVar(&f.options.Prefill, "prefill", false, "write the whole working set first")
	flags.BoolVar(&f.options.IsIncompressible, "incompressible", false, "write only pseudorandom bytes, instead of half")
	flags.DurationVar(&f.duration, "duration", 10*time.Second, "length of the measurement")
	flags.TimeVar(&f.options.StartTime, "start-time", time.Time{}, []string{time.RFC3339Nano}, "start the load at this RFC 3339 `time`")
	flags.DurationVar(&f.options.Warmup, "warmup", 2*time.Second, "load before the measurement")
	flags.Float64Var(&f.options.BurstFactor, "burst-factor", 1, "multiplier of the rate during the burst")
	flags.DurationVar(&f.options.BurstStart, "burst-start", 0, "start of the burst, from the start of the measurement")
	flags.DurationVar(&f.options.BurstDuration, "burst-duration", 0, "length of the burst")
	flags.Uint64Var(&f.options.Seed, "seed", 1, "seed of the arrival times and requests")
	flags.BoolVar(&f.options.SamplesVolumes, "volume-samples", false,
		"add each volume's nodes, written bytes and commit latencies in every 5 s to the output of --json")
	flags.StringVar(&f.options.HistoryPath, "history", "", "record a history for epochvol check in `file`")
	flags.BoolVar(&f.options.Keep, "keep", false, "keep the created volumes")
	f.isJSON = addJSONFlag(command)
	return command
}

// buildOptions validates the flags before anything is started.
func (f *benchFlags) buildOptions(command *cobra.Command) error {
	// In loadgen a zero selects a default, which an explicit flag must not.
	for name, isZero := range map[string]bool{
		"volumes": f.set.Count == 0, "first-index": f.set.FirstIndex == 0, "connections": f.set.ConnectionCount == 0, "size": f.size == 0,
		"working-set": f.workingSet == 0, "request-size": f.requestSize == 0, "burst-factor": f.options.BurstFactor == 0, "duration": f.duration <= 0,
	} {
		if isZero && command.Flags().Changed(name) {
			return fmt.Errorf("--%s is %s, expected a positive value", name, command.Flags().Lookup(name).Value)
		}
	}
	if f.set.Depth > 0 && !command.Flags().Changed("rate") {
		f.set.Rate = 0
	}
	f.set.SizeBytes, f.set.WorkingSetBytes = uint64(f.size), uint64(f.workingSet)
	f.set.RequestBytes = uint32(min(f.requestSize, math.MaxUint32))
	f.set.IsAttached = !f.isDirect && f.set.ConnectionCount == 1
	f.options.Sets = []loadgen.VolumeSet{f.set}
	return f.options.ValidateOptions()
}

func (a *application) runBench(ctx context.Context, f *benchFlags) error {
	if _, err := a.getConfigPath(); err == nil {
		if f.options.Cluster, err = a.loadConfig(); err != nil {
			return err
		}
		return a.runAndPrintBench(ctx, f)
	}
	if f.options.Keep {
		return errors.New("--keep needs --config, because a temporary cluster is removed with its volumes")
	}
	a.printNotice("no configuration is selected; starting a temporary local cluster")
	return demo.WithTemporaryCluster(ctx, localcluster.Options{}, func(cluster *localcluster.Cluster) error {
		f.options.Cluster, f.options.Keep = cluster.GetConfig(), true
		return a.runAndPrintBench(ctx, f)
	})
}

func (a *application) runAndPrintBench(ctx context.Context, f *benchFlags) error {
	if f.set.Depth == 0 { // An open loop's latencies would include the generator's own wakeups.
		reactor.SetBusyPolling(true)
		defer reactor.SetBusyPolling(false)
	}
	result, err := loadgen.RunBenchmark(ctx, f.options, f.duration)
	switch {
	case result == nil:
		return err
	case *f.isJSON:
		return errors.Join(err, a.printJSON(result))
	default:
		return errors.Join(err, result.WriteText(a.stdout))
	}
}
