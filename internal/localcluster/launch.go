package localcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	wanStartTimeout = 30 * time.Second
	logTailBytes    = 4096
	logTailLines    = 3
)

// launchProcess starts a process in a session of its own, and records it under name.
func (c *Cluster) launchProcess(s *state, name string, arguments []string, inheritedFiles []*os.File) error {
	if err := os.MkdirAll(c.GetLogDirectory(), 0o755); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	logFile, err := os.OpenFile(c.getLogPath(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	defer logFile.Close()
	command := exec.Command(c.executablePath, arguments...)
	command.Dir = c.directory
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = inheritedFiles
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	// The PID cannot be reused before Wait.
	defer func() { go func() { _ = command.Wait() }() }()
	if s.Processes[name], _, err = inspectProcess(command.Process.Pid); err == nil {
		err = errors.Join(c.recordLaunch(s.Processes[name]), c.saveState(s))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", name, errors.Join(err, command.Process.Kill()))
	}
	return nil
}

// startWAN returns when the WAN process serves. ports is empty unless the cluster was just created.
func (c *Cluster) startWAN(ctx context.Context, s *state, ports *reservation) error {
	if s.Processes[wanMember.name].isStopped() {
		if s.Owner != nil && s.Owner.isStopped() {
			s.Owner = nil // The cluster has ended with that owner, and now starts without it.
		}
		if len(*ports) == 0 {
			if err := ports.reserveAddresses(ctx, c.getAddresses(s)); err != nil {
				return err
			}
		}
		if err := c.launchProcess(s, wanMember.name, []string{KindWAN, "--dir", c.directory}, *ports); err != nil {
			return err
		}
	}
	var callError error
	if err := waitUntil(ctx, wanStartTimeout, func() (bool, error) {
		callError = c.newWANClient(s).SetLinks(ctx, s.Links)
		return callError == nil, c.checkRunning(s, []member{wanMember})
	}); err != nil {
		return fmt.Errorf("start the emulated WAN: %w", errors.Join(err, callError))
	}
	return nil
}

func (c *Cluster) getAddresses(s *state) []string {
	addresses := append(slices.Collect(maps.Values(c.config.Emulation.WANProxies)), s.WANControlAddress)
	for _, controller := range c.config.Controllers {
		addresses = append(addresses, controller.APIAddress, controller.QuorumAddress)
	}
	for _, node := range c.config.Nodes {
		addresses = append(addresses, node.NBDAddress, node.PeerAddress, node.ControlAddress)
	}
	return addresses
}

// startMembers launches the WAN and each of the members, unless they run.
func (c *Cluster) startMembers(ctx context.Context, s *state, members []member, ports *reservation) error {
	defer ports.releaseAll()
	if err := c.startWAN(ctx, s, ports); err != nil {
		return err
	}
	for _, m := range members {
		if !s.Processes[m.name].isStopped() {
			continue
		}
		arguments := []string{m.kind, "--config", c.GetConfigPath(), "--name", m.name}
		if m.kind == KindController && (!s.IsBootstrapped || m.isBootstrapping) && isEmptyDirectory(m.dataDirectory) {
			arguments = append(arguments, "--bootstrap")
		}
		if err := c.launchProcess(s, m.name, arguments, nil); err != nil {
			return err
		}
	}
	return nil
}

// isEmptyDirectory is also true if the directory does not exist.
func isEmptyDirectory(path string) bool {
	entries, err := os.ReadDir(path)
	return len(entries) == 0 && (err == nil || errors.Is(err, os.ErrNotExist))
}

// checkRunning returns an error, with the end of the log, for the first member that has exited.
func (c *Cluster) checkRunning(s *state, members []member) error {
	for _, m := range members {
		if s.Processes[m.name].isStopped() {
			return fmt.Errorf("%s has exited; %s ends with:\n%s", m.name, c.getLogPath(m.name), readLogTail(c.getLogPath(m.name)))
		}
	}
	return nil
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), logTailBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
