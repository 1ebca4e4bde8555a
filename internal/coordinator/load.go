package coordinator

import (
	"math"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A write rate is an exponential average over about rateAveragingTime, or over all measurements until they span that.
	rateAveragingTime = time.Minute
	// Differences between nodes that are small in these units are noise, however idle or empty the mean group is.
	minUnitBytesPerSecond = 32 << 10
	minUnitCapacityShare  = 0.001
)

// load is the demand of a set of groups. Its fields are integers, so that a sum returns to 0 exactly.
type load struct {
	groupCount int64
	// The size and the rate are those of measuredCount of the groups.
	measuredCount, dataBytes, writeBytesPerSecond int64
}

func (l load) addLoad(other load) load {
	return load{l.groupCount + other.groupCount, l.measuredCount + other.measuredCount, l.dataBytes + other.dataBytes, l.writeBytesPerSecond + other.writeBytesPerSecond}
}

func (l load) multiplyBy(factor int64) load {
	return load{l.groupCount * factor, l.measuredCount * factor, l.dataBytes * factor, l.writeBytesPerSecond * factor}
}

// computeMeans returns the size and the write rate of the mean measured group.
func (l load) computeMeans() (dataBytes, writeBytesPerSecond float64) {
	count := float64(max(l.measuredCount, 1))
	return float64(l.dataBytes) / count, float64(l.writeBytesPerSecond) / count
}

// loadScale makes sizes and write rates comparable with counts. Its units are those of the mean group, or the minimums.
type loadScale struct{ meanBytes, meanBytesPerSecond, unitBytes, unitBytesPerSecond float64 }

func (c *cache) getLoadScale() (s loadScale) {
	s.meanBytes, s.meanBytesPerSecond = c.totalLoad.computeMeans()
	s.unitBytes, s.unitBytesPerSecond = max(s.meanBytes, 1), max(s.meanBytesPerSecond, minUnitBytesPerSecond)
	for _, n := range c.nodeList {
		s.unitBytes = max(s.unitBytes, minUnitCapacityShare*n.getCapacity())
	}
	return s
}

// normalizeLoad counts each group that is not measured yet as the mean.
func (s loadScale) normalizeLoad(l load) (size, rate float64) {
	unmeasuredCount := float64(l.groupCount - l.measuredCount)
	return (float64(l.dataBytes) + unmeasuredCount*s.meanBytes) / s.unitBytes, (float64(l.writeBytesPerSecond) + unmeasuredCount*s.meanBytesPerSecond) / s.unitBytesPerSecond
}

// getAssignedBytes returns the size of the node's copies once they are complete.
func (n *node) getAssignedBytes() int64 {
	return n.roleLoads[roleOwner].dataBytes + n.roleLoads[wire.Role_ROLE_STANDBY].dataBytes
}

// getCapacity returns the node's usable bytes, and at least 1.
func (n *node) getCapacity() float64 { return float64(max(n.status.GetCapacityBytes(), 1)) }

// loadMeter holds one group's load, which outlasts a change of its owner.
type loadMeter struct {
	load load
	// lastMeasurement is of the present epoch, or nil.
	lastMeasurement *wire.GroupLoad
	measuredTime    time.Duration
}

// getGroupLoad accepts the record of a group that does not exist yet, and nil.
func (c *cache) getGroupLoad(record *wire.GroupRecord) load {
	if g := c.groups[record.GetId()]; g != nil {
		return g.load
	}
	return load{groupCount: 1}
}

// applyMeasurement updates the load of g and of its nodes. measurement may be nil, or one that was applied before.
func (c *cache) applyMeasurement(g *group, measurement *wire.GroupLoad) {
	previous := g.lastMeasurement
	interval := time.Duration(measurement.GetMonotonicNanoseconds() - previous.GetMonotonicNanoseconds())
	if measurement == nil || previous != nil && interval <= 0 {
		return
	}
	if g.lastMeasurement = measurement; previous == nil {
		return
	}
	g.measuredTime = min(g.measuredTime+interval, max(interval, rateAveragingTime))
	rate := float64(measurement.LogBytes-previous.LogBytes) / interval.Seconds()
	change := load{
		measuredCount: 1 - g.load.measuredCount, dataBytes: int64(measurement.DataBytes) - g.load.dataBytes,
		writeBytesPerSecond: int64(math.Floor((rate - float64(g.load.writeBytesPerSecond)) * interval.Seconds() / g.measuredTime.Seconds())),
	}
	if change != (load{}) {
		g.load = g.load.addLoad(change)
		c.indexLoad(g.record, change)
	}
}

// indexLoad adds change to the cluster, and to the nodes and the pair of regions that carry the group of record.
func (c *cache) indexLoad(record *wire.GroupRecord, change load) {
	c.totalLoad = c.totalLoad.addLoad(change)
	addToNode := func(name string, role wire.Role, isStaying bool) {
		switch n := c.nodes[name]; {
		case n == nil:
		case name == record.VacatedNode && holdsCopy(role):
			n.departing = n.departing.addLoad(change)
		case isStaying:
			n.roleLoads[role] = n.roleLoads[role].addLoad(change)
		}
	}
	addToNode(record.Owner.Node, roleOwner, true)
	for _, follower := range record.Followers {
		isCounted := follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
		addToNode(follower.Member.Node, follower.Role, isCounted || follower.State == wire.FollowerState_FOLLOWER_STATE_LEARNER)
		if isCounted && follower.Role == wire.Role_ROLE_STANDBY {
			loads := c.regions[record.Owner.Region].standbyLoads
			loads[follower.Member.Region] = loads[follower.Member.Region].addLoad(change)
		}
	}
}

func holdsCopy(role wire.Role) bool { return role == roleOwner || role == wire.Role_ROLE_STANDBY }
