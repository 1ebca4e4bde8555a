package reconciler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// applyRandomChange changes one node, one region or the policy.
func (f *fixture) applyRandomChange(random *rand.Rand) {
	names := slices.Concat(listNodeNames("east")[1:], listNodeNames("west"), listNodeNames("north"))
	name, region := names[random.IntN(len(names))], f.remoteRegions[random.IntN(2)]
	changes := []func(){
		func() { f.stopNode(name, NodeExpired+NodeState(random.IntN(3))) },
		func() { f.nodes[name].State, f.nodes[name].IsReachable = NodeHealthy, true },
		func() { f.drainNode(name) },
		func() { f.replaceDisk(name) },
		func() { f.failRegion(region) },
		func() { f.lacksSpace[name] = !f.lacksSpace[name] },
		func() { f.isCutOff[name] = !f.isCutOff[name] },
		func() { f.Policy.MoveRegion, f.Policy.StandbyRegion = region, "" },
		func() { f.Policy.MoveRegion, f.Policy.StandbyRegion = "", region },
		func() { f.Policy.NeedsSuccessor = !f.Policy.NeedsSuccessor },
		func() { f.Policy.MirrorContent = replicaset.Content(random.IntN(2)) },
		func() { f.Policy.WitnessContent = replicaset.Content(random.IntN(2)) },
		func() { f.IsStandbyOverdue, f.IsDegraded = true, true },
		func() { f.WriteBytesPerSecond, f.MirrorAbsence = 1e6, f.Policy.RebuildDelay },
	}
	if replica := f.getReplica(name); replica != nil && !replica.IsLost && replica.Content == replicaset.Full {
		changes = append(changes, func() { replica.IsRepairSource = true })
		if f.Replicas.FindLast((*replicaset.Replica).IsAuthoritative) == nil {
			changes = append(changes, func() { replica.Integrity = replicaset.Authoritative })
		}
	}
	changes[random.IntN(len(changes))]()
}

// checkTransaction returns an error if the change from previous to next violates a rule of
// membership.
func checkTransaction(previous, next replicaset.Set, isRegionDown bool) error {
	for _, before := range previous.Replicas {
		after := next.FindByNode(before.Node)
		if after == nil && !before.IsLost && (before.IsAuthoritative() || before.IsRepairSource) {
			return fmt.Errorf("the irreplaceable copy on node %s is removed", before.Node)
		}
		isCountedRemote := before.MayGrantLease() && before.Status == replicaset.Counted
		if isCountedRemote && (!after.MayGrantLease() || after.Number != before.Number) {
			return fmt.Errorf("the counted replica on node %s is removed in one step", before.Node)
		}
	}
	for index, a := range next.Replicas {
		for _, b := range next.Replicas[:index] {
			isActive := a.Status == b.Status && (a.Status == replicaset.Counted || a.Status == replicaset.Learner)
			mayShareRegion := isRegionDown && a.Role != replicaset.Mirror && b.Role != replicaset.Mirror
			if a.Node == b.Node || isActive && (a.Role == b.Role || a.Region == b.Region && !mayShareRegion) {
				return fmt.Errorf("the replicas on nodes %s and %s share a role or a region", a.Node, b.Node)
			}
		}
	}
	return nil
}

func TestRandomChangesAreSafeAndConverge(t *testing.T) {
	t.Parallel()
	checkRandomChanges(t, func(*fixture) {})
}

func TestRandomChangesOfPendingCloneAreSafeAndConverge(t *testing.T) {
	t.Parallel()
	checkRandomChanges(t, func(f *fixture) { f.IsPendingClone, f.EpochAge = true, WitnessTimeout })
}

func checkRandomChanges(t *testing.T, prepareFixture func(*fixture)) {
	const seedCount, changeCount, maxPlanCount = 5000, 16, 16
	for seed := range uint64(seedCount) {
		f, random := newFixture(), rand.New(rand.NewPCG(seed, 0))
		prepareFixture(f)
		var history [][]string
		for planIndex := 0; ; planIndex++ {
			f.IsStandbyOverdue = false
			if planIndex < changeCount {
				f.applyRandomChange(random)
			}
			if planIndex >= changeCount || random.IntN(2) == 0 {
				f.reportProgress()
			}
			previous := f.Replicas
			_, _, actions := f.runPlan()
			history = append(history, describeActions(actions))
			if err := checkTransaction(previous, f.Replicas, len(f.ListActiveRegions()) < 2); err != nil {
				t.Fatalf("seed=%d: %v after the plans %q", seed, err, history)
			}
			if planIndex >= changeCount && len(actions) == 0 {
				break
			}
			if planIndex == changeCount+maxPlanCount {
				t.Fatalf("seed=%d: the plans do not converge: %q", seed, history)
			}
		}
	}
}
