package localcluster

import (
	"context"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wan"
)

// Status describes the processes and the emulated conditions of a cluster.
type Status struct {
	Processes []ProcessStatus `json:"processes"`
	Links     []wan.Link      `json:"links"`
	// Counters is empty while the WAN process is not running.
	Counters []wan.Counter `json:"counters"`
}

// ProcessStatus describes one process.
type ProcessStatus struct {
	Name string `json:"name"`
	// Kind is KindNode, KindController or KindWAN.
	Kind   string `json:"kind"`
	Region string `json:"region"`
	// State is StateRunning, StatePaused or StateStopped.
	State string `json:"state"`
	// PID is 0 for a stopped process.
	PID           int           `json:"pid"`
	Clock         clock.Setting `json:"clock"`
	DataDirectory string        `json:"data_directory"`
	LogPath       string        `json:"log_path"`
}

// GetStatus asks no node or controller, so it works during any fault.
func (c *Cluster) GetStatus(ctx context.Context) (*Status, error) {
	s, err := c.loadState()
	if err != nil {
		return nil, err
	}
	clockSettings, err := clock.LoadSettings(c.config.Emulation.ClockFile)
	if err != nil {
		return nil, err
	}
	status := &Status{Links: s.Links, Counters: []wan.Counter{}}
	for _, m := range append(c.getMembers(), wanMember) {
		entry := ProcessStatus{
			Name: m.name, Kind: m.kind, Region: m.region, State: s.Processes[m.name].getState(),
			Clock: clockSettings.GetSetting(m.name), DataDirectory: m.dataDirectory, LogPath: c.getLogPath(m.name),
		}
		if entry.State != StateStopped {
			entry.PID = s.Processes[m.name].PID
		}
		status.Processes = append(status.Processes, entry)
	}
	if s.Processes[wanMember.name].getState() == StateRunning {
		if status.Counters, err = c.newWANClient(s).GetCounters(ctx); err != nil {
			return nil, err
		}
	}
	return status, nil
}
