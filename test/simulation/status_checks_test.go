package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// These checks compare the API's answers with the nodes' stores. An answer describes the past, so it
// must have been true at some time within maxAnswerAge.

const (
	// maxAnswerAge is the controller's timeout of 3 s, its poll interval of 1 s, and their delays.
	maxAnswerAge        = 5 * time.Second
	storeSampleInterval = 20 * time.Millisecond
	statusCheckInterval = 300 * time.Millisecond
)

// replicaSample is what one node's store held of a group. A stopped node keeps its last ranges.
type replicaSample struct {
	// isReady means that the running process has its records.
	isRunning, isReady, isLost bool
	storeID                    uint64
	ranges                     []store.Range
}

// groupSample is the state of one group at one time.
type groupSample struct {
	time   time.Duration
	record *wire.GroupRecord
	// floor is the part of confirmed that the quorum has recorded.
	confirmed, floor uint64
	replicas         map[string]replicaSample
	// areRegionsActive is false while copies may await a comparison that record does not list.
	areRegionsActive bool
}

// groupHistory holds the samples of the last maxAnswerAge, oldest first.
type groupHistory []groupSample

type statusChecker struct {
	*simulation
	histories map[*groupModel]groupHistory
}

func (s *simulation) startStatusChecks() {
	c := &statusChecker{simulation: s, histories: map[*groupModel]groupHistory{}}
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; ; task.SleepFor(storeSampleInterval) {
			for _, g := range s.listLiveGroups() {
				c.sampleGroup(g)
			}
		}
	})
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; ; task.SleepFor(statusCheckInterval) {
			c.checkAnswers(task)
		}
	})
}

func (c *statusChecker) sampleGroup(g *groupModel) {
	history, epoch := c.histories[g], g.getCurrentEpoch()
	sample := groupSample{
		time: c.now, record: g.record, confirmed: epoch.getRemoteEnd(), floor: epoch.floor,
		replicas: map[string]replicaSample{}, areRegionsActive: true,
	}
	for _, r := range c.quorum.regions {
		sample.areRegionsActive = sample.areRegionsActive && r.state == wire.RegionState_REGION_STATE_ACTIVE
	}
	for _, n := range c.nodes {
		var replica replicaSample
		if len(history) > 0 {
			replica = history[len(history)-1].replicas[n.name]
		}
		replica.isRunning = n.instance != nil
		replica.isReady = replica.isRunning && n.instance.engine.IsReady()
		if replica.isReady {
			replica.storeID, replica.ranges = c.quorum.nodes[n.name].GetStoreId(), n.instance.store.GetReplica(g.id).Ranges
		}
		replica.isLost = c.isStoreLost(&wire.Member{StoreId: replica.storeID})
		sample.replicas[n.name] = replica
	}
	for len(history) > 0 && history[0].time < c.now-maxAnswerAge {
		history = history[1:]
	}
	c.histories[g] = append(history, sample)
}

func (c *statusChecker) checkAnswers(task *eventloop.Task) {
	var status *epochvolv1.GetStatusResponse
	listWithStatus := func(
		active *coordinator.Coordinator, task *eventloop.Task, request *epochvolv1.ListVolumesRequest,
	) (*epochvolv1.ListVolumesResponse, error) {
		listing, err := active.ListVolumes(task, request)
		if err == nil {
			active.GetMetrics(task) // GetStatus shares this summary, and so describes the same instant.
			status, err = active.GetStatus(task, &epochvolv1.GetStatusRequest{})
		}
		return listing, err
	}
	startTime := c.now
	listing, err := callAdmin(c.simulation, task, listWithStatus, &epochvolv1.ListVolumesRequest{})
	if err != nil || c.now-startTime > time.Second {
		return
	}
	if c.hasInvalidClock(nil, c.now-maxAnswerAge) {
		return // The controller cannot tell the age of a report.
	}
	isUp := map[string]bool{}
	for _, n := range status.Nodes {
		isUp[n.Name] = n.State == "up"
	}
	for _, g := range c.listLiveGroups() {
		id, history := fmt.Sprintf("%016x-%d", g.record.Id, g.record.Volumes[0].Id), c.histories[g]
		index := slices.IndexFunc(listing.Volumes, func(volume *epochvolv1.Volume) bool { return volume.Id == id })
		if index < 0 || len(history) == 0 || c.now-history[0].time < maxAnswerAge-time.Second {
			continue
		}
		c.sampleGroup(g)
		history, volume := c.histories[g], listing.Volumes[index]
		c.countPath(fmt.Sprintf("status checked: %s", volume.Protection))
		c.countPath(fmt.Sprintf("status checked: %d copies", volume.MinFullCopyCount))
		if err := errors.Join(history.checkCopyCount(volume, isUp), history.checkProtection(volume, isUp), history.checkServing(volume)); err != nil {
			last := history[len(history)-1]
			c.reportFailure("%v\nvolume: %v\nrecord: %s\nconfirmed=%d replicas=%v isUp=%v",
				err, volume, describeRecord(g.record), last.confirmed, last.replicas, isUp)
		}
	}
}

func (h groupHistory) wasAlwaysTrue(predicate func(groupSample) bool) bool {
	return !slices.ContainsFunc(h, func(sample groupSample) bool { return !predicate(sample) })
}

// holdsCopy reports whether a running process has every block through minEnd, and no hole.
func (r replicaSample) holdsCopy(minEnd uint64) bool {
	return r.isRunning && len(r.ranges) == 1 && uint64(r.ranges[0].End) >= minEnd
}

// mustCount reports whether the node is to hold a full copy, holds it, and needs no comparison.
func (sample groupSample) mustCount(nodeName string) bool {
	record, replica := sample.record, sample.replicas[nodeName]
	if record.Owner.Node == nodeName {
		return replica.isReady && replica.storeID == record.Owner.StoreId
	}
	follower := record.FindFollower(nodeName)
	isFull := follower.GetHoldsCopy() || follower.GetIsFullWitness() || follower == record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	return follower != nil && isFull && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED &&
		replica.isReady && replica.storeID == follower.Member.StoreId && replica.holdsCopy(max(sample.confirmed, 1)) &&
		sample.areRegionsActive && !slices.Contains(record.UnverifiedNodes, nodeName)
}

// checkCopyCount checks both bounds. isUp has the nodes that the controller has reported as up.
func (h groupHistory) checkCopyCount(volume *epochvolv1.Volume, isUp map[string]bool) error {
	var minCount, maxCount uint32
	// A complete copy can lag behind a running owner, from whose log it continues.
	minEnd := h[0].floor
	if slices.ContainsFunc(h, func(sample groupSample) bool { return sample.replicas[sample.record.Owner.Node].isRunning }) {
		minEnd = min(minEnd, 1)
	}
	for name := range h[0].replicas {
		if isUp[name] && h.wasAlwaysTrue(func(sample groupSample) bool { return sample.mustCount(name) }) {
			minCount++
		}
		mayCount := func(sample groupSample) bool {
			isOwner := sample.record.Owner.Node == name
			isMember := isOwner || sample.record.FindFollower(name) != nil
			return isMember && sample.replicas[name].holdsCopy(min(sample.floor, minEnd)) || isOwner && sample.replicas[name].isRunning
		}
		if slices.ContainsFunc(h, mayCount) {
			maxCount++
		}
	}
	if volume.FullCopyCount != nil && *volume.FullCopyCount != volume.MinFullCopyCount {
		return errors.New("full_copy_count differs from min_full_copy_count")
	}
	if volume.MinFullCopyCount > maxCount || volume.FullCopyCount != nil && volume.MinFullCopyCount < minCount {
		return fmt.Errorf("the stores have had %d to %d full copies", minCount, maxCount)
	}
	return nil
}

// getRemoteEnd returns the sequence through which the stores of other regions together hold the group.
// A stopped node may have stored more since its last sample, which isUpperBound assumes.
func (sample groupSample) getRemoteEnd(isUpperBound bool) uint64 {
	var ranges []*wire.SequenceRange
	for _, follower := range sample.record.Followers {
		replica := sample.replicas[follower.Member.Node]
		if follower.Member.Region == sample.record.Owner.Region || replica.storeID != follower.Member.StoreId {
			continue
		}
		if isUpperBound && !replica.isReady {
			return sample.confirmed
		}
		for _, held := range replica.ranges {
			ranges = append(ranges, &wire.SequenceRange{Start: uint64(held.Start), End: uint64(held.End)})
		}
	}
	return wire.GetChainEnd(ranges)
}

func (h groupHistory) checkProtection(volume *epochvolv1.Volume, isUp map[string]bool) error {
	mayHaveRemoteCopy := func(sample groupSample) bool { return sample.getRemoteEnd(true) >= sample.confirmed }
	hasRunningStandby := func(sample groupSample) bool {
		return sample.replicas[sample.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode()].isRunning
	}
	// Once a remote disk is lost, only the other nodes can prove what theirs hold.
	hasProvenCopy := func(sample groupSample) bool {
		isUnproven := func(follower *wire.Follower) bool {
			replica := sample.replicas[follower.Member.Node]
			isAnswering := replica.isReady && isUp[follower.Member.Node]
			return replica.isLost || replica.storeID != follower.Member.StoreId || !sample.record.IsRemotePrefixWhole && !isAnswering
		}
		return sample.getRemoteEnd(false) >= sample.confirmed && sample.confirmed > 0 && !slices.ContainsFunc(sample.record.Followers, isUnproven)
	}
	switch volume.Protection {
	case "protected", "degraded":
		if !slices.ContainsFunc(h, mayHaveRemoteCopy) {
			return errors.New("other regions have lacked confirmed writes")
		}
		if volume.Protection == "protected" && !slices.ContainsFunc(h, hasRunningStandby) {
			return errors.New("the standby has not been running")
		}
	case "exposed":
		if h.wasAlwaysTrue(hasProvenCopy) {
			return errors.New("other regions have had every confirmed write")
		}
	}
	return nil
}

func (h groupHistory) checkServing(volume *epochvolv1.Volume) error {
	isOwnerRunning := func(sample groupSample) bool { return sample.replicas[volume.Node].isRunning }
	hasOwnerState := volume.IsServing || volume.Protection != "unknown" || volume.LagSeconds != nil || volume.CorruptBlockCount != nil
	if hasOwnerState && !slices.ContainsFunc(h, isOwnerRunning) {
		return errors.New("the volume has a known state, and its owner has not been running")
	}
	return nil
}

func TestRandomFaultsWithStatusChecks(t *testing.T) {
	t.Parallel()
	pathCounts := map[string]int{}
	for seed := range *seedCount / 10 {
		s := newSimulation(*firstSeed+seed, getTraceWriter())
		if err := s.runScript(func(task *eventloop.Task) {
			s.startWorkload(task, 2)
			s.startStatusChecks()
			task.SleepFor(maxAnswerAge)
			s.runFaults(task, 30*time.Second)
			s.checkLiveness(task)
		}); err != nil {
			t.Errorf("seed %d failed %v", *firstSeed+seed, err)
		}
		for path, count := range s.pathCounts {
			pathCounts[path] += count
		}
	}
	for _, answer := range []string{"protected", "degraded", "unknown", "1 copies", "2 copies", "3 copies"} {
		if pathCounts["status checked: "+answer] == 0 && *seedCount >= fixedSeedCount {
			t.Errorf("no seed has checked the answer %q", answer)
		}
	}
}
