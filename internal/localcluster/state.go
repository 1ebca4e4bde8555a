package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/atomicfile"
	"github.com/epochvol/epochvol/internal/wan"
)

const (
	stateVersion = 1
	pollInterval = 5 * time.Millisecond
	lockTimeout  = 2 * time.Minute
)

// state is the content of state.json.
type state struct {
	Version int `json:"version"`
	// IsBootstrapped is set once the quorum has answered. From then on no controller gets --bootstrap.
	IsBootstrapped    bool       `json:"is_bootstrapped"`
	WANControlAddress string     `json:"wan_control_address"`
	Links             []wan.Link `json:"links"`
	// Processes holds the last process started under each name. It may have exited.
	Processes map[string]process `json:"processes"`
	// Owner is the process whose exit ends the cluster, if any.
	Owner *process `json:"owner,omitempty"`
}

func (c *Cluster) getStatePath() string { return filepath.Join(c.directory, stateFileName) }

func (c *Cluster) loadState() (*state, error) {
	content, err := os.ReadFile(c.getStatePath())
	if err != nil {
		return nil, fmt.Errorf("read the state of the local cluster: %w", err)
	}
	s := &state{}
	if err := json.Unmarshal(content, s); err != nil {
		return nil, fmt.Errorf("decode %s: %w", c.getStatePath(), err)
	}
	if s.Version != stateVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", c.getStatePath(), s.Version, stateVersion)
	}
	if s.Processes == nil {
		s.Processes = map[string]process{}
	}
	return s, nil
}

func (c *Cluster) saveState(s *state) error {
	content, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", c.getStatePath(), err)
	}
	return atomicfile.WriteFile(c.getStatePath(), append(content, '\n'), 0o644)
}

// runLocked runs operation while no other operation changes the cluster.
func (c *Cluster) runLocked(ctx context.Context, operation func() error) error {
	file, err := os.OpenFile(filepath.Join(c.directory, lockFileName), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return fmt.Errorf("lock the local cluster: %w", err)
	}
	defer file.Close()
	if err := waitUntil(ctx, lockTimeout, func() (bool, error) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, err
	}); err != nil {
		return fmt.Errorf("lock the local cluster in %s: %w", c.directory, err)
	}
	return operation()
}

// runWithState is runLocked for an operation on the current state.
func (c *Cluster) runWithState(ctx context.Context, operation func(s *state) error) error {
	return c.runLocked(ctx, func() error {
		s, err := c.loadState()
		if err != nil {
			return err
		}
		return operation(s)
	})
}

// waitUntil polls condition until it is true or fails.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timed out after %s", timeout))
	defer cancel()
	for {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
