package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wan"
)

// LinkChange holds the conditions that SetLink changes. A nil field keeps its value.
type LinkChange struct {
	RoundTrip   *time.Duration
	LossPercent *float64
	// Bandwidth is in bytes per second each way. 0 removes the limit.
	Bandwidth *config.ByteSize
}

// ClockChange holds the values that SetClock changes. A nil field keeps its value.
type ClockChange struct {
	Offset *time.Duration
	Rate   *float64
}

func assignIfSet[Value any](destination, source *Value) {
	if source != nil {
		*destination = *source
	}
}

func (change LinkChange) applyToLink(link *wan.Link) error {
	assignIfSet(&link.RoundTrip, change.RoundTrip)
	assignIfSet(&link.LossPercent, change.LossPercent)
	assignIfSet(&link.Bandwidth, change.Bandwidth)
	return link.ValidateLink()
}

func (c *Cluster) runOnTargets(ctx context.Context, targets []string, operation func(s *state, members []member) error) error {
	members, err := c.resolveTargets(targets)
	if err != nil {
		return err
	}
	return c.runWithState(ctx, func(s *state) error { return operation(s, members) })
}

// KillTargets sends SIGKILL to all processes of the targets at once, and returns when they have exited.
// Bytes that they have written but that the WAN has not yet sent are lost.
func (c *Cluster) KillTargets(ctx context.Context, targets ...string) error {
	return c.runOnTargets(ctx, targets, func(s *state, members []member) error { return c.killMembers(ctx, s, members) })
}

func (c *Cluster) killMembers(ctx context.Context, s *state, members []member) error {
	processes := s.getProcesses(members)
	sockets, err := listSockets(processes)
	if err != nil {
		return err
	}
	if err := signalProcesses(processes, syscall.SIGKILL); err != nil {
		return err
	}
	if !s.Processes[wanMember.name].isStopped() {
		err = c.newWANClient(s).DiscardUnsent(ctx, sockets)
	}
	return errors.Join(err, waitForState(ctx, processes, StateStopped, signalTimeout))
}

// StartTargets launches each process of the targets that is stopped, and the WAN if that is stopped.
// It does not wait until they are ready.
func (c *Cluster) StartTargets(ctx context.Context, targets ...string) error {
	return c.runOnTargets(ctx, targets, func(s *state, members []member) error {
		return c.startMembers(ctx, s, members, &reservation{})
	})
}

// BootstrapTargets is StartTargets with --bootstrap for each controller whose data directory is empty.
func (c *Cluster) BootstrapTargets(ctx context.Context, targets ...string) error {
	return c.runOnTargets(ctx, targets, func(s *state, members []member) error {
		for index := range members {
			members[index].isBootstrapping = true
		}
		return c.startMembers(ctx, s, members, &reservation{})
	})
}

// PauseTargets suspends the processes of the targets with SIGSTOP.
func (c *Cluster) PauseTargets(ctx context.Context, targets ...string) error {
	return c.changeProcessState(ctx, targets, syscall.SIGSTOP, StatePaused)
}

// ResumeTargets reverses Pause.
func (c *Cluster) ResumeTargets(ctx context.Context, targets ...string) error {
	return c.changeProcessState(ctx, targets, syscall.SIGCONT, StateRunning)
}

func (c *Cluster) changeProcessState(ctx context.Context, targets []string, signal syscall.Signal, expectedState string) error {
	return c.runOnTargets(ctx, targets, func(s *state, members []member) error {
		processes := s.getProcesses(members)
		if !slices.ContainsFunc(processes, func(p process) bool { return !p.isStopped() }) {
			return fmt.Errorf("%s is stopped: use `epochvol local start`", strings.Join(targets, ", "))
		}
		if err := signalProcesses(processes, signal); err != nil {
			return err
		}
		return waitForState(ctx, processes, expectedState, signalTimeout)
	})
}

// WipeTargets kills the processes of the targets, empties their data directories and leaves them stopped.
func (c *Cluster) WipeTargets(ctx context.Context, targets ...string) error {
	return c.runOnTargets(ctx, targets, func(s *state, members []member) error {
		for _, m := range members {
			if expected := filepath.Join(c.directory, dataDirectoryName, m.name); m.dataDirectory != expected {
				return fmt.Errorf("refusing to wipe %s: its data_directory is %s, not %s", m.name, m.dataDirectory, expected)
			}
		}
		if err := c.killMembers(ctx, s, members); err != nil {
			return err
		}
		for _, m := range members {
			if err := removeEntries(m.dataDirectory); err != nil {
				return fmt.Errorf("wipe %s: %w", m.name, err)
			}
		}
		return nil
	})
}

// removeEntries keeps the directory itself, which may be a mount point.
func removeEntries(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// PartitionRegion cuts the link between two regions, or both links of one region. Partitions accumulate until HealPartitions.
func (c *Cluster) PartitionRegion(ctx context.Context, regions ...string) error {
	if len(regions) != 1 && len(regions) != 2 {
		return fmt.Errorf("partition %q: expected one or two regions", regions)
	}
	return c.changeLinks(ctx, regions, func(link *wan.Link) error {
		link.IsPartitioned = true
		return nil
	})
}

// HealPartitions ends every partition. The other conditions of the links stay.
func (c *Cluster) HealPartitions(ctx context.Context) error {
	return c.changeLinks(ctx, nil, func(link *wan.Link) error {
		link.IsPartitioned = false
		return nil
	})
}

// SetLink changes the conditions between two regions, in both directions.
func (c *Cluster) SetLink(ctx context.Context, firstRegion, secondRegion string, change LinkChange) error {
	return c.changeLinks(ctx, []string{firstRegion, secondRegion}, change.applyToLink)
}

// changeLinks changes each link that ends in every one of the regions.
func (c *Cluster) changeLinks(ctx context.Context, regions []string, changeLink func(link *wan.Link) error) error {
	for index, region := range regions {
		if !slices.Contains(c.config.Regions, region) {
			return fmt.Errorf("unknown region %q: expected one of %s", region, strings.Join(c.config.Regions, ", "))
		}
		if slices.Contains(regions[:index], region) {
			return fmt.Errorf("region %s is named twice: expected two different regions", region)
		}
	}
	return c.runWithState(ctx, func(s *state) error {
		for index := range s.Links {
			link := &s.Links[index]
			if slices.ContainsFunc(regions, func(region string) bool { return !slices.Contains(link.Regions[:], region) }) {
				continue
			}
			if err := changeLink(link); err != nil {
				return err
			}
		}
		// The WAN is first, so that a slow disk does not delay the fault.
		if !s.Processes[wanMember.name].isStopped() {
			if err := c.newWANClient(s).SetLinks(ctx, s.Links); err != nil {
				return err
			}
		}
		return c.saveState(s)
	})
}

// SetClock changes the clock of each process of the target. A running process follows within 100 ms.
func (c *Cluster) SetClock(ctx context.Context, target string, change ClockChange) error {
	return c.runOnTargets(ctx, []string{target}, func(_ *state, members []member) error {
		settings, err := clock.LoadSettings(c.config.Emulation.ClockFile)
		if err != nil {
			return err
		}
		for _, m := range members {
			setting := settings.GetSetting(m.name)
			assignIfSet(&setting.Offset, change.Offset)
			assignIfSet(&setting.Rate, change.Rate)
			if err := setting.ValidateSetting(); err != nil {
				return err
			}
			settings[m.name] = setting
		}
		return settings.SaveFile(c.config.Emulation.ClockFile)
	})
}
