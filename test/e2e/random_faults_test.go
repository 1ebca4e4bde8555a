package e2e_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/loadgen"
)

const (
	faultsPerCluster = 25
	// The clusters whose seed is a multiple of saturatedSeedInterval get more load than their links carry.
	saturatedSeedInterval = 4
	// The short timeouts let a failure of a few seconds end before, during or after its recovery.
	scheduleRegionTimeout = 4 * time.Second
	scheduleNodeTimeout   = 6 * time.Second
)

var (
	faultCount = flag.Int("fault-count", 8, "the number of faults of TestRandomFaults; each cluster gets at most 25")
	faultSeed  = flag.Uint64("fault-seed", 1, "the seed of the first cluster of TestRandomFaults; each further cluster adds 1")
)

// faultSchedule injects the faults of one seed. The seed fixes their kinds, targets and durations, but not the cluster's timing.
type faultSchedule struct {
	t       *testing.T
	cluster *testCluster
	load    *testLoad
	random  *rand.Rand
	// remainingKinds is the rest of a permutation of failureKinds, so that every kind occurs.
	remainingKinds                         []failureKind
	failureCount, faultCount, commandCount int
	// generations holds each volume's generation before the present failure.
	generations map[string]uint64

	mutex sync.Mutex
	// completedCommands holds the arguments of each administration command that succeeded.
	completedCommands [][]string
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for index := 0; index*faultsPerCluster < *faultCount; index++ {
		seed := *faultSeed + uint64(index)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runFaultSchedule(t, seed, min(faultsPerCluster, *faultCount-index*faultsPerCluster))
		})
	}
}

func runFaultSchedule(t *testing.T, seed uint64, expectedFaultCount int) {
	c := startCluster(t, "--region-timeout", scheduleRegionTimeout.String(), "--node-timeout", scheduleNodeTimeout.String())
	sets := buildMixedVolumeSets(c.config.Regions)
	isSaturated := seed%saturatedSeedInterval == 0
	if isSaturated {
		// Acknowledged writes then queue for the links, which puts the loss window to the test.
		sets = append(sets, loadgen.VolumeSet{Prefix: "heavy", Count: 3, Rate: 3000, WorkingSetBytes: 12 * mebibyte, ConnectionCount: 2})
		for index, region := range c.config.Regions {
			c.runLocal("link", region, c.config.Regions[(index+1)%len(c.config.Regions)], "--bandwidth", "3MB")
		}
	}
	load := c.startLoadWithOptions(loadgen.Options{Sets: sets, IsIncompressible: isSaturated})
	s := &faultSchedule{t: t, cluster: c, load: load, random: rand.New(rand.NewPCG(seed, 0))}
	s.waitUntilHealed()
	initialModes := s.getModes()
	for s.faultCount < expectedFaultCount && !t.Failed() {
		s.runRound()
		// The history's checker exempts the flushes of a volume that is listed as asynchronous.
		if modes := s.getModes(); !maps.Equal(modes, initialModes) {
			t.Errorf("the modes are %v, expected the unchanged %v", modes, initialModes)
		}
	}
	s.expectCompletedCommandsToPersist()
	_, verdict := s.load.stopAndCheck()
	c.verifyVolumes()
	var cases []string
	for _, promise := range verdict.Promises {
		cases = append(cases, fmt.Sprintf("%s=%d", promise.Name, promise.CaseCount))
	}
	t.Logf("faults=%d failures=%d commands=%d completed_commands=%d; cases: %s",
		s.faultCount, s.failureCount, s.commandCount, len(s.completedCommands), strings.Join(cases, " "))
}

// buildMixedVolumeSets returns, for each region, plain volumes of both modes and a group that mixes them.
func buildMixedVolumeSets(regions []string) (sets []loadgen.VolumeSet) {
	for _, region := range regions {
		for _, group := range []string{"", region + "-group"} {
			for _, mode := range []string{"async", "sync"} {
				prefix, count := region+"-"+mode, 2
				if group != "" {
					prefix, count = group+"-"+mode, 1
				}
				sets = append(sets, loadgen.VolumeSet{
					Prefix: prefix, Count: count, Region: region, Group: group, Mode: mode,
					Rate: 30, Skew: 0.8, WorkingSetBytes: uint64(2*count) * mebibyte, ConnectionCount: 3,
				})
			}
		}
	}
	return sets
}

func (s *faultSchedule) selectDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}

func (s *faultSchedule) logStep(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// runRound injects one failure or two overlapping ones during administration commands, repairs them, and waits for the cluster to heal.
func (s *faultSchedule) runRound() {
	if s.random.IntN(2) == 0 {
		arguments := selectElement(s, degradations)(s)
		s.logStep("%s", strings.Join(arguments, " "))
		s.cluster.runLocal(arguments[0], arguments[1:]...)
		s.faultCount++
	}
	if len(s.remainingKinds) == 0 {
		s.remainingKinds = slices.Clone(failureKinds)
		s.random.Shuffle(len(failureKinds), func(i, j int) { s.remainingKinds[i], s.remainingKinds[j] = s.remainingKinds[j], s.remainingKinds[i] })
	}
	kind := s.remainingKinds[0]
	s.remainingKinds = s.remainingKinds[1:]
	s.generations = s.getGenerations()
	earlierReports := s.cluster.listFailovers()

	var commands sync.WaitGroup
	defer commands.Wait()
	hasMove := false
	for range s.random.IntN(3) {
		arguments, delay := s.selectCommand(!kind.losesDisk), s.selectDuration(0, 2*time.Second)
		hasMove = hasMove || arguments[1] == "switchover" || arguments[1] == "failback"
		commands.Go(func() { s.runCommand(delay, arguments) })
	}
	time.Sleep(s.selectDuration(0, time.Second))

	targets := kind.selectTargets(s)
	failures := []failure{s.injectFailure(kind, targets)}
	secondKind := selectElement(s, failureKinds)
	secondTargets := secondKind.selectTargets(s)
	isTargetShared := slices.ContainsFunc(s.listProcesses(secondTargets), func(name string) bool { return slices.Contains(s.listProcesses(targets), name) })
	isPausedAndKilled := isTargetShared && strings.HasPrefix(kind.name, "pause") != strings.HasPrefix(secondKind.name, "pause")
	if !kind.losesDisk && !secondKind.losesDisk && !isPausedAndKilled {
		time.Sleep(s.selectDuration(0, scheduleNodeTimeout))
		failures = append(failures, s.injectFailure(secondKind, secondTargets))
	}

	isSingle, duration := len(failures) == 1, s.selectDuration(0, scheduleNodeTimeout+time.Second)
	// A volume that has just moved has no synchronized mirror yet, and then waits for its node.
	if isLasting := s.random.IntN(2) == 0; isLasting && isSingle && !hasMove && !failures[0].stopsService {
		s.expectServiceDespite(failures[0])
	} else {
		time.Sleep(duration)
	}
	for _, index := range s.random.Perm(len(failures)) {
		s.logStep("repair failure %d", index+1)
		failures[index].repair()
		time.Sleep(s.selectDuration(0, time.Second))
	}
	commands.Wait()
	s.waitUntilHealed()
	s.expectNoExemption(earlierReports, kind)
	if generations := s.getGenerations(); isSingle && failures[0].lostRegion == "" && !maps.Equal(generations, s.generations) {
		s.t.Errorf("after %s %v the generations are %v, expected the unchanged %v", kind.name, targets, generations, s.generations)
	}
}

// expectNoExemption checks the two fields with which a new report would exempt itself from the history's checks.
func (s *faultSchedule) expectNoExemption(earlierReports []*epochvolv1.Failover, kind failureKind) {
	for _, report := range s.cluster.listFailovers() {
		isEarlier := slices.ContainsFunc(earlierReports, func(earlier *epochvolv1.Failover) bool {
			return earlier.GetVolume() == report.GetVolume() && earlier.GetNewEpoch() == report.GetNewEpoch()
		})
		if !isEarlier && (len(report.GetVoidGuarantees()) > 0 || report.GetItemizationNote() != "" && !kind.losesDisk) {
			s.t.Errorf("after %s the report is {%v}, expected no void guarantee, and every lost write listed", kind.name, report)
		}
	}
}

func (s *faultSchedule) injectFailure(kind failureKind, targets []string) failure {
	s.logStep("%s %v", kind.name, targets)
	s.faultCount++
	s.failureCount++
	return kind.inject(s, targets)
}

// runCommand tolerates a refusal, since a failure may make the command impossible.
func (s *faultSchedule) runCommand(delay time.Duration, arguments []string) {
	time.Sleep(delay)
	result := s.cluster.tryCommand(arguments...)
	s.logStep("%s: error: %v %s", result.commandLine, result.err, strings.TrimSpace(result.stderr))
	if crashPattern.MatchString(result.stderr) {
		s.t.Error(result)
	}
	if result.err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.completedCommands = append(s.completedCommands, arguments)
	}
}

// expectServiceDespite checks that every volume is writable within the promised time, before the failure is repaired.
func (s *faultSchedule) expectServiceDespite(f failure) {
	deadline := time.Now().Add(promisedRecoveryTime)
	waitUntil(s.t, "no volume is in the lost region "+f.lostRegion, func() error {
		for _, volume := range s.load.GetVolumeStatistics() {
			if volume.Region == f.lostRegion {
				return fmt.Errorf("volume is %+v", volume)
			}
		}
		return nil
	})
	s.load.waitUntilWritable()
	if delay := time.Since(deadline); delay > 0 {
		s.t.Errorf("the volumes became writable %s after the promised %s", delay, promisedRecoveryTime)
	}
}

// waitUntilHealed waits until the cluster, without an operator, tolerates the next failure.
func (s *faultSchedule) waitUntilHealed() {
	c := s.cluster
	for _, controller := range c.config.Controllers {
		c.waitUntilReady(controller.APIAddress)
	}
	for _, node := range c.config.Nodes {
		c.waitUntilReady(node.ControlAddress)
	}
	s.load.waitUntilWritable()
	waitUntil(s.t, "the cluster has healed", func() error {
		status := c.getStatus()
		for _, region := range status.GetRegions() {
			if region.GetState() != "active" {
				return fmt.Errorf("region is {%v}", region)
			}
		}
		for _, node := range status.GetNodes() {
			if node.GetState() != "up" {
				return fmt.Errorf("node is {%v}", node)
			}
		}
		if status.GetOpenFailoverCount() != status.GetPermanentlyOpenFailoverCount() {
			return fmt.Errorf("%d failover reports are open", status.GetOpenFailoverCount())
		}
		return c.checkVolumes(func(v *volume) bool {
			return hasCompleteStandby(v) && v.GetWitnessNode() != "" && v.GetIsMirrorSynchronized() && v.GetTargetRegion() == ""
		})
	})
	requireSuccess(s.t, s.load.GetError())
	s.logStep("healed")
}

func (s *faultSchedule) getGenerations() map[string]uint64 {
	generations := map[string]uint64{}
	for _, v := range s.cluster.listVolumes() {
		generations[v.Name] = v.Generation
	}
	return generations
}

func (s *faultSchedule) getModes() map[string]string {
	modes := map[string]string{}
	for _, v := range s.cluster.listVolumes() {
		modes[v.Name] = v.Mode
	}
	return modes
}

// expectCompletedCommandsToPersist checks that no failure has undone a snapshot or a resize. The history checks their content.
func (s *faultSchedule) expectCompletedCommandsToPersist() {
	for _, arguments := range s.completedCommands {
		switch name := arguments[2]; arguments[1] {
		case "create":
			s.cluster.runCommand("snapshot", "uri", name, arguments[3])
		case "resize":
			expectedSize, err := config.ParseByteSize(arguments[4])
			requireSuccess(s.t, err)
			if size := s.cluster.getVolume(name).GetSizeBytes(); size < uint64(expectedSize) {
				s.t.Errorf("volume %s has size=%d, expected at least %s", name, size, expectedSize)
			}
		}
	}
}
