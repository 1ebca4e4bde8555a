package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestPlacementUsesEveryPartner(t *testing.T) {
	const nodeCount, groupsPerOwner = 8, 40
	f := newFixture(nodeCount)
	batch := f.NewBatch(f)
	groupCounts := map[[2]string]int{}
	for range nodeCount * groupsPerOwner {
		owner := chooseNode(batch, placement.Request{Region: "east", Role: placement.RoleOwner})
		standby := chooseNode(batch, placement.Request{Owner: owner, Region: "west", Role: wire.Role_ROLE_STANDBY})
		groupCounts[[2]string{owner, standby}]++
	}
	for _, owner := range f.records[:nodeCount] {
		partners := wire.ListPartners(f.records, owner, "west")
		for _, partner := range partners {
			actual, expected := groupCounts[[2]string{owner.Name, partner}], groupsPerOwner/len(partners)
			if actual < expected-1 || actual > expected+1 {
				t.Errorf("owner %s has %d standbys on %s, expected about %d", owner.Name, actual, partner, expected)
			}
		}
	}
}

func TestReturningRegionGetsWitnessesOnPartnersFirst(t *testing.T) {
	f := newFixture(8)
	for index := range 7 {
		f.nodes[fmt.Sprint("west", index)] = &placement.NodeState{}
	}
	request := placement.Request{Owner: "east0", Region: "west", Role: wire.Role_ROLE_WITNESS}
	for stateAge, expected := range map[time.Duration]string{0: "", 5 * time.Second: "west7"} {
		f.regions["west"] = placement.RegionState{StateAge: stateAge}
		if actual := f.NewBatch(f).FindNode(request); actual != expected {
			t.Errorf("the witness is %q at %s after the region's return, expected %q", actual, stateAge, expected)
		}
	}
}

func TestDeletedGroupLeavesNoLoad(t *testing.T) {
	f := newFixture(1)
	record := f.addGroup("east0", "west0", wire.Role_ROLE_STANDBY, 4096)
	if actual := f.GetAssignedBytes("west0"); actual != 4096 {
		t.Errorf("the standby has %d assigned bytes, expected 4096", actual)
	}
	f.DeleteGroup(record.Id)
	if total, assigned := f.GetTotalLoad(), f.GetAssignedBytes("west0"); total != (placement.Load{}) || assigned != 0 {
		t.Errorf("the total load is %+v and the standby has %d assigned bytes, expected 0", total, assigned)
	}
}

func TestReservedCopyCountsInLaterBatches(t *testing.T) {
	f := newFixture(2)
	first := f.addGroup("east0", "west0", wire.Role_ROLE_STANDBY, capacityBytes/2)
	second := f.addGroup("east1", "west0", wire.Role_ROLE_STANDBY, capacityBytes/2)
	batch := f.NewBatch(f)
	batch.CountChoice("west1", placement.Request{Record: first, Owner: "east0", Region: "west", Role: wire.Role_ROLE_STANDBY})
	for _, factor := range []int64{1, -1} {
		batch.ReserveChoices(factor)
		if actual := f.NewBatch(f).CanStoreCopy("west1", second); actual != (factor < 0) {
			t.Errorf("CanStoreCopy is %t after ReserveChoices(%d)", actual, factor)
		}
	}
}

func TestDeparturesFromOneNodeAreBounded(t *testing.T) {
	f := newFixture(4)
	for index := range 80 {
		f.addGroup(fmt.Sprint("east", index%4), "west0", wire.Role_ROLE_STANDBY, capacityBytes/100)
	}
	f.SelectDepartures(time.Second, f)
	f.measureGroups(capacityBytes/100, 2*time.Second)
	f.measureGroups(capacityBytes/100, 3*time.Second)
	if selected := f.SelectDepartures(3*time.Second, f); len(selected) != placement.MaxDepartureCount || selected[1] != "west0" {
		t.Errorf("the departures are %v, expected %d from west0", selected, placement.MaxDepartureCount)
	}
}

func TestDepartureUsesASizeThatIsNewerThanTheNodesFill(t *testing.T) {
	const smallBytes, largeBytes = capacityBytes / 4, capacityBytes / 10 * 9
	f, now := newFixture(2), time.Second
	f.addGroup("east0", "west0", wire.Role_ROLE_STANDBY, smallBytes)
	f.nodes["east0"].Status.CapacityBytes *= 2
	for _, step := range []struct {
		description          string
		liveBytes, dataBytes uint64
		expectedCount        int
	}{
		{"the group fills the node", largeBytes, smallBytes, 0},
		{"an earlier measurement arrives", largeBytes, smallBytes, 0},
		{"the copy fits nowhere", largeBytes, largeBytes, 0},
		{"the group is trimmed", smallBytes, smallBytes, 0},
		{"other data fills the node", largeBytes, smallBytes, 0},
		{"another earlier measurement arrives", largeBytes, smallBytes, 0},
		{"the copy fits on west1", largeBytes, smallBytes, 1},
	} {
		now += time.Second
		f.nodes["west0"].Status.LiveBytes = step.liveBytes
		f.measureGroups(step.dataBytes, now)
		if selected := f.SelectDepartures(now, f); len(selected) != step.expectedCount {
			t.Errorf("%s: the departures are %v, expected %d", step.description, selected, step.expectedCount)
		}
	}
}

// The owner is in contact with every node, so only the domain rules out east1.
func TestMirrorSharesItsOwnersDomainOnlyWithoutAnAlternative(t *testing.T) {
	f := newFixture(3)
	f.records[0].FailureDomain, f.records[1].FailureDomain = "host", "host"
	f.SetNodes(f.records)
	request := placement.Request{Owner: "east0", Region: "east", Role: wire.Role_ROLE_MIRROR}
	if f.NewBatch(f).IsEligible("east1", request) {
		t.Error("east1 is eligible, expected only east2 while that is available")
	}
	f.nodes["east2"].IsAvailable = false
	if name := f.NewBatch(f).FindNode(request); name != "east1" {
		t.Errorf("the mirror is %q, expected east1", name)
	}
	record := f.addGroup("east0", "east1", wire.Role_ROLE_MIRROR, 0)
	if selected := f.SelectDepartures(0, f); len(selected) != 0 {
		t.Errorf("the departures are %v, expected none while no other domain is available", selected)
	}
	f.nodes["east2"].IsAvailable = true
	f.regions["west"] = placement.RegionState{}
	if selected := f.SelectDepartures(time.Second, f); selected[record.Id] != "east1" {
		t.Errorf("the departures are %v, expected east1 although west is failed", selected)
	}
}

func TestMirrorDoesNotReturnToTheNodeThatItVacates(t *testing.T) {
	f := newFixture(3)
	for range 10 {
		f.addGroup("east1", "east2", wire.Role_ROLE_MIRROR, 0)
	}
	record := &wire.GroupRecord{Owner: &wire.Member{Node: "east0"}, VacatedNode: "east1"}
	request := placement.Request{Record: record, Owner: "east0", Region: "east", Role: wire.Role_ROLE_MIRROR}
	if name := f.NewBatch(f).FindNode(request); name != "east2" {
		t.Errorf("the mirror is %s, expected east2 although east1 costs less", name)
	}
}

func TestMirrorsOfAnUnavailableOwnerAreNotRebalanced(t *testing.T) {
	f := newFixture(3)
	for range 16 {
		f.addGroup("east0", "east1", wire.Role_ROLE_MIRROR, 0).Followers[0].HoldsCopy = true
	}
	f.nodes["east0"].IsAvailable = false
	if selected := f.SelectDepartures(0, f); len(selected) != 0 {
		t.Errorf("the departures are %v, expected none while the owner is unavailable", selected)
	}
	f.nodes["east0"].IsAvailable = true
	if selected := f.SelectDepartures(time.Second, f); len(selected) != placement.MaxDepartureCount {
		t.Errorf("the departures are %v, expected %d", selected, placement.MaxDepartureCount)
	}
}

// west0 is 90% full with its assigned copies, which is less than 5 points above its region's limit.
func TestNodeWithAPausedFirstCopyIsRelievedBelowTheRebalancingMargin(t *testing.T) {
	const sizeBytes = capacityBytes / 100
	for isPaused, expectedCount := range map[bool]int{false: 0, true: 3} {
		f := newFixture(2)
		for name, groupCount := range map[string]int{"west0": 90, "west1": 78} {
			for index := range groupCount {
				f.addGroup(fmt.Sprint("east", index%2), name, wire.Role_ROLE_STANDBY, sizeBytes)
			}
		}
		f.nodes["west0"].Status.IsFirstCopyPaused = isPaused
		f.SelectDepartures(time.Second, f)
		f.measureGroups(sizeBytes, 2*time.Second)
		f.measureGroups(sizeBytes, 3*time.Second)
		if selected := f.SelectDepartures(3*time.Second, f); len(selected) != expectedCount {
			t.Errorf("isPaused=%t: the departures are %v, expected %d", isPaused, selected, expectedCount)
		}
	}
}
