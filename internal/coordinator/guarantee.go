package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// Each node divides guaranteed_bandwidth by the number of its region's nodes in its own directory.
// A node that has not learned of an added node therefore still uses a part of that node's share.
// So an added node is joining, and has no share, until each owner of the region has counted it for
// one loss window. journal/guaranteed-bandwidth.md has the argument.

const (
	// A guarantee of 1/advisedLoadDivisor of the load absorbs a burst of three times that load.
	advisedLoadDivisor = 6
	// minAdvisedShare, in bytes per second, gives a node more than the default minimum budget.
	minAdvisedShare = 1_000_000
	// A saturated link that delivers less than minDeliveredPercent of the guarantee causes a warning.
	minDeliveredPercent = 80
)

type joinState struct {
	// countedTime is since when each owner of the region has counted the node, or 0.
	countedTime  time.Duration
	isCommitting bool
}

// findUninformedOwner returns a node that may still use the share of joining, or nil.
// A node without a group gets the present directory together with its first one.
func (c *Coordinator) findUninformedOwner(joining *node) *node {
	for _, other := range joining.region.nodes {
		if other != joining && len(other.ownedGroups) > 0 && !c.hasApplied(other, joining.revision) {
			return other
		}
	}
	return nil
}

// planJoins gives their shares to the joining nodes that are due.
func (c *Coordinator) planJoins(now time.Duration) {
	for _, n := range c.nodeList {
		isCounted := n.record.IsJoining && c.findUninformedOwner(n) == nil
		n.join.countedTime = trackFailure(n.join.countedTime, isCounted, now)
		if !isCounted || n.join.isCommitting || now-n.join.countedTime < flow.LossWindow {
			continue
		}
		next := proto.CloneOf(n.record)
		next.IsJoining, n.join.isCommitting = false, true
		transaction := createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next)
		c.SpawnTask(func(task *eventloop.Task) {
			c.commitTransactions(task, transaction)
			n.join.isCommitting = false
		})
	}
}

// describeGuarantee adds the warnings and the advice about guaranteed_bandwidth.
func (c *Coordinator) describeGuarantee(response *epochvolv1.GetStatusResponse, now time.Duration) {
	guarantee := c.options.Cluster.Replication.GuaranteedBandwidth
	var advisedValue config.Bandwidth
	for _, r := range c.regionList {
		var statuses []*wire.NodeStatus
		for _, n := range r.nodes {
			if n.isReachable(now) {
				statuses = append(statuses, n.status)
				response.Warnings = append(response.Warnings, c.listShareWarnings(n, guarantee)...)
			}
		}
		advisedValue = max(advisedValue, computeAdvisedGuarantee(statuses, len(r.nodes)))
		for _, to := range c.regionList {
			rate, isSaturated := sumTraffic(statuses, to.name)
			if isSaturated && 100*rate < minDeliveredPercent*uint64(guarantee) {
				response.Warnings = append(response.Warnings, fmt.Sprintf(
					"region %s delivers only %s/s of log to region %s, which is below guaranteed_bandwidth (%s). "+
						"A burst can exceed the loss window: check that link and the disks of %s, or lower the value",
					r.name, humanize.Bytes(rate), to.name, guarantee, to.name))
			}
		}
	}
	if advisedValue > guarantee {
		response.Advice = append(response.Advice, fmt.Sprintf(
			"writes have waited for another region on a healthy link. If each region can always send %s/s "+
				"to each other region, set replication.guaranteed_bandwidth to %s", advisedValue, advisedValue))
	}
}

func (c *Coordinator) listShareWarnings(n *node, guarantee config.Bandwidth) (warnings []string) {
	nodeGuarantee := config.Bandwidth(n.status.GuaranteedBytesPerSecond)
	if nodeGuarantee != guarantee {
		warnings = append(warnings, fmt.Sprintf("node %s has guaranteed_bandwidth %s, and the active controller has %s: "+
			"restart both with the same configuration", n.record.Name, nodeGuarantee, guarantee))
	}
	if !n.record.IsJoining || nodeGuarantee == 0 {
		return warnings
	}
	if other := c.findUninformedOwner(n); other != nil && !other.isReachable(c.getTime()) {
		warnings = append(warnings, fmt.Sprintf("node %s has no share of guaranteed_bandwidth until node %s answers "+
			"or owns no volume, so its first writes wait for another region", n.record.Name, other.record.Name))
	}
	return warnings
}

// computeAdvisedGuarantee returns 0 if no write has waited. The shares are equal, so the busiest
// node decides. The result is a whole number of MB.
func computeAdvisedGuarantee(statuses []*wire.NodeStatus, nodeCount int) config.Bandwidth {
	var load uint64
	for _, status := range statuses {
		load = max(load, status.ThrottledLoadBytesPerSecond)
	}
	if load == 0 {
		return 0
	}
	bytesPerSecond := max(load/advisedLoadDivisor, minAdvisedShare) * uint64(nodeCount)
	return config.Bandwidth((bytesPerSecond + humanize.MByte - 1) / humanize.MByte * humanize.MByte)
}

// sumTraffic returns the rate of the log to region, and whether saturated links carry most of it.
func sumTraffic(statuses []*wire.NodeStatus, region string) (bytesPerSecond uint64, isSaturated bool) {
	var saturatedRate uint64
	for _, status := range statuses {
		for _, traffic := range status.RegionTraffic {
			if traffic.Region != region {
				continue
			}
			bytesPerSecond += traffic.BytesPerSecond
			if traffic.IsSaturated {
				saturatedRate += traffic.BytesPerSecond
			}
		}
	}
	return bytesPerSecond, 2*saturatedRate > bytesPerSecond
}

// noteLateRegions records the regions to which a node of r has late writes.
func (r *region) noteLateRegions(names []string, now time.Duration) {
	if r.lateLogTimes == nil {
		r.lateLogTimes = map[string]time.Duration{}
	}
	for _, name := range names {
		r.lateLogTimes[name] = now
	}
}

// listLateRegions returns SynchronizeRequest.late_regions for a node of r.
func (r *region) listLateRegions(now time.Duration) []string {
	maps.DeleteFunc(r.lateLogTimes, func(_ string, reportTime time.Duration) bool { return now-reportTime > 2*pollInterval })
	return slices.Sorted(maps.Keys(r.lateLogTimes))
}
