package replicaset

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

func createReplica(nodeName string, role Role, status Status) Replica {
	return Replica{
		Assignment: Assignment{Member: Member{Node: nodeName}, Role: role, Content: Full},
		Status:     status,
		Progress:   Progress{IsReported: true},
	}
}

func TestCanRemove(t *testing.T) {
	t.Parallel()
	// Each case changes a retired standby, or the complete standby that has replaced it.
	for _, test := range []struct {
		name     string
		change   func(removed, standby *Replica)
		expected bool
	}{
		{"covered", func(_, _ *Replica) {}, true},
		{"counted", func(r, _ *Replica) { r.Status = Counted }, false},
		{"outgoing", func(r, _ *Replica) { r.Status = Outgoing }, false},
		{"outgoing and lost", func(r, _ *Replica) { r.Status, r.IsLost = Outgoing, true }, false},
		{"learner", func(r, _ *Replica) { r.Status = Learner }, false},
		{"retired by this transaction", func(r, _ *Replica) { r.Progress = Progress{} }, false},
		{"reference", func(r, _ *Replica) { r.Integrity = Authoritative }, false},
		{"repair source", func(r, _ *Replica) { r.IsRepairSource = true }, false},
		{"lost reference", func(r, _ *Replica) { r.Integrity, r.IsLost = Authoritative, true }, true},
		{"incomplete standby", func(_, s *Replica) { s.Progress.IsComplete = false }, false},
		{"lagging standby", func(_, s *Replica) { s.Progress.IsProtecting = false }, false},
		{"evictable standby", func(_, s *Replica) { s.Progress.IsEvictable = true }, false},
		{"unverified standby", func(_, s *Replica) { s.Integrity = Unverified }, false},
		{"outgoing standby", func(_, s *Replica) { s.Status = Outgoing }, false},
		{"lost standby", func(_, s *Replica) { s.IsLost = true }, false},
		{"local mirror without a standby", func(r, s *Replica) { r.Role, r.Region, s.IsLost = Mirror, "east", true }, true},
		{"remote mirror without a standby", func(r, s *Replica) { r.Role, s.IsLost = Mirror, true }, false},
		{"mirror within the standby's prefix", func(r, s *Replica) { r.MaxEnd, s.Progress = 5, Progress{CompleteEnd: 5} }, false},
		{"mirror within the standby's prefix on a full node", func(r, s *Replica) {
			r.MaxEnd, r.IsStandbySpaceNeeded, s.Progress = 5, true, Progress{CompleteEnd: 5}
		}, true},
		{"mirror beyond the standby's prefix on a full node", func(r, s *Replica) {
			r.MaxEnd, r.IsStandbySpaceNeeded, s.Progress = 5, true, Progress{CompleteEnd: 4}
		}, false},
		{"covered remote mirror", func(r, _ *Replica) { r.Role = Mirror }, true},
		{"unknown store without a standby", func(r, s *Replica) { r.IsLost, r.IsLossUnproven, s.IsLost = true, true, true }, false},
		{"covered unknown store", func(r, _ *Replica) { r.IsLost, r.IsLossUnproven = true, true }, true},
		{"tail without a standby", func(r, s *Replica) { r.Role, r.Content, s.IsLost = Mirror, LogOnly, true }, false},
	} {
		set := Set{Owner: Member{Node: "owner", Region: "east"}, IsOwnerReported: true, Replicas: []Replica{
			createReplica("a", Standby, Retired), createReplica("b", Standby, Counted),
		}}
		removed, standby := &set.Replicas[0], &set.Replicas[1]
		standby.Progress.IsComplete, standby.Progress.IsProtecting = true, true
		test.change(removed, standby)
		if actual := set.CanRemove(removed); actual != test.expected {
			t.Errorf("%s: CanRemove returned %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestApplyActionsKeepsAMirrorCopyWithoutProof(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		change      func(*Set)
		isDiscarded bool
	}{
		{"reported owner", func(*Set) {}, true},
		{"unreported owner", func(s *Set) { s.IsOwnerReported = false }, false},
		{"owner in another region", func(s *Set) { s.Owner.Region = "west" }, false},
		{"repair source", func(s *Set) { s.Replicas[0].IsRepairSource = true }, false},
		{"reference", func(s *Set) { s.Replicas[0].Integrity = Authoritative }, false},
	} {
		set := Set{IsOwnerReported: true, Replicas: []Replica{createReplica("a", Mirror, Counted)}}
		test.change(&set)
		logOnly := Assignment{Member: set.Replicas[0].Member, Role: Mirror}
		for _, kind := range []ActionKind{Remove, Reassign, AddCounted} {
			replica := set.ApplyActions(Action{Kind: kind, Assignment: logOnly}).FindByNode("a")
			if actual := replica == nil || replica.Content == LogOnly; actual != test.isDiscarded {
				t.Errorf("%s: after %s the replica is %+v, expected isDiscarded=%t", test.name, kind, replica, test.isDiscarded)
			}
		}
	}
}

func TestApplyActions(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kind                        ActionKind
		replacedNode                string
		expectedStatus              Status
		expectedNumber, expectedEnd uint64
	}{
		{AddLearner, "", Learner, 4, 0},
		{AddCounted, "", Counted, 4, 0},
		{Count, "", Counted, 2, 0},
		{Reassign, "b", Counted, 2, 0},
		{StopCounting, "", Outgoing, 2, 0},
		{Suspend, "", Outgoing, 2, 70},
		{Suspend, "b", Outgoing, 2, 0},
		{Retire, "", Retired, 2, 0},
	} {
		original := createReplica("a", Standby, Counted)
		original.Number, original.Integrity, original.Progress.AbsentEnd = 2, Unverified, 70
		set := Set{Replicas: []Replica{original}, LastNumber: 3}
		action := Action{Kind: test.kind, Assignment: original.Assignment}
		action.ReplacedNode = test.replacedNode
		expected := []Replica{{
			Assignment: action.Assignment, Status: test.expectedStatus, Integrity: Unverified,
			Number: test.expectedNumber, RetainedEnd: test.expectedEnd,
		}}
		if actual := set.ApplyActions(action).Replicas; !slices.Equal(actual, expected) {
			t.Errorf("%s: the replicas are %+v, expected %+v", test.kind, actual, expected)
		}
		if set.Replicas[0] != original {
			t.Errorf("%s modified its receiver: %+v", test.kind, set)
		}
	}
}

func createRecord() *wire.GroupRecord {
	record := &wire.GroupRecord{LastFollowerNumber: 9, Followers: []*wire.Follower{
		{Role: Standby, ReplacedNode: "f"},
		{Role: Standby, State: Learner, AwaitedNode: "a"},
		{Role: Witness, IsFullWitness: true},
		{Role: Mirror, HoldsCopy: true},
		{Role: Mirror, State: Learner, HoldsCopy: true, IsSuccessor: true},
		{Role: Standby, State: Retired, RetainedEnd: 7, MaxEnd: 8},
	}}
	for index, follower := range record.Followers {
		follower.Number = uint64(index + 1)
		follower.Member = &wire.Member{Node: string(rune('a' + index)), Region: "west", StoreId: 10 + follower.Number}
	}
	return record
}

// EncodeFollowers would erase a field of wire.Follower that Replica lacks.
func TestConversionKeepsEveryFieldOfAFollower(t *testing.T) {
	t.Parallel()
	record, actual := createRecord(), &wire.GroupRecord{}
	fields := record.Followers[0].ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !slices.ContainsFunc(record.Followers, func(f *wire.Follower) bool { return f.ProtoReflect().Has(field) }) {
			t.Errorf("createRecord sets field %s in no follower", field.Name())
		}
	}
	DecodeRecord(record, nil, func(*wire.Member) StoreState { return StoreListed }).EncodeFollowers(actual)
	if !proto.Equal(actual, record) {
		t.Errorf("the record is {%v}, expected {%v}", actual, record)
	}
}

func TestReportDescribesOnlyItsOwnReplica(t *testing.T) {
	t.Parallel()
	damage := &wire.Damage{AwaitedNodes: []string{"a", "d", "e"}}
	outOfSpace := &wire.BackfillProgress{IsOutOfSpace: true}
	isComplete := func(r Replica) bool { return r.Progress.IsComplete }
	isRepairSource := func(r Replica) bool { return r.IsRepairSource }
	for _, test := range []struct {
		status        *wire.GroupStatus
		lostNode      string
		isMatch       func(Replica) bool
		expectedNodes []string
	}{
		{&wire.GroupStatus{IsStandbyComplete: true}, "", isComplete, []string{"a"}},
		{&wire.GroupStatus{IsStandbyComplete: true}, "a", isComplete, nil},
		{&wire.GroupStatus{IsLearnerReady: true}, "", isComplete, []string{"b"}},
		{&wire.GroupStatus{IsWitnessComplete: true}, "", isComplete, []string{"c"}},
		{&wire.GroupStatus{IsMirrorComplete: true}, "", isComplete, []string{"d"}},
		{&wire.GroupStatus{IsMirrorLearnerReady: true}, "", isComplete, []string{"e"}},
		{&wire.GroupStatus{Damage: damage}, "a", isRepairSource, []string{"d", "e"}},
		{&wire.GroupStatus{Damage: damage, MirrorBackfill: outOfSpace}, "", isRepairSource, []string{"a", "d"}},
	} {
		var actualNodes []string
		getStoreState := func(member *wire.Member) StoreState {
			if member.Node == test.lostNode {
				return StoreLost
			}
			return StoreListed
		}
		for _, replica := range DecodeRecord(createRecord(), test.status, getStoreState).Replicas {
			if test.isMatch(replica) {
				actualNodes = append(actualNodes, replica.Node)
			}
		}
		if !slices.Equal(actualNodes, test.expectedNodes) {
			t.Errorf("status {%v} describes nodes %v, expected %v", test.status, actualNodes, test.expectedNodes)
		}
	}
}
