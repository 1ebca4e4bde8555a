package reconciler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/replicaset"
)

const nodeCountPerRegion = 3

// fixture is one group, and implements ClusterView. Its placement takes the first node that
// qualifies.
type fixture struct {
	Group
	remoteRegions []string
	nodes         map[string]*Node
	// These are keyed by node name.
	lacksSpace, isCutOff map[string]bool
}

// newFixture returns a steady group: owner east-1, standby west-1, witness north-1 and mirror
// east-2.
func newFixture() *fixture {
	f := &fixture{
		remoteRegions: []string{"west", "north"},
		nodes:         map[string]*Node{}, lacksSpace: map[string]bool{}, isCutOff: map[string]bool{},
	}
	for _, region := range []string{"east", "west", "north", "south"} {
		for _, name := range listNodeNames(region) {
			member := replicaset.Member{Node: name, Region: region, StoreID: 1}
			f.nodes[name] = &Node{Member: member, State: NodeHealthy, IsReachable: true}
		}
	}
	f.Group = Group{Owner: f.nodes["east-1"].Member, IsServing: true, HasLowLag: true, IsMeasured: true}
	f.Replicas = replicaset.Set{Owner: f.Owner, IsOwnerReported: true}
	f.Policy = Policy{
		HasMirror: true, MirrorContent: replicaset.Full, MirrorCopyRegion: "east",
		NodeTimeout: 30 * time.Second, RebuildDelay: 10 * time.Minute,
	}
	f.addReplica("west-1", replicaset.Standby, replicaset.Counted, replicaset.Full)
	f.addReplica("north-1", replicaset.Witness, replicaset.Counted, replicaset.LogOnly)
	f.addReplica("east-2", replicaset.Mirror, replicaset.Counted, replicaset.Full)
	f.reportProgress()
	return f
}

func listNodeNames(region string) (names []string) {
	for index := range nodeCountPerRegion {
		names = append(names, fmt.Sprintf("%s-%d", region, index+1))
	}
	return names
}

// addReplica replaces any replica on the node. The result is valid until the next change of the
// set.
func (f *fixture) addReplica(
	name string, role replicaset.Role, status replicaset.Status, content replicaset.Content,
) *replicaset.Replica {
	assignment := replicaset.Assignment{Member: f.nodes[name].Member, Role: role, Content: content}
	f.Replicas = f.Replicas.ApplyActions(replicaset.Action{Kind: replicaset.AddCounted, Assignment: assignment})
	replica := f.getReplica(name)
	replica.Status, replica.Progress.IsReported = status, true
	return replica
}

func (f *fixture) getReplica(name string) *replicaset.Replica { return f.Replicas.FindByNode(name) }

func (f *fixture) stopNode(name string, state NodeState) {
	node := f.nodes[name]
	node.State, node.IsReachable, node.Downtime = state, false, WitnessTimeout
}

func (f *fixture) failRegion(region string) {
	for _, name := range listNodeNames(region) {
		f.stopNode(name, NodeDown)
		f.nodes[name].RegionState, f.nodes[name].Downtime = RegionFailed, 0
	}
}

func (f *fixture) drainNode(name string) {
	f.nodes[name].IsDraining, f.nodes[name].IsLeaving = true, true
}

func (f *fixture) replaceDisk(name string) {
	f.nodes[name].StoreID++
	if replica := f.getReplica(name); replica != nil {
		replica.IsLost, replica.IsRepairSource, replica.Progress = true, false, replicaset.Progress{IsReported: true}
	}
}

func (f *fixture) fillRegion(region string) {
	for _, name := range listNodeNames(region) {
		f.lacksSpace[name] = true
	}
}

// reportProgress gives each replica the report of an owner whose transfers have all finished.
func (f *fixture) reportProgress() {
	for index := range f.Replicas.Replicas {
		r := &f.Replicas.Replicas[index]
		node := f.nodes[r.Node]
		isCurrent := node.isUp() && !r.IsLost && (r.Status == replicaset.Counted || r.Status == replicaset.Learner)
		isComplete := isCurrent && r.Content == replicaset.Full
		r.Progress = replicaset.Progress{
			IsReported: true, IsCurrent: isCurrent, IsComplete: isComplete, IsEvictable: r.ReplacedNode != "", HasOptionalData: r.ReplacedNode != "",
			IsProtecting: isComplete && r.Role == replicaset.Standby && r.Status == replicaset.Counted,
			IsReleased:   r.Content == replicaset.LogOnly && (r.Role == replicaset.Witness || node.IsLeaving),
		}
	}
	mirror := f.Replicas.FindByRole(replicaset.Mirror, replicaset.Counted)
	f.HasMirrorFailed = mirror != nil && !f.nodes[mirror.Node].isUp()
}

// runPlan applies one transaction, as the coordinator does.
func (f *fixture) runPlan() (Releases, Target, []replicaset.Action) {
	releases := SelectReleases(&f.Group, f)
	f.Replicas = f.Replicas.ApplyActions(releases.Actions...)
	target := ComputeTarget(&f.Group, f)
	actions := SelectActions(target, f.Replicas)
	f.Replicas = f.Replicas.ApplyActions(actions...)
	return releases, target, slices.Concat(releases.Actions, actions)
}

// describePlan runs one plan, and returns its actions and blocked nodes, or "steady", or "wait".
func (f *fixture) describePlan() string {
	releases, target, actions := f.runPlan()
	if len(actions) == 0 && IsSteady(target, f.Replicas) {
		return "steady"
	}
	parts := describeActions(actions)
	if releases.Floor != FloorUnchanged {
		parts = append(parts, map[FloorBound]string{FloorConfirmed: "floor", FloorFork: "floor=fork"}[releases.Floor])
	}
	for _, reason := range slices.Concat(releases.BlockedReasons, target.BlockedReasons) {
		parts = append(parts, "blocked "+reason.Node)
	}
	return cmp.Or(strings.Join(parts, ", "), "wait")
}

func describeActions(actions []replicaset.Action) (parts []string) {
	assigningKinds := []replicaset.ActionKind{replicaset.AddCounted, replicaset.AddLearner, replicaset.Reassign}
	for _, action := range actions {
		text := fmt.Sprintf("%s %s", action.Kind, action.Node)
		if slices.Contains(assigningKinds, action.Kind) {
			text += " " + describeAssignment(action.Assignment)
		}
		parts = append(parts, text)
	}
	return parts
}

func describeAssignment(a replicaset.Assignment) string {
	role := strings.ToLower(strings.TrimPrefix(a.Role.String(), "ROLE_"))
	switch {
	case a.IsSuccessor:
		return "successor"
	case a.ReplacedNode != "":
		return "optional-" + role
	case a.AwaitedNode != "":
		return "interim-" + role
	case a.Content == replicaset.Full && a.Role != replicaset.Standby:
		return "full-" + role
	}
	return role
}

func (f *fixture) GetNode(name string) Node { return *cmp.Or(f.nodes[name], &Node{}) }

func (f *fixture) CountNodes(string) int { return nodeCountPerRegion }

func (f *fixture) HasNode(region string, isMatch func(Node) bool) bool {
	return findName(region, func(name string) bool { return isMatch(f.GetNode(name)) }) != ""
}

func (f *fixture) ListRemoteRegions() []string { return f.remoteRegions }

func (f *fixture) GetOwnerContactAge(name string) time.Duration {
	if f.isCutOff[name] {
		return time.Minute
	}
	return 0
}

func (f *fixture) IsReachedByOwner(name string) bool { return !f.isCutOff[name] }

func (f *fixture) CountGroups(string) int { return 1 }

func findName(region string, isMatch func(name string) bool) string {
	for _, name := range listNodeNames(region) {
		if isMatch(name) {
			return name
		}
	}
	return ""
}

func (f *fixture) findSpareNode(region string, role replicaset.Role) string {
	return findName(region, func(name string) bool { return f.IsEligible(name, role) && !f.lacksSpace[name] })
}

func (f *fixture) FindNode(region string, role replicaset.Role) string {
	isEligible := func(name string) bool { return f.IsEligible(name, role) }
	return cmp.Or(f.findSpareNode(region, role), findName(region, isEligible))
}

func (f *fixture) FindCopyNode(region string) string {
	return f.findSpareNode(region, replicaset.Standby)
}

func (f *fixture) FindMirrorDestination() string { return f.findSpareNode("east", replicaset.Mirror) }

func (f *fixture) FindMirrorCopyNode() string { return f.FindMirrorDestination() }

func (f *fixture) FindSuccessor() string {
	return findName("east", func(name string) bool { return f.CanMirror(name) && !f.lacksSpace[name] })
}

func (f *fixture) IsEligible(name string, role replicaset.Role) bool {
	replica := f.getReplica(name)
	if role == replicaset.Mirror {
		return replica == nil && f.CanMirror(name)
	}
	return f.nodes[name].isAvailable() && (replica == nil || replica.Status == replicaset.Retired)
}

func (f *fixture) CanMirror(name string) bool {
	return name != f.Owner.Node && f.nodes[name].isAvailable() && !f.isCutOff[name]
}

func (f *fixture) CanStoreCopy(name string, _ replicaset.Role) bool {
	return !f.lacksSpace[name] && f.nodes[name].isUp() && !f.nodes[name].IsLeaving
}

func (f *fixture) ShouldMoveWitness(witnessName, spareName string) bool {
	return f.lacksSpace[witnessName] && !f.lacksSpace[spareName]
}

func (f *fixture) ListActiveRegions() []string {
	return slices.DeleteFunc(slices.Clone(f.remoteRegions), func(region string) bool {
		return f.nodes[region+"-1"].RegionState != RegionActive
	})
}

func (f *fixture) FindWitnessBeside(other string) string {
	return findName(f.nodes[other].Region, func(name string) bool {
		return name != other && f.IsEligible(name, replicaset.Witness)
	})
}
