package placement_test

import (
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

const capacityBytes = 1 << 30

// fixture is a fleet with the regions east and west, and its observer.
type fixture struct {
	*placement.Fleet
	records []*wire.NodeRecord
	nodes   map[string]*placement.NodeState
	regions map[string]placement.RegionState
	groups  []*wire.GroupRecord
	status  *wire.GroupStatus
}

// newFixture returns nodeCount available nodes in each region, each in contact with all others.
func newFixture(nodeCount int) *fixture {
	regionNames := []string{"east", "west"}
	f := &fixture{
		Fleet:   placement.NewFleet(regionNames),
		nodes:   map[string]*placement.NodeState{},
		regions: map[string]placement.RegionState{},
		status:  &wire.GroupStatus{IsStandbyCurrent: true, Protection: wire.Protection_PROTECTION_PROTECTED},
	}
	var contacts []*wire.PeerContact
	for _, region := range regionNames {
		f.regions[region] = placement.RegionState{IsActive: true}
		for index := range nodeCount {
			name := fmt.Sprint(region, index)
			f.records = append(f.records, &wire.NodeRecord{Name: name, Region: region})
			contacts = append(contacts, &wire.PeerContact{Node: name})
		}
	}
	for _, record := range f.records {
		status := &wire.NodeStatus{CapacityBytes: capacityBytes, Contacts: contacts}
		f.nodes[record.Name] = &placement.NodeState{Status: status, IsAvailable: true}
	}
	f.SetNodes(f.records)
	return f
}

func (f *fixture) ObserveNode(name string) placement.NodeState     { return *f.nodes[name] }
func (f *fixture) ObserveRegion(name string) placement.RegionState { return f.regions[name] }

func (f *fixture) HasRemoteCopy(uint64) bool { return true }

func (f *fixture) ObserveLink(_, _ string) placement.LinkState { return placement.LinkState{} }

func (f *fixture) ObserveGroup(uint64) placement.GroupState {
	return placement.GroupState{Status: f.status, IsStable: true}
}

// addGroup adds a measured group of east with one follower, which is in east only if it is a mirror.
func (f *fixture) addGroup(owner, follower string, role wire.Role, dataBytes uint64) *wire.GroupRecord {
	member := &wire.Member{Node: follower, Region: "west"}
	if role == wire.Role_ROLE_MIRROR {
		member.Region = "east"
	}
	record := &wire.GroupRecord{
		Id: uint64(len(f.groups) + 1), HomeRegion: "east", Owner: &wire.Member{Node: owner, Region: "east"},
		Followers: []*wire.Follower{{Member: member, Role: role}},
	}
	f.groups = append(f.groups, record)
	f.SetGroup(record)
	f.ApplyMeasurement(record.Id, &wire.GroupLoad{})
	f.ApplyMeasurement(record.Id, &wire.GroupLoad{DataBytes: dataBytes, MonotonicNanoseconds: int64(time.Second)})
	return record
}

// measureGroups applies a measurement of each group that was taken at now.
func (f *fixture) measureGroups(dataBytes uint64, now time.Duration) {
	for _, record := range f.groups {
		f.ApplyMeasurement(record.Id, &wire.GroupLoad{DataBytes: dataBytes, MonotonicNanoseconds: int64(now)})
	}
}

func chooseNode(batch *placement.Batch, request placement.Request) string {
	name := batch.FindNode(request)
	batch.CountChoice(name, request)
	return name
}
