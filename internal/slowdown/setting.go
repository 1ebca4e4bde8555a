// Package slowdown emulates a slow or isolated node in a local cluster, without privileges. One
// file holds a Setting for each node. The node applies it to its own disk and traffic, and the WAN
// process limits the node's CPU time with signals.
package slowdown

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/atomicfile"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
)

const (
	// DefaultCPUPeriod is the default period of a cgroup's CPU quota.
	DefaultCPUPeriod = 100 * time.Millisecond

	fileName      = "slowdown.json"
	fileVersion   = 1
	pollInterval  = 100 * time.Millisecond
	maxDiskFactor = 10000
	minCPUPeriod  = 10 * time.Millisecond
	maxDuration   = time.Minute
)

// Setting holds the faults of one node. The zero value is a node at full speed.
type Setting struct {
	// DiskFactor multiplies the duration of each read, write and sync.
	DiskFactor uint `json:"disk_factor,omitempty"`
	// DiskIOPS limits the reads, writes and syncs per second.
	DiskIOPS   uint `json:"disk_iops,omitempty"`
	IsDiskHung bool `json:"is_disk_hung,omitempty"`
	// Delay is added to each round trip between the node and another node.
	Delay time.Duration `json:"delay_nanoseconds,omitempty"`
	// IsIsolated holds back all traffic with nodes and controllers. NBD clients stay connected.
	IsIsolated bool `json:"is_isolated,omitempty"`
	// The process runs for CPUPercent of each CPUPeriod, which defaults to DefaultCPUPeriod.
	CPUPercent float64       `json:"cpu_percent,omitempty"`
	CPUPeriod  time.Duration `json:"cpu_period_nanoseconds,omitempty"`
}

// ValidateSetting checks the range of each value.
func (s Setting) ValidateSetting() error {
	isPercentage := s.CPUPercent >= 0 && s.CPUPercent <= 100
	switch {
	case s.DiskFactor > maxDiskFactor:
		return fmt.Errorf("invalid disk factor %d: expected at most %d", s.DiskFactor, maxDiskFactor)
	case s.Delay < 0 || s.Delay > maxDuration:
		return fmt.Errorf("invalid delay %s: expected 0 to %s", s.Delay, maxDuration)
	case !isPercentage:
		return fmt.Errorf("invalid CPU share %g%%: expected 0 (no limit) to 100", s.CPUPercent)
	case s.CPUPeriod != 0 && (s.CPUPeriod < minCPUPeriod || s.CPUPeriod > maxDuration):
		return fmt.Errorf("invalid CPU period %s: expected %s to %s", s.CPUPeriod, minCPUPeriod, maxDuration)
	}
	return nil
}

// Settings holds the entries of the file by node name.
type Settings map[string]Setting

type settingsFile struct {
	Version int      `json:"version"`
	Nodes   Settings `json:"nodes"`
}

// GetPath returns the path of the file, which is beside the clock file, or "" without emulation.
func GetPath(cluster *config.Cluster) string {
	if cluster.Emulation == nil || cluster.Emulation.ClockFile == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(cluster.Emulation.ClockFile), fileName)
}

// LoadSettings reads the file at path. An absent file has no entries.
func LoadSettings(path string) (Settings, error) {
	file := settingsFile{Version: fileVersion}
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, file.Version, fileVersion)
	}
	settings := Settings{}
	for nodeName, setting := range file.Nodes {
		if err := setting.ValidateSetting(); err != nil {
			return nil, fmt.Errorf("%s: node %s: %w", path, nodeName, err)
		}
		settings[nodeName] = setting
	}
	return settings, nil
}

// SaveFile replaces the file at path atomically.
func (s Settings) SaveFile(path string) error {
	content, err := json.Marshal(settingsFile{Version: fileVersion, Nodes: s})
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.WriteFile(path, content, 0o644)
}

// FollowFile passes the content of the file at path to applySettings every 100 ms.
// Once ctx is done it passes no entries, so that no fault delays a shutdown, and returns.
func FollowFile(ctx context.Context, path string, applySettings func(Settings)) {
	defer applySettings(nil)
	warnings := rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; isRunning = clock.WaitForTick(ctx, pollInterval) {
		if settings, err := LoadSettings(path); err == nil {
			applySettings(settings)
		} else {
			warnings.Do(func() { slog.Warn("keeping the previous slowdown", "error", err) })
		}
	}
}
