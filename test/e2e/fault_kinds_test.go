package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// failure is an injected fault that makes processes unreachable.
type failure struct {
	// repair ends the failure.
	repair func()
	// lostRegion is the region whose volumes must fail over if the failure lasts, and may lose writes.
	lostRegion string
	// stopsService means that volumes need not be writable until the repair.
	stopsService bool
}

// failureKind is one entry of the random schedule.
type failureKind struct {
	name string
	// losesDisk excludes a concurrent failure or move, since the combination may need `promote --force`.
	losesDisk bool
	// selectTargets returns regions, nodes or controllers.
	selectTargets func(s *faultSchedule) []string
	inject        func(s *faultSchedule, targets []string) failure
}

var failureKinds = []failureKind{
	{"kill node", false, selectNode, killTargets},
	{"pause node", false, selectNode, pauseTargets},
	{"wipe node", true, selectNode, wipeTargets},
	{"restore node", true, selectNode, restoreTargets},
	{"kill controller", false, selectController, killTargets},
	{"pause controller", false, selectController, pauseTargets},
	{"wipe controller", true, selectController, wipeTargets},
	{"restore controller", true, selectController, restoreTargets},
	{"kill region", false, selectRegion, killTargets},
	{"pause region", false, selectRegion, pauseTargets},
	{"wipe region", true, selectRegion, wipeTargets},
	{"restore region", true, selectRegion, restoreTargets},
	{"partition region", false, selectRegion, partitionTargets},
	{"partition and kill region", false, selectRegion, partitionAndKillTargets},
	{"cut link", false, selectLink, partitionTargets},
	{"kill quorum", false, selectAllControllers, killTargets},
	{"kill cluster", false, selectAllRegions, killTargets},
}

func selectElement[Value any](s *faultSchedule, values []Value) Value {
	return values[s.random.IntN(len(values))]
}

func selectNode(s *faultSchedule) []string {
	return []string{selectElement(s, s.cluster.config.Nodes).Name}
}

func selectController(s *faultSchedule) []string {
	return []string{selectElement(s, s.cluster.config.Controllers).Name}
}

func selectRegion(s *faultSchedule) []string {
	return []string{selectElement(s, s.cluster.config.Regions)}
}

func selectLink(s *faultSchedule) []string {
	index := s.random.IntN(len(s.cluster.config.Regions))
	return slices.Delete(selectAllRegions(s), index, index+1)
}

func selectAllRegions(s *faultSchedule) []string {
	return slices.Clone(s.cluster.config.Regions)
}

func selectAllControllers(s *faultSchedule) (names []string) {
	for _, controller := range s.cluster.config.Controllers {
		names = append(names, controller.Name)
	}
	return names
}

// listProcesses returns the nodes and controllers that targets stand for.
func (s *faultSchedule) listProcesses(targets []string) (names []string) {
	for _, node := range s.cluster.config.Nodes {
		if slices.Contains(targets, node.Name) || slices.Contains(targets, node.Region) {
			names = append(names, node.Name)
		}
	}
	for _, controller := range s.cluster.config.Controllers {
		if slices.Contains(targets, controller.Name) || slices.Contains(targets, controller.Region) {
			names = append(names, controller.Name)
		}
	}
	return names
}

// runFailure records the fault's time for each region whose nodes it stops, and runs the subcommand of `local`.
func (s *faultSchedule) runFailure(subcommand string, targets []string, repairArguments ...string) failure {
	result := failure{repair: func() { s.cluster.runLocal(repairArguments[0], repairArguments[1:]...) }}
	isLinkCut := subcommand == "partition" && len(targets) == 2
	for _, target := range targets {
		if node, err := s.cluster.config.FindNode(target); err == nil {
			s.load.NoteFault(node.Region)
		} else if slices.Contains(s.cluster.config.Regions, target) && !isLinkCut {
			s.load.NoteFault(target)
			result.lostRegion, result.stopsService = target, len(targets) > 1
		}
	}
	s.cluster.runLocal(subcommand, targets...)
	return result
}

func killTargets(s *faultSchedule, targets []string) failure {
	return s.runFailure("kill", targets, append([]string{"start"}, targets...)...)
}

func pauseTargets(s *faultSchedule, targets []string) failure {
	return s.runFailure("pause", targets, append([]string{"resume"}, targets...)...)
}

func wipeTargets(s *faultSchedule, targets []string) failure {
	return s.runFailure("wipe", targets, append([]string{"start"}, targets...)...)
}

func partitionTargets(s *faultSchedule, targets []string) failure {
	return s.runFailure("partition", targets, "heal")
}

// partitionAndKillTargets lets the region acknowledge writes that cannot leave it before it dies.
func partitionAndKillTargets(s *faultSchedule, targets []string) failure {
	partition := partitionTargets(s, targets)
	time.Sleep(s.selectDuration(0, 2*time.Second))
	kill := killTargets(s, targets)
	partition.repair()
	return kill
}

// restoreTargets copies the data directories of killed processes, runs them again, and then puts the copies back.
func restoreTargets(s *faultSchedule, targets []string) failure {
	backupDirectory := s.t.TempDir()
	getDataDirectory := func(name string) string { return filepath.Join(s.cluster.directory, "data", name) }
	kill := killTargets(s, targets)
	for _, name := range s.listProcesses(targets) {
		executeProgram(nil, "cp", "-a", "--sparse=always", getDataDirectory(name), backupDirectory).requireOutput(s.t)
	}
	kill.repair()
	s.waitUntilHealed()
	s.generations = s.getGenerations()
	time.Sleep(s.selectDuration(0, 2*time.Second))
	kill = killTargets(s, targets)
	for _, name := range s.listProcesses(targets) {
		requireSuccess(s.t, os.RemoveAll(getDataDirectory(name)))
		requireSuccess(s.t, os.Rename(filepath.Join(backupDirectory, name), getDataDirectory(name)))
		s.cluster.removeRunMarker(name)
	}
	return kill
}

// degradations change a link or a clock within the documented limits. Each lasts until a later one replaces it.
var degradations = []func(s *faultSchedule) []string{
	func(s *faultSchedule) []string {
		return slices.Concat([]string{"link"}, selectLink(s), []string{
			"--rtt", s.selectDuration(20*time.Millisecond, 200*time.Millisecond).String(),
			"--loss", selectElement(s, []string{"0", "0.5", "2"}), "--bandwidth", selectElement(s, []string{"0", "3MB", "10MB"}),
		})
	},
	func(s *faultSchedule) []string {
		return []string{"clock", s.selectClockTarget(), "--offset=" + s.selectDuration(-time.Hour, time.Hour).String()}
	},
	func(s *faultSchedule) []string {
		return []string{"clock", s.selectClockTarget(), "--rate", selectElement(s, []string{"0.91", "0.91", "1", "1.09"})}
	},
}

func (s *faultSchedule) selectClockTarget() string {
	return selectElement(s, []func(*faultSchedule) []string{selectNode, selectController, selectRegion})(s)[0]
}

// selectCommand returns the arguments of a random administration command.
func (s *faultSchedule) selectCommand(allowsMove bool) []string {
	name, region := selectElement(s, s.load.GetVolumeNames()), selectRegion(s)[0]
	s.commandCount++
	commands := [][]string{
		{"snapshot", "create", name, "snapshot-" + strconv.Itoa(s.commandCount)},
		{"volume", "resize", name, "--size", fmt.Sprintf("%dGiB", 200+s.commandCount)},
	}
	if allowsMove {
		commands = append(commands, []string{"volume", "switchover", name, "--to", region}, []string{"region", "failback", region})
	}
	return selectElement(s, commands)
}
