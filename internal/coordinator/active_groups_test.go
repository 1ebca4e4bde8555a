package coordinator

import (
	"testing"
	"time"
)

func TestPlannerVisitsOnlyTheGroupsOfASilentNode(t *testing.T) {
	m := newLoadedFleetModel(t, 8, 40)
	m.runFor(10 * time.Second)
	c := m.coordinator
	if count := len(c.activeGroups); count != 0 {
		t.Fatalf("%d groups of a steady fleet are active, expected 0", count)
	}
	name := formatModelNode("east", 0)
	m.nodes[name].downTime = m.now
	m.runFor(replyTimeout + time.Second)
	if count := len(c.activeGroups); count == 0 || count > len(c.groups)/2 {
		t.Errorf("%d of %d groups are active, expected those of node %s", count, len(c.groups), name)
	}
}

// BenchmarkSteadyFleet measures one second of 40,000 volumes on 300 nodes, the model included.
func BenchmarkSteadyFleet(b *testing.B) {
	m := newLoadedFleetModel(b, 100, 13_333)
	for b.Loop() {
		m.runFor(time.Second)
	}
}
