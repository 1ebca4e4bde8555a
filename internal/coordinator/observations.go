package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// No transaction changes a volume's protection or a node's state, or makes a volume writable. The
// coordinator observes those, and records how they differ from the last event or from the incident.

const (
	observationInterval = time.Second
	// maxObservationCount keeps a record of events within one proposal of the usual size.
	maxObservationCount = 400
)

func (c *Coordinator) runObserver(task *eventloop.Task) {
	for {
		if c.checkReady() == nil {
			c.recordObservations(task)
		}
		task.SleepFor(observationInterval)
	}
}

func (c *Coordinator) recordObservations(task *eventloop.Task) {
	now := c.getTime()
	c.updateIncidents(now)
	var transactions []quorum.Transaction
	for events := range slices.Chunk(append(c.observeNodes(now), c.observeProtection(now)...), maxObservationCount) {
		transactions = append(transactions, c.addEvents(quorum.Transaction{}, events...))
	}
	c.commitTransactions(task, transactions...)
	c.incidents.StoreChanges(func(changes []quorum.Transaction) []error { return c.commitTransactions(task, changes...) })
	for {
		eviction, isDue := c.eventLog.PlanEviction()
		if !isDue || c.commitTransactions(task, eviction)[0] != nil {
			return
		}
	}
}

// observeNodes returns an event for each node whose state is not the recorded one, which is at first "up".
func (c *Coordinator) observeNodes(now time.Duration) (events []*wire.StoredEvent) {
	for _, n := range c.nodeList {
		state, cause := c.getNodeState(n, now), string(n.getHealth(now))
		observed := strings.TrimSpace(state + " " + cause)
		isUndecided := state == "unknown" || n.record.StoreId == 0 || n.isConnecting(now)
		if isUndecided || observed == cmp.Or(c.recordedNodeStates[n.record.Name], "up") {
			continue
		}
		event := c.encodeEvent(&epochvolv1.Event{
			Type: epochvolv1.EventNode, Node: n.record.Name, Region: n.record.Region, State: state, Reason: cause,
		})
		event.ObservedNode, event.ObservedState = n.record.Name, observed
		events = append(events, event)
	}
	return events
}

// noteProtection queues g for observeProtection if its status differs from the recorded protection.
func (c *Coordinator) noteProtection(g *group) {
	if protectionNames[c.getProtection(g, g.status)] != g.getRecordedProtection() {
		c.protectionChanges[g.record.Id] = g
	}
}

func (g *group) getRecordedProtection() string { return cmp.Or(g.recordedProtection, "protected") }

// observeProtection returns the events of the groups whose protection is known and is not the recorded one.
// If they fail to commit, the next status queues the group again.
func (c *Coordinator) observeProtection(now time.Duration) (events []*wire.StoredEvent) {
	for _, id := range slices.Sorted(maps.Keys(c.protectionChanges)) {
		g := c.protectionChanges[id]
		status := c.getStatus(g, now)
		protection := c.getProtection(g, status)
		// An owner that has not served yet has heard no follower.
		isUndecided := g.isDeleted || status.GetForkConfirmedNanoseconds() == 0 ||
			protection == wire.Protection_PROTECTION_UNKNOWN
		if isUndecided || protectionNames[protection] == g.getRecordedProtection() {
			continue
		}
		for _, volume := range g.record.Volumes {
			event := c.encodeVolumeEvent(g.record, volume,
				&epochvolv1.Event{Type: epochvolv1.EventProtection, State: protectionNames[protection]})
			event.ObservedState = protectionNames[protection]
			events = append(events, event)
		}
	}
	clear(c.protectionChanges)
	return events
}

// applyEventRecords advances the log, and the recorded states. The cache has the rest of update.
func (c *Coordinator) applyEventRecords(update quorum.Update) error {
	events, err := c.eventLog.ApplyUpdate(update)
	if update.IsSnapshot {
		c.tenantChanges = tenantChangeIndex{changeTimes: map[string]int64{}, isTruncated: c.eventLog.HasEvictedEvents()}
	}
	for _, event := range events {
		err = cmp.Or(err, c.tenantChanges.addEvent(event))
		if event.ObservedState == "" {
			continue
		}
		if event.ObservedNode != "" {
			c.recordedNodeStates[event.ObservedNode] = event.ObservedState
			continue
		}
		decoded := &epochvolv1.Event{}
		err = cmp.Or(err, proto.Unmarshal(event.Encoded, decoded))
		if g := c.findByName(quorum.TableVolumeNames, event.Volume); g != nil && !c.isNameReused(event.Volume, decoded.VolumeId) {
			g.recordedProtection = event.ObservedState
		}
	}
	return err
}
