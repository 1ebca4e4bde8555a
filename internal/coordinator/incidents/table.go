// Package incidents keeps one record for each failure of a region, a failure domain or a node, and
// sums its failovers.
//
// The active controller changes the table in memory, and then stores it. The next controller derives
// what was not stored yet again: each failover report names its incident.
package incidents

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// Beyond either bound the oldest incident is deleted, unless it is the only one.
const (
	maxIncidentCount = 1000
	maxGroupCount    = 200_000
)

var evictionKey = quorum.TableIncidents.GetKey("evicted")

type groupKey struct{ groupID, newEpoch uint64 }

// part is one record of an incident: the groups of one old owner, or none. A change rewrites only its part.
type part struct {
	groups map[groupKey]*wire.IncidentGroup
	// revision is 0 until the part is stored.
	revision  int64
	isChanged bool
}

// Incident is one failure.
type Incident struct {
	*wire.IncidentHeader
	// parts is keyed by the key in the quorum.
	parts                map[string]*part
	mayHaveWaitingGroups bool
}

// Table holds the incidents. Its zero value is empty.
type Table struct {
	// Incidents is sorted by ID.
	Incidents        []*Incident
	lastEvictedID    uint64
	evictionRevision int64
}

func (i *Incident) formatKey(oldOwner string) string {
	return quorum.TableIncidents.GetKey(fmt.Sprintf("%d/%s", i.Id, oldOwner))
}

func (i *Incident) ensurePart(key string) *part {
	if i.parts[key] == nil {
		i.parts[key] = &part{groups: map[groupKey]*wire.IncidentGroup{}}
	}
	return i.parts[key]
}

// EndIncident records that the region or node has returned.
func (i *Incident) EndIncident(unixNanoseconds int64) {
	i.EndUnixNanoseconds = unixNanoseconds
	i.markHeaderChanged()
}

func (i *Incident) markHeaderChanged() { i.ensurePart(i.formatKey("")).isChanged = true }

// EditGroup calls edit with the entry of one failover, which is empty at first.
func (i *Incident) EditGroup(groupID uint64, report *wire.FailoverReport, edit func(*wire.IncidentGroup)) {
	p, key := i.ensurePart(i.formatKey(report.OldOwner.Node)), groupKey{groupID, report.NewEpoch}
	next := &wire.IncidentGroup{GroupId: groupID, NewEpoch: report.NewEpoch}
	proto.Merge(next, p.groups[key])
	edit(next)
	if !proto.Equal(next, p.groups[key]) {
		p.groups[key], p.isChanged = next, true
	}
}

// FindGroup returns the entry of one failover, or nil.
func (i *Incident) FindGroup(groupID uint64, report *wire.FailoverReport) *wire.IncidentGroup {
	if p := i.parts[i.formatKey(report.OldOwner.Node)]; p != nil {
		return p.groups[groupKey{groupID, report.NewEpoch}]
	}
	return nil
}

func (t *Table) searchIncident(id uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(t.Incidents, id, func(i *Incident, id uint64) int { return cmp.Compare(i.Id, id) })
}

// IsRetained reports whether the table has, or will get, the incident id. It is false for 0.
func (t *Table) IsRetained(id uint64) bool { return id > t.lastEvictedID }

// FindIncident returns the incident id, or nil.
func (t *Table) FindIncident(id uint64) *Incident {
	if index, exists := t.searchIncident(id); exists {
		return t.Incidents[index]
	}
	return nil
}

// OpenIncident returns the first incident of the header's region and node or failure domain that
// had not ended when this failure was detected. Otherwise it adds one with the next ID.
func (t *Table) OpenIncident(header *wire.IncidentHeader) *Incident {
	return t.OpenIncidentAfter(header, 0)
}

// OpenIncidentAfter is OpenIncident for a group that has been on the node since
// arrivalUnixNanoseconds. An incident that was detected earlier does not describe its outage.
func (t *Table) OpenIncidentAfter(header *wire.IncidentHeader, arrivalUnixNanoseconds int64) *Incident {
	header.Id = t.lastEvictedID + 1
	for _, i := range t.Incidents {
		header.Id = max(header.Id, i.Id+1)
		if !i.coversFailure(header) {
			continue
		}
		if i.DetectedUnixNanoseconds >= arrivalUnixNanoseconds {
			i.addNode(header.Node)
			return i
		}
		header.StartUnixNanoseconds = max(header.StartUnixNanoseconds, arrivalUnixNanoseconds)
	}
	header.DetectedUnixNanoseconds = max(header.DetectedUnixNanoseconds, arrivalUnixNanoseconds)
	opened := t.EnsureIncident(header)
	opened.markHeaderChanged()
	return opened
}

// EnsureIncident returns the incident header.Id, which it adds if necessary, or nil if that was evicted.
func (t *Table) EnsureIncident(header *wire.IncidentHeader) *Incident {
	if !t.IsRetained(header.Id) {
		return nil
	}
	index, exists := t.searchIncident(header.Id)
	if !exists {
		t.Incidents = slices.Insert(t.Incidents, index, &Incident{IncidentHeader: header, parts: map[string]*part{}})
	}
	t.Incidents[index].addNode(header.Node)
	return t.Incidents[index]
}

// ApplyEvent adds what the table lacks of a change of quorum.TableIncidents.
func (t *Table) ApplyEvent(event quorum.Event) error {
	if event.IsDelete {
		return nil // The same transaction changes evictionKey.
	}
	if event.Key == evictionKey {
		eviction := &wire.EvictionRecord{}
		err := proto.Unmarshal(event.Value, eviction)
		t.lastEvictedID, t.evictionRevision = uint64(eviction.LastEvicted), event.Revision
		t.Incidents = slices.DeleteFunc(t.Incidents, func(i *Incident) bool { return i.Id <= t.lastEvictedID })
		return err
	}
	record := &wire.IncidentRecord{}
	if err := proto.Unmarshal(event.Value, record); err != nil || record.Header == nil {
		return cmp.Or(err, errors.New("the incident has no header"))
	}
	incident := t.EnsureIncident(record.Header)
	if incident == nil {
		return nil
	}
	incident.EndUnixNanoseconds = cmp.Or(incident.EndUnixNanoseconds, record.Header.EndUnixNanoseconds)
	for _, stored := range record.Header.Nodes {
		n := incident.ensureNode(stored.Name)
		n.EndUnixNanoseconds = cmp.Or(n.EndUnixNanoseconds, stored.EndUnixNanoseconds)
	}
	p := incident.ensurePart(event.Key)
	p.revision = event.Revision
	for _, stored := range record.Groups {
		key := groupKey{stored.GroupId, stored.NewEpoch}
		p.groups[key] = cmp.Or(p.groups[key], stored)
		incident.mayHaveWaitingGroups = incident.mayHaveWaitingGroups || isStillWaiting(stored)
	}
	return nil
}

// StoreChanges passes the changed parts, and an eviction if one is due, to commit. That returns
// an error or nil for each transaction. The next call repeats what has failed.
func (t *Table) StoreChanges(commit func([]quorum.Transaction) []error) {
	var changed []*part
	var transactions []quorum.Transaction
	// The guard keeps a delayed transaction from storing a part of an evicted incident.
	guard, groupCount := quorum.Condition{Key: evictionKey, Revision: t.evictionRevision}, 0
	for _, incident := range t.Incidents {
		for _, key := range slices.Sorted(maps.Keys(incident.parts)) {
			p := incident.parts[key]
			groupCount += len(p.groups)
			if p.isChanged {
				p.isChanged, changed = false, append(changed, p)
				transactions = append(transactions, quorum.Transaction{
					Conditions: []quorum.Condition{{Key: key, Revision: p.revision}, guard},
					Changes:    []quorum.Change{{Key: key, Value: p.encodeRecord(incident.IncidentHeader)}},
				})
			}
		}
	}
	if len(t.Incidents) > maxIncidentCount || len(t.Incidents) > 1 && groupCount > maxGroupCount {
		eviction := quorum.Transaction{Conditions: []quorum.Condition{guard}, Changes: t.Incidents[0].planEviction()}
		transactions = append(transactions, eviction)
	}
	for index, err := range commit(transactions)[:len(changed)] {
		if err != nil {
			changed[index].isChanged = true
		}
	}
}

func (p *part) encodeRecord(header *wire.IncidentHeader) []byte {
	groups := slices.SortedFunc(maps.Values(p.groups), func(a, b *wire.IncidentGroup) int {
		return cmp.Or(cmp.Compare(a.GroupId, b.GroupId), cmp.Compare(a.NewEpoch, b.NewEpoch))
	})
	return wire.MarshalMessage(&wire.IncidentRecord{Header: header, Groups: groups})
}

func (i *Incident) planEviction() []quorum.Change {
	eviction := &wire.EvictionRecord{LastEvicted: int64(i.Id)}
	changes := []quorum.Change{{Key: evictionKey, Value: wire.MarshalMessage(eviction)}}
	for _, key := range slices.Sorted(maps.Keys(i.parts)) {
		changes = append(changes, quorum.Change{Key: key, IsDelete: true})
	}
	return changes
}
