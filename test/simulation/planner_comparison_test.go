package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/epochvol/epochvol/internal/wire"
)

var comparesPlanners = flag.Bool("compare-planners", false, "print how the reconciler's plans differ from the planner's")

// plannerDifferences counts each kind of difference once for each version of a record.
// The empty kind is an agreement.
var plannerDifferences = struct {
	sync.Mutex
	counts map[string]int
}{counts: map[string]int{}}

// createComparisonRecorder returns coordinator.Options.RecordComparison.
func (s *simulation) createComparisonRecorder() func(*wire.GroupRecord, string) {
	if !*comparesPlanners {
		return nil
	}
	type occurrence struct {
		groupID, version uint64
		difference       string
	}
	isCounted := map[occurrence]bool{}
	return func(record *wire.GroupRecord, difference string) {
		key := occurrence{record.Id, record.Version, difference}
		if isCounted[key] {
			return
		}
		isCounted[key] = true
		plannerDifferences.Lock()
		defer plannerDifferences.Unlock()
		plannerDifferences.counts[difference]++
	}
}

func printPlannerDifferences() {
	counts := plannerDifferences.counts
	compareKinds := func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }
	for _, kind := range slices.SortedFunc(maps.Keys(counts), compareKinds) {
		fmt.Printf("%8d  %s\n", counts[kind], cmp.Or(kind, "identical"))
	}
}
