// Package demo shows a region loss, the failover, the loss report and the failback on a temporary local cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
	"github.com/epochvol/epochvol/internal/localcluster"
)

const (
	failedRegion = localcluster.RegionEast
	// loadDuration exceeds the loss window, so that some writes are old enough for its promise.
	loadDuration = history.LossWindow + time.Second
	// isolationDuration is how long the region acknowledges writes that cannot leave it, so that there is a loss to report.
	isolationDuration = 250 * time.Millisecond
	// stepTimeout is the promised recovery time. It also bounds the resynchronization and the failback.
	stepTimeout        = 2 * time.Minute
	pollInterval       = 200 * time.Millisecond
	nodeCapacity       = 2 * config.GiB
	maxListedItemCount = 8
)

// demonstration holds the state of one run of the demo.
type demonstration struct {
	output    io.Writer
	startTime time.Time
	cluster   *localcluster.Cluster
	client    *client.Client
	load      *loadgen.Run
}

// RunDemo performs the demo and describes it on output. executablePath is the epochvol binary;
// "" is the running executable. It returns an error if a step fails or a promise is violated.
func RunDemo(ctx context.Context, executablePath string, output io.Writer) error {
	d := &demonstration{output: output, startTime: time.Now()}
	d.printStep("Starting three regions on this machine, 40 to 80 ms apart")
	options := localcluster.Options{ExecutablePath: executablePath, Capacity: nodeCapacity}
	if err := WithTemporaryCluster(ctx, options, func(cluster *localcluster.Cluster) error {
		d.cluster = cluster
		return d.runSteps(ctx)
	}); err != nil {
		return err
	}
	d.printStep("Every promise held. The cluster is stopped and its files are removed")
	return nil
}

// WithTemporaryCluster calls use with a local cluster in a new temporary directory. It then stops
// the cluster and removes the directory. After a failure it keeps the logs, and the error names them.
func WithTemporaryCluster(ctx context.Context, options localcluster.Options, use func(*localcluster.Cluster) error) error {
	directory, err := os.MkdirTemp("", "epochvol-")
	if err != nil {
		return fmt.Errorf("create the cluster's directory: %w", err)
	}
	options.Directory, options.OwnerPID = directory, os.Getpid()
	cluster, err := localcluster.StartCluster(ctx, options)
	if err == nil {
		err = use(cluster)
		err = errors.Join(err, cluster.StopCluster(context.WithoutCancel(ctx)))
	}
	if ctx.Err() != nil {
		return errors.Join(context.Cause(ctx), os.RemoveAll(directory))
	}
	if err != nil {
		return errors.Join(err, fmt.Errorf("the cluster's logs are in %s", directory), os.RemoveAll(filepath.Join(directory, "data")))
	}
	return os.RemoveAll(directory)
}

func (d *demonstration) runSteps(ctx context.Context) (err error) {
	if d.client, err = client.NewClient(d.cluster.GetConfig()); err != nil {
		return err
	}
	defer d.client.Close()
	d.printStep("Running a database workload on 4 asynchronous and 2 synchronous volumes of 200 GiB in %s", failedRegion)
	if d.load, err = loadgen.StartRun(ctx, loadgen.Options{
		Cluster: d.cluster.GetConfig(), HistoryPath: filepath.Join(d.cluster.GetDirectory(), "demo.history"), Keep: true,
		Sets: []loadgen.VolumeSet{
			{Prefix: "async", Count: 4, Region: failedRegion, Rate: 1600, WorkingSetBytes: 32 << 20},
			{Prefix: "sync", Count: 2, Region: failedRegion, Mode: "sync", Rate: 200, WorkingSetBytes: 8 << 20},
		},
	}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.load.Close()) }()
	for _, step := range []func(context.Context) error{d.showLoad, d.killRegion, d.restoreRegion, d.failBack, d.checkHistory} {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := errors.Join(step(stepContext), d.load.GetError())
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *demonstration) printStep(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.output, "[%4.1fs] %s.\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// waitUntil polls isSatisfied until it returns true or an error.
func waitUntil(ctx context.Context, description string, isSatisfied func() (bool, error)) error {
	for {
		isDone, err := isSatisfied()
		if isDone && err == nil {
			return nil
		}
		if err == nil {
			err = waitFor(ctx, pollInterval)
		}
		if err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *demonstration) listFailovers(ctx context.Context) ([]*epochvolv1.Failover, error) {
	response, err := d.client.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{})
	return response.GetFailovers(), err
}
