package localcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const watchInterval = 250 * time.Millisecond

// openLaunchFile opens a list of one process per line. Unlike the state, it is appended to and never
// replaced, so the WAN process can read all of it after the cluster's directory has been deleted.
func (c *Cluster) openLaunchFile() (*os.File, error) {
	return os.OpenFile(filepath.Join(c.directory, launchFileName), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644)
}

func (c *Cluster) recordLaunch(p process) error {
	file, err := c.openLaunchFile()
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(p), file.Close())
}

// watchOwner kills every other process of the cluster once the owner has exited or the state has been deleted.
func (c *Cluster) watchOwner(ctx context.Context, s *state, launchFile *os.File) error {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	var reason error
	for reason == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		current, err := c.loadState()
		if err == nil {
			s = current
		}
		if errors.Is(err, fs.ErrNotExist) {
			reason = fmt.Errorf("%s has been deleted", c.getStatePath())
		} else if s.Owner != nil && s.Owner.isStopped() {
			reason = fmt.Errorf("the owner, process %d, has exited", s.Owner.PID)
		}
	}
	var processes []process
	lines := bufio.NewScanner(launchFile)
	for lines.Scan() {
		// A line that a power loss has damaged belongs to an earlier boot.
		var p process
		if json.Unmarshal(lines.Bytes(), &p) == nil && p.PID != os.Getpid() {
			processes = append(processes, p)
		}
	}
	return fmt.Errorf("stopped the cluster: %w", errors.Join(reason, lines.Err(), killProcesses(ctx, processes)))
}
