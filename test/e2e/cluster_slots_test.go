package e2e_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A free slot goes to the waiting test that took longest in a recorded run, so that no long test
// is left for the end. EPOCHVOL_TEST_RECORD_DURATIONS=1 makes a complete run record its durations.
const (
	durationsPath = "testdata/durations.txt"
	// minRecordedDuration omits the tests whose order does not matter.
	minRecordedDuration = time.Minute
)

type slotRequest struct {
	expectedDuration time.Duration
	granted          chan struct{}
}

// slotQueue limits the number of clusters that run at once.
type slotQueue struct {
	mutex     sync.Mutex
	freeCount int
	requests  []slotRequest
	// The keys of both maps are the names of tests.
	expectedDurations, actualDurations map[string]time.Duration
}

func newSlotQueue(slotCount int, expectedDurations map[string]time.Duration) *slotQueue {
	return &slotQueue{freeCount: slotCount, expectedDurations: expectedDurations, actualDurations: map[string]time.Duration{}}
}

// requestSlot returns a channel that is closed once the test has a slot.
func (q *slotQueue) requestSlot(name string) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request := slotRequest{q.expectedDurations[name], make(chan struct{})}
	q.requests = append(q.requests, request)
	q.grantSlots()
	return request.granted
}

func (q *slotQueue) releaseSlot(name string, duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.actualDurations[name] = duration
	q.freeCount++
	q.grantSlots()
}

func (q *slotQueue) grantSlots() {
	slices.SortStableFunc(q.requests, func(a, b slotRequest) int { return cmp.Compare(b.expectedDuration, a.expectedDuration) })
	for ; q.freeCount > 0 && len(q.requests) > 0; q.freeCount-- {
		close(q.requests[0].granted)
		q.requests = q.requests[1:]
	}
}

func readDurations() (map[string]time.Duration, error) {
	content, err := os.ReadFile(durationsPath)
	if err != nil {
		return nil, err
	}
	durations := map[string]time.Duration{}
	for line := range strings.Lines(string(content)) {
		name, duration, _ := strings.Cut(strings.TrimSpace(line), " ")
		if durations[name], err = time.ParseDuration(duration); err != nil {
			return nil, fmt.Errorf("read the duration of %s in %s: %w", name, durationsPath, err)
		}
	}
	return durations, nil
}

func (q *slotQueue) writeDurations() error {
	var content strings.Builder
	for _, name := range slices.Sorted(maps.Keys(q.actualDurations)) {
		if duration := q.actualDurations[name]; duration >= minRecordedDuration {
			fmt.Fprintln(&content, name, duration.Round(10*time.Second))
		}
	}
	return os.WriteFile(durationsPath, []byte(content.String()), 0o600)
}

// runTestsInSlots is m.Run with clusterSlots.
func runTestsInSlots(m *testing.M) (exitCode int, _ error) {
	durations, err := readDurations()
	if err != nil {
		return 1, err
	}
	clusterSlots = newSlotQueue(clusterSlotCount, durations)
	// The slots limit the concurrency. Package testing would hide the later tests from the queue.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		return 1, err
	}
	exitCode = m.Run()
	if os.Getenv("EPOCHVOL_TEST_RECORD_DURATIONS") != "" {
		err = clusterSlots.writeDurations()
	}
	return exitCode, err
}

// acquireClusterSlot makes the test parallel, and waits for free cores.
func acquireClusterSlot(t *testing.T) {
	markParallel(t)
	<-clusterSlots.requestSlot(t.Name())
	startTime := time.Now()
	t.Cleanup(func() { clusterSlots.releaseSlot(t.Name(), time.Since(startTime)) })
}

func TestLongestWaitingTestGetsTheNextSlot(t *testing.T) {
	queue := newSlotQueue(1, map[string]time.Duration{"long": time.Hour, "short": time.Minute})
	grants := map[string]<-chan struct{}{}
	for _, name := range []string{"first", "unrecorded", "short", "long"} {
		grants[name] = queue.requestSlot(name)
	}
	for _, expected := range []string{"first", "long", "short", "unrecorded"} {
		for name, granted := range grants {
			isGranted := false
			select {
			case <-granted:
				isGranted = true
			default:
			}
			if isGranted != (name == expected) {
				t.Fatalf("%s has isGranted=%t, expected only %s to have a slot", name, isGranted, expected)
			}
		}
		delete(grants, expected)
		queue.releaseSlot(expected, 0)
	}
}
