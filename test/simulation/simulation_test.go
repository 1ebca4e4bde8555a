package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const (
	regionCount = 3
	// maxHostCount covers seven nodes and one controller in each region.
	maxHostCount = 8 * regionCount
	// maxEventCount ends a run that makes no progress in virtual time.
	maxEventCount      = 20_000_000
	smallCapacityBytes = 6 << 20
)

var regionNames = []string{"east", "north", "west"}

// settings are the parameters of one run. chooseSettings derives them from the seed.
type settings struct {
	nodesPerRegion      int
	hasMirror           bool
	timeouts            config.Timeouts
	backfillRate        uint64
	maxRetainedBytes    uint64
	scrubRate           uint64
	capacityBytes       uint64
	checkpointBytes     uint64
	tailCacheBytes      uint64
	leafVersionCount    int
	maxDiskLatency      time.Duration
	operationInterval   time.Duration
	maxWriteBlockCount  int
	preemptionPercent   int
	callFaultPercent    int
	ambiguousPercent    int
	faultTriggerPercent int
	// hasOverlappingDisks gives each process an overlappingDisk. Without one, every commit blocks a thread.
	hasOverlappingDisks bool
}

// simulation is one run.
type simulation struct {
	settings
	random  *rand.Rand
	now     time.Duration
	events  eventQueue
	trace   io.Writer
	failure error
	isDone  bool
	// pathCounts counts how often the run reached each named code path.
	pathCounts map[string]int

	runnable []*process
	// tasks runs the workload, the faults and the checks, on a process that has no fault.
	tasks *eventloop.Scheduler

	cluster *config.Cluster
	network networkState
	nodes   []*node
	quorum  quorumState
	groups  []*groupModel
	clients clientState
	faults  faultState
	// storeContents has an entry for each process that has served, in that order.
	storeContents []*storeContents
	rebuilds      rebuildState
	// divergentNode, unless it is nil, has a replica that the scenario has made incorrect.
	divergentNode *node
	// divergentCopyNodes may be filled from divergentNode.
	divergentCopyNodes []*node
}

type event struct {
	time   time.Duration
	number uint64
	// process is nil for an event of the environment.
	process  *process
	callback func()
}

// eventQueue is a binary heap by time, and then by order of insertion. container/heap would allocate for each event.
type eventQueue struct {
	items       []event
	pushedCount uint64
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.number < other.number
}

func (q *eventQueue) pushEvent(item event) {
	q.pushedCount++
	item.number = q.pushedCount
	index := len(q.items)
	q.items = append(q.items, item)
	for ; index > 0 && item.isBefore(&q.items[(index-1)/2]); index = (index - 1) / 2 {
		q.items[index] = q.items[(index-1)/2]
	}
	q.items[index] = item
}

func (q *eventQueue) popEvent() event {
	count := len(q.items) - 1
	first, last := q.items[0], q.items[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.items[child+1].isBefore(&q.items[child]) {
			child++
		}
		if !q.items[child].isBefore(&last) {
			break
		}
		q.items[index], index = q.items[child], child
	}
	q.items[index], q.items[count] = last, event{}
	q.items = q.items[:count]
	return first
}

// newSimulation returns a run whose settings may be changed before runScript. trace may be nil.
func newSimulation(seed uint64, trace io.Writer) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0x5eed)), trace: trace, pathCounts: map[string]int{}}
	s.chooseSettings()
	s.hasOverlappingDisks = *overlapsAllDisks
	return s
}

func (s *simulation) chooseSettings() {
	regionTimeout := chooseItem(s, 2*time.Second, 2*time.Second, 3*time.Second, 5*time.Second)
	s.settings = settings{
		nodesPerRegion: chooseItem(s, 1, 2, 3), hasMirror: s.hasChance(85),
		timeouts: config.Timeouts{
			RegionTimeout: regionTimeout, NodeTimeout: regionTimeout + s.chooseDuration(time.Second, 3*time.Second),
			RebuildDelay: chooseItem(s, 3*time.Second, 6*time.Second, 10*time.Minute),
		},
		backfillRate: chooseItem[uint64](s, 48<<10, 128<<10, 256<<20), scrubRate: chooseItem[uint64](s, 0, 0, 8<<20),
		capacityBytes: chooseItem[uint64](s, smallCapacityBytes, 16<<20), checkpointBytes: chooseItem[uint64](s, 64<<10, 256<<10, 0),
		tailCacheBytes: chooseItem[uint64](s, 1, 0), maxDiskLatency: chooseItem(s, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond),
		operationInterval:  chooseItem(s, 80*time.Millisecond, 200*time.Millisecond, 500*time.Millisecond),
		maxWriteBlockCount: chooseItem(s, 1, 2, 4, 24), preemptionPercent: chooseItem(s, 0, 0, 3),
		callFaultPercent: chooseItem(s, 0, 0, 2, 10), ambiguousPercent: chooseItem(s, 0, 0, 10, 30), faultTriggerPercent: chooseItem(s, 0, 10, 30),
	}
}

// runScript starts the cluster and runs until script returns or a check fails.
func (s *simulation) runScript(script func(*eventloop.Task)) (err error) {
	defer func() {
		if value := recover(); value != nil {
			s.reportFailure("panic: %v\n%s", value, debug.Stack())
		} else {
			s.stopProcesses()
		}
		err = s.failure
	}()
	s.writeTrace("settings: %+v", s.settings)
	s.tasks = eventloop.NewScheduler(&process{simulation: s, name: "script", clockRate: 1})
	s.startCluster()
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		script(task)
		s.isDone = true
	})
	for !s.isDone {
		s.runProcesses()
		next := s.events.popEvent()
		if s.now = next.time; next.process != nil {
			next.process.PostCallback(next.callback)
		} else {
			next.callback()
		}
		if next.number > maxEventCount {
			s.reportFailure("the run exceeded %d events", maxEventCount)
		}
	}
	return nil
}

func (s *simulation) startCluster() {
	s.cluster = config.NewCluster()
	s.cluster.ClusterID, s.cluster.Regions, s.cluster.Timeouts, s.cluster.Replication.Mirror = "simulation", regionNames, s.timeouts, s.hasMirror
	s.initializeNetwork()
	for region := range regionCount {
		for index := range s.nodesPerRegion {
			s.addNode(region, fmt.Sprintf("%s-%d", regionNames[region], index+1))
		}
	}
	s.startQuorum()
}

// stopProcesses ends every coroutine of the run.
func (s *simulation) stopProcesses() {
	s.trace = nil
	s.tasks.StopTasks()
	for _, n := range s.nodes {
		n.stopProcess()
	}
	for _, t := range s.quorum.terms {
		t.stopTerm()
	}
}

// scheduleEvent runs callback outside any process after delay.
func (s *simulation) scheduleEvent(delay time.Duration, callback func()) {
	s.events.pushEvent(event{time: s.now + delay, callback: callback})
}

// reportFailure ends the run. Only the first failure is kept.
func (s *simulation) reportFailure(format string, arguments ...any) {
	if !s.isDone {
		s.isDone, s.failure = true, fmt.Errorf("at %.3fs: %s", s.now.Seconds(), fmt.Sprintf(format, arguments...))
		s.writeTrace("FAILURE %v", s.failure)
	}
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) countPath(name string) { s.pathCounts[name]++ }

func (s *simulation) hasChance(percent int) bool { return percent > 0 && s.random.IntN(100) < percent }

func (s *simulation) chooseDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// chooseItem returns a random one of items, or the zero value if there is none.
func chooseItem[T any](s *simulation, items ...T) (item T) {
	if len(items) > 0 {
		item = items[s.random.IntN(len(items))]
	}
	return item
}

// logHandler writes a process's log to the trace, and counts each warning and error as a path.
type logHandler struct{ process *process }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return !h.process.isDead && (level >= slog.LevelWarn || h.process.simulation.trace != nil)
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	s := h.process.simulation
	if record.Level >= slog.LevelWarn {
		s.countPath("log: " + record.Message)
		s.observeEviction(h.process.name, record)
	}
	for attribute := range record.Attrs {
		if corruption, isUnrepaired := attribute.Value.Any().(*store.CorruptionError); isUnrepaired {
			s.observeRepairFailure(corruption)
		}
	}
	if s.trace != nil {
		text := record.Message
		for attribute := range record.Attrs {
			text += " " + attribute.String()
		}
		s.writeTrace("%s %s: %s", h.process.name, record.Level, text)
	}
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h logHandler) WithGroup(string) slog.Handler { return h }
