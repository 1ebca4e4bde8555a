package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const fixedSeedCount = 300

var (
	seedCount       = flag.Uint64("seeds", fixedSeedCount, "number of seeds to run")
	firstSeed       = flag.Uint64("first-seed", 1, "first seed to run")
	isTraced        = flag.Bool("print-trace", false, "print every step of the first seed, and run no other")
	maxFailureCount = flag.Int("max-failures", 10, "number of failed seeds after which the run stops")

	overlapsAllDisks = flag.Bool("overlapping-disks", false, "use an overlappingDisk in every seed and scenario")
)

// requiredPaths are what the fixed seeds must reach, so that a change cannot make the simulation vacuous.
var requiredPaths = []string{
	"failover: region_loss", "failover: node_loss", "failover: disk_loss", "failover: promote", "repeated failover", "switchover",
	"recovery to the same owner", "lossless failover through a mirror", "volumes writable during a region loss", "seal with an unexpired lease",
	"failover lost acknowledged writes", "report itemized", "report cannot be itemized", "lost write listed", "outdated export name refused",
	"forced promotion voided a guarantee", "fetch", "backfill transferred data", "hole closed", "witness released",
	"fork confirmed on the lease session", "offered tail stored",
	"is_full_witness becomes true", "is_full_witness becomes false", "full witness promoted",
	"two followers share a region",
	"standby and witness exchange roles", "follower becomes FOLLOWER_STATE_RETIRED", "follower becomes FOLLOWER_STATE_COUNTED", "resynchronization checked",
	"ambiguous transaction committed", "stale coordinator committed", "transaction conflict", "leader change",
	"power loss inside a disk operation", "store failure", "disk restored", "new store ID", "write refused for lack of space",
	"garbage collection relocated data", "durability probe", "synchronous reply", "snapshot read", "drill read", "group deleted", "node removed",
	"deletion sealed on a follower", "deleted name reused", "listing checked", "delayed copy of a request answered",
	"takeover", "takeover across a change of epoch", "fenced holder refused", "client of a held volume refused",
	"quorum rebuilt", "synchronous reply after an update", "quota checked",
	"host may answer flushes",
	"return to the node", "return to the region",
	"mirror promoted: node_loss", "mirror promoted: handover", "owner fenced in memory",
	"resent write waited for its first attempt", "resent write had lost its reply",
	"resent write inherited by the same node", "resent write inherited by another node",
	"two commits in flight", "later commit durable first",
	"lost write compared with the report's lower bound", "acknowledgements compared with the report's upper bound",
}

// About 1% of the seeds reach each of rarePaths, so the fixed seeds could miss one by chance.
// A scenario requires each with requirePath, and so does a run of at least minLongSeedCount seeds.
var rarePaths = []string{
	"fork decreased", "log: repaired a corrupt block", "write acknowledged beside an unrevoked host",
	"handover from a stopping node",
}

const minLongSeedCount = 5000

func TestMain(m *testing.M) {
	pool.EnablePoisoning()
	// A seed's live heap is tiny, so without ballast the collector would run after every few seeds.
	// A memory limit would instead make it run continuously in the scenarios that hold much data.
	ballast := make([]byte, (runtime.GOMAXPROCS(0)+2)*48<<20)
	exitCode := m.Run()
	runtime.KeepAlive(ballast)
	os.Exit(exitCode)
}

// startWorkload creates groups, and starts the clients and the checks of the replicas.
func (s *simulation) startWorkload(task *eventloop.Task, groupCount int) {
	s.waitUntil(task, recoveryTimeout, func() error {
		for len(s.groups) < groupCount {
			if err := s.createRandomVolumes(task); err != nil {
				return err
			}
		}
		return nil
	})
	s.tasks.SpawnTask(s.runClients)
	for range 2 {
		s.tasks.SpawnTask(s.runSessions)
	}
	s.tasks.SpawnTask(s.runReplicaChecks)
}

// runRandomScript runs random faults and then checks liveness. Some seeds first lose one region of a healthy cluster.
func (s *simulation) runRandomScript(task *eventloop.Task) {
	s.startWorkload(task, chooseItem(s, 1, 1, 2, 3))
	task.SleepFor(s.chooseDuration(0, 2*time.Second))
	duration := chooseItem(s, 6*time.Second, 12*time.Second, 24*time.Second)
	if s.hasChance(10) {
		s.checkRegionFailover(task)
		duration /= 2
	} else if s.hasChance(6) {
		s.checkQuorumRebuild(task)
		duration /= 2
	}
	if s.hasChance(12) {
		s.tasks.SpawnTask(s.runModeSwitches)
	}
	s.runFaults(task, duration)
	s.checkLiveness(task)
}

// checkRegionFailover requires every volume to be writable while one region stays lost, and within the loss window.
func (s *simulation) checkRegionFailover(task *eventloop.Task) {
	s.waitUntil(task, recoveryTimeout, func() error { return s.checkRepaired(task) })
	task.SleepFor(s.chooseDuration(0, time.Second))
	region, failureTime := s.findNode(chooseItem(s, s.groups...).record.Owner.Node).region, s.now
	s.writeTrace("FAULT region %s is lost", regionNames[region])
	chooseItem(s, s.cutRegionPower, s.isolateRegion)(region, 2*recoveryTimeout)
	for _, g := range s.groups {
		s.waitUntil(task, recoveryTimeout-(s.now-failureTime), func() error {
			if g.record.Owner.Region == regionNames[region] {
				return fmt.Errorf("%s is still owned by the lost region", g.name)
			}
			return s.checkWritable(task, g)
		})
		for _, e := range g.epochs[:len(g.epochs)-1] {
			if lost := e.listLostWrites(); len(lost) > 0 && failureTime-lost[0].acknowledgeTime >= lossWindow {
				s.reportFailure("%s lost sequence %d, which was acknowledged %s before the failure", e, lost[0].sequence, failureTime-lost[0].acknowledgeTime)
			}
		}
	}
	if s.quorum.regions[region].state != wire.RegionState_REGION_STATE_FAILED {
		s.reportFailure("the lost region %s is %s", regionNames[region], s.quorum.regions[region].state)
	}
	s.countPath("volumes writable during a region loss")
	s.endAllFaults()
}

// checkQuorumRebuild loses the quorum under load, perhaps with a region. The recoveries that follow meet the random faults.
func (s *simulation) checkQuorumRebuild(task *eventloop.Task) {
	s.waitUntil(task, recoveryTimeout, func() error { return s.checkRepaired(task) })
	task.SleepFor(time.Second)
	s.loseQuorum()
	if s.hasChance(50) {
		chooseItem(s, s.cutRegionPower, s.isolateRegion)(s.random.IntN(regionCount), s.chooseDuration(0, 20*time.Second))
	}
	s.rebuildQuorum(task)
}

func (s *simulation) rebuildQuorum(task *eventloop.Task) {
	request := &epochvolv1.RebuildQuorumRequest{RequestId: 1}
	s.waitUntil(task, recoveryTimeout, func() error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).RebuildQuorum, request)
		return err
	})
	for _, g := range s.listLiveGroups() {
		if s.quorum.values[quorum.GetGroupKey(uint64(g.id))].Revision == 0 {
			s.reportFailure("the rebuilt quorum lacks %s", g.name)
		}
	}
	s.countPath("quorum rebuilt")
}

// getTraceWriter returns nil unless -print-trace is set.
func getTraceWriter() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func runSeed(seed uint64, trace io.Writer) (*simulation, error) {
	s := newSimulation(seed, trace)
	if seed%3 == 0 { // The small volumes then have trees of several levels.
		s.leafVersionCount = 4
	}
	if seed%2 == 0 {
		s.hasOverlappingDisks = true
	}
	return s, s.runScript(s.runRandomScript)
}

func TestSeeds(t *testing.T) {
	if *isTraced {
		if _, err := runSeed(*firstSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		mutex                  sync.Mutex
		workers                sync.WaitGroup
		nextIndex              atomic.Uint64
		failureCount, runCount int
		virtualTime            time.Duration
		seedCountsByPath       = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < *seedCount; index = nextIndex.Add(1) - 1 {
				s, err := runSeed(*firstSeed+index, nil)
				mutex.Lock()
				runCount, virtualTime = runCount+1, virtualTime+s.now
				for path := range s.pathCounts {
					seedCountsByPath[path]++
				}
				if err != nil {
					t.Errorf("seed %d failed %v", *firstSeed+index, err)
					if failureCount++; failureCount >= *maxFailureCount {
						nextIndex.Store(*seedCount)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	if failureCount > 0 {
		t.Fatalf("%d of %d seeds failed. To trace one: go test ./test/simulation -v -run TestSeeds -print-trace -first-seed SEED", failureCount, runCount)
	}
	var table strings.Builder
	for _, path := range slices.Sorted(maps.Keys(seedCountsByPath)) {
		_, _ = fmt.Fprintf(&table, "\n%8d %s", seedCountsByPath[path], path)
	}
	t.Logf("%d seeds passed in %s of virtual time. Seeds that reached each path:%s", runCount, virtualTime.Round(time.Second), &table)
	var expectedPaths []string
	if *seedCount >= minLongSeedCount {
		expectedPaths = slices.Concat(requiredPaths, rarePaths)
	} else if *firstSeed == 1 && *seedCount >= fixedSeedCount {
		expectedPaths = requiredPaths
	}
	for _, path := range expectedPaths {
		if seedCountsByPath[path] == 0 {
			t.Errorf("no seed reached the path %q", path)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var firstTrace, secondTrace bytes.Buffer
			first, _ := runSeed(seed, &firstTrace)
			_, _ = runSeed(seed, &secondTrace)
			if !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
				t.Fatalf("two traces of seed %d differ", seed)
			}
			if untraced, _ := runSeed(seed, nil); untraced.now != first.now || untraced.events.pushedCount != first.events.pushedCount {
				t.Fatalf("seed %d has %d events with a trace and %d without", seed, first.events.pushedCount, untraced.events.pushedCount)
			}
		})
	}
}
