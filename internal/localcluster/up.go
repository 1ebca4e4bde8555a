package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/security"
)

// shutdownTimeout is the time between SIGTERM and SIGKILL.
const shutdownTimeout = 10 * time.Second

// createdNames lists what creating a cluster adds to its directory, except for the logs and the lock.
var createdNames = []string{configFileName, clockFileName, dataDirectoryName, certificateDirectoryName, launchFileName, stateFileName}

// StartCluster creates the cluster in options.Directory, or reopens the one that is there, and starts or
// resumes every process that is not running. It returns when the active controller reports
// every node up that it can reach. If it fails, it kills the processes that it has started,
// and removes a cluster that it has created, except for the logs.
func StartCluster(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(options.Directory, options.ExecutablePath)
	if err != nil {
		return nil, err
	}
	if err := options.validateValues(); err != nil {
		return nil, err
	}
	var owner *process
	if options.OwnerPID != 0 {
		identity, _, err := inspectProcess(options.OwnerPID)
		if err != nil {
			return nil, fmt.Errorf("find the owner of the cluster: %w", err)
		}
		owner = &identity
	}
	if err := os.MkdirAll(c.directory, 0o755); err != nil {
		return nil, fmt.Errorf("create the cluster's directory: %w", err)
	}
	if err := c.runLocked(ctx, func() error {
		s, err := c.loadState()
		if errors.Is(err, fs.ErrNotExist) {
			return c.createAndStart(ctx, options, owner)
		} else if err != nil {
			return err
		}
		return c.reopenAndStart(ctx, s, options, owner)
	}); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) createAndStart(ctx context.Context, options Options, owner *process) (err error) {
	for _, name := range createdNames {
		if _, err := os.Lstat(filepath.Join(c.directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s already contains %s, but no %s of a local cluster: use another directory", c.directory, name, stateFileName)
		}
	}
	defer func() {
		if err != nil {
			for _, name := range createdNames {
				err = errors.Join(err, os.RemoveAll(filepath.Join(c.directory, name)))
			}
		}
	}()

	var ports reservation
	defer ports.releaseAll()
	addresses, err := ports.allocateAddresses(options.getAddressCount() + 1)
	if err != nil {
		return err
	}
	if err := options.buildConfig(addresses[1:]).SaveFile(c.GetConfigPath()); err != nil {
		return err
	}
	if err := c.loadConfig(); err != nil {
		return err
	}
	if options.EnableTLS {
		if _, err := security.CreateClusterCertificates(c.config); err != nil {
			return err
		}
	}
	s := &state{Version: stateVersion, WANControlAddress: addresses[0], Links: getDefaultLinks(), Processes: map[string]process{}, Owner: owner}
	return c.startAll(ctx, s, options, &ports)
}

func (c *Cluster) reopenAndStart(ctx context.Context, s *state, options Options, owner *process) error {
	if err := c.loadConfig(); err != nil {
		return err
	}
	if err := options.checkCompatibility(c.config); err != nil {
		return err
	}
	if err := c.changeIndexMemory(s, options.IndexMemory); err != nil {
		return err
	}
	if err := c.changeGuaranteedBandwidth(s, options.GuaranteedBandwidth); err != nil {
		return err
	}
	if owner != nil {
		s.Owner = owner
	}
	return c.startAll(ctx, s, options, &reservation{})
}

func (c *Cluster) startAll(ctx context.Context, s *state, options Options, ports *reservation) (err error) {
	previousProcesses := slices.Collect(maps.Values(s.Processes))
	defer func() {
		if err != nil {
			startedProcesses := slices.DeleteFunc(slices.Collect(maps.Values(s.Processes)), func(p process) bool {
				return slices.Contains(previousProcesses, p)
			})
			err = errors.Join(err, killProcesses(ctx, startedProcesses))
		}
	}()
	if err := options.applyToLinks(s.Links); err != nil {
		return err
	}
	if err := c.saveState(s); err != nil {
		return err
	}
	if err := signalProcesses(previousProcesses, syscall.SIGCONT); err != nil {
		return err
	}
	if err := c.startMembers(ctx, s, c.getMembers(), ports); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx, s); err != nil {
		return err
	}
	s.IsBootstrapped = true
	return c.saveState(s)
}

// StopCluster stops every process with SIGTERM, or with SIGKILL after 10 s. It keeps the directory.
func (c *Cluster) StopCluster(ctx context.Context) error {
	return c.runWithState(ctx, func(s *state) error {
		// The WAN is last, so that the others can finish what they are sending.
		wanProcess := s.Processes[wanMember.name]
		delete(s.Processes, wanMember.name)
		processes := slices.Collect(maps.Values(s.Processes))
		err := errors.Join(signalProcesses(processes, syscall.SIGTERM), signalProcesses(processes, syscall.SIGCONT))
		_ = waitForState(ctx, processes, StateStopped, shutdownTimeout) // SIGKILL follows in any case.
		return errors.Join(err, killProcesses(ctx, append(processes, wanProcess)))
	})
}

// StopCluster stops the cluster in directory, even if its cluster.yaml is missing or invalid.
func StopCluster(ctx context.Context, directory string) error {
	c, err := newCluster(directory, "")
	if err != nil {
		return err
	}
	if err := c.checkExists(); err != nil {
		return err
	}
	return c.StopCluster(ctx)
}
