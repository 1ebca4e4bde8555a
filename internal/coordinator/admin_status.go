package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wire"
)

const maxAwayVolumeCount = 100

var protectionNames = map[wire.Protection]string{
	wire.Protection_PROTECTION_UNKNOWN: "unknown", wire.Protection_PROTECTION_PROTECTED: "protected",
	wire.Protection_PROTECTION_DEGRADED: "degraded", wire.Protection_PROTECTION_EXPOSED: "exposed",
}

// GetStatus implements AdminService.
func (c *Coordinator) GetStatus(task *eventloop.Task, _ *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	if !c.hasRecentSummary() {
		c.refreshStatuses(task, c.nodeList)
	}
	return proto.CloneOf(c.getSummary().response), nil
}

// clusterSummary is a result of summarizeCluster, which visits every group. Concurrent callers share it.
type clusterSummary struct {
	response          *epochvolv1.GetStatusResponse
	blockedGroupCount int
	maxRecoveryTime   time.Duration
	time              time.Duration
}

func (c *Coordinator) hasRecentSummary() bool {
	return c.summary != nil && c.getTime()-c.summary.time < c.getMaxStatusAge()
}

func (c *Coordinator) getSummary() *clusterSummary {
	if !c.hasRecentSummary() {
		response, blockedGroupCount := c.summarizeCluster()
		c.summary = &clusterSummary{
			response: response, blockedGroupCount: blockedGroupCount, maxRecoveryTime: c.estimateMaxRecoveryTime(), time: c.getTime(),
		}
	}
	return c.summary
}

func (c *Coordinator) summarizeCluster() (response *epochvolv1.GetStatusResponse, blockedGroupCount int) {
	now := c.getTime()
	response = &epochvolv1.GetStatusResponse{ActiveController: c.options.ControllerName, ProtectionCounts: map[string]uint32{}}
	for _, name := range protectionNames {
		response.ProtectionCounts[name] = 0
	}
	regions := map[string]*epochvolv1.Region{}
	for _, r := range c.regionList {
		regions[r.name] = &epochvolv1.Region{Name: r.name, State: regionStateNames[r.state]}
		if !r.isActive() {
			regions[r.name].PendingReplicaCount = uint32(r.pendingReplicaCount)
		}
		response.Regions, response.Links = append(response.Regions, regions[r.name]), append(response.Links, c.describeLinks(r, now)...)
	}
	var firstBlocked *group
	var dataBytes uint64
	blockedReasons := map[string]string{} // By node.
	unmirroredCount, ownerlessGroupCount := uint32(0), 0
	unservedCount, maxLag, isLagKnown := uint32(0), time.Duration(0), len(c.groups) == 0
	for _, g := range c.listGroups() {
		record, status, volumeCount := g.record, c.getStatus(g, now), uint32(len(g.record.Volumes))
		response.VolumeCount += volumeCount
		dataBytes += g.status.GetLoad().GetDataBytes()
		response.ProtectionCounts[protectionNames[c.getProtection(g, status)]] += volumeCount
		if status != nil && !status.IsSealed {
			maxLag, isLagKnown = max(maxLag, time.Duration(status.LagNanoseconds)), true
		}
		if record.PendingClone != nil {
			response.CloningVolumeCount += volumeCount
		}
		groupUnservedCount := g.countUnservedVolumes(status)
		unservedCount += groupUnservedCount
		if record.Owner.Region == record.HomeRegion {
			regions[record.HomeRegion].UnservedHomeVolumeCount += groupUnservedCount
		}
		for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_MIRROR, wire.Role_ROLE_WITNESS} {
			response.Backfill = addBackfill(response.Backfill, c.describeBackfill(record, status, role))
		}
		regions[record.Owner.Region].OwnedVolumeCount += volumeCount
		regions[record.HomeRegion].HomeVolumeCount += volumeCount
		if status.GetIsThrottled() {
			response.ThrottledVolumeCount += volumeCount
		}
		if record.FindCountedFollower(wire.Role_ROLE_MIRROR) == nil {
			unmirroredCount += volumeCount
		}
		c.countOpenFailovers(response, g)
		c.describeRetainedFollowers(g, status, blockedReasons)
		if g.blockedReason != "" {
			firstBlocked = g
			blockedGroupCount++
			if c.getRecoveryState(g, now) == recoveryStateBlocked {
				ownerlessGroupCount++
			}
			for _, name := range record.ListNodes() {
				if n := c.nodes[name]; n != nil && n.record.IsDraining {
					blockedReasons[name] = cmp.Or(g.getDrainBlockedReason(name, status), blockedReasons[name])
				}
			}
		}
		if record.Owner.Region != record.HomeRegion {
			regions[record.HomeRegion].AwayVolumeCount += volumeCount
			if record.TargetRegion == record.HomeRegion {
				regions[record.HomeRegion].ReturningVolumeCount += volumeCount
			}
			for _, volume := range record.Volumes {
				response.AwayVolumes = append(response.AwayVolumes, volume.Name)
			}
		}
	}
	response.UnservedVolumeCount = &unservedCount
	if isLagKnown {
		response.MaxLagSeconds = new(maxLag.Seconds())
	}
	slices.Sort(response.AwayVolumes)
	response.AwayVolumes = response.AwayVolumes[:min(len(response.AwayVolumes), maxAwayVolumeCount)]
	if firstBlocked != nil {
		response.Warnings = append(response.Warnings, fmt.Sprintf("blocked groups: %d. For volume %s, %s", blockedGroupCount, firstBlocked.record.Volumes[0].Name, firstBlocked.blockedReason))
	}
	if ownerlessGroupCount > 1 {
		response.Warnings = append(response.Warnings, fmt.Sprintf("groups whose recovery is blocked: %d. "+
			"`epochvol volume promote --blocked` previews the promotion of all", ownerlessGroupCount))
	}
	if unmirroredCount > 0 {
		response.Warnings = append(response.Warnings, fmt.Sprintf("volumes without a mirror: %d. The loss of their owner's disk can cost the loss window (5 s)", unmirroredCount))
	}
	if err := c.checkVolumesKnown(); err != nil {
		response.Warnings = append(response.Warnings, errors.Unwrap(err).Error())
	}
	c.describeDisplacedVolumes(response)
	c.describeUnresolvedMismatches(response)
	response.Warnings = append(response.Warnings, c.listUpgradeWarnings(now)...)
	response.Warnings = append(response.Warnings, c.listDamageWarnings(blockedReasons, now)...)
	c.describeFullCopies(response, now)
	c.describeMirrorCopies(response, now)
	c.describeNodes(response, blockedReasons, now)
	c.describeFailoverCapacity(response, dataBytes)
	c.describeUsage(response, now)
	c.describeGuarantee(response, now)
	response.LagBreaches = listLagBreaches(c.nodeList)
	return response, blockedGroupCount
}

// countUnservedVolumes returns g's part of GetStatusResponse.unserved_volume_count. status may be nil.
func (g *group) countUnservedVolumes(status *wire.GroupStatus) (volumeCount uint32) {
	if g.record.PendingClone != nil || g.isServing(status) {
		return 0
	}
	for _, volume := range g.record.Volumes {
		if !volume.IsDeleting() {
			volumeCount++
		}
	}
	return volumeCount
}

// describeRetainedFollowers adds to blockedReasons each draining node whose retired replica g still needs.
func (c *Coordinator) describeRetainedFollowers(g *group, status *wire.GroupStatus, blockedReasons map[string]string) {
	isProtected := status.GetProtection() == wire.Protection_PROTECTION_PROTECTED && c.hasAllRemoteCopies(g.record, status)
	standby, condition := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY), "is protected"
	if isProtected && !isUnverified(g.record, standby) {
		if standby.GetReplacedNode() == "" {
			return
		}
		condition = "has a permanent standby, which needs the return or the drain of node " + standby.ReplacedNode
	}
	for _, follower := range g.record.Followers {
		if follower.State != wire.FollowerState_FOLLOWER_STATE_RETIRED || follower.HoldsCopy {
			continue
		}
		if n := c.findStore(follower.Member); n != nil && n.record.IsDraining && blockedReasons[n.record.Name] == "" {
			blockedReasons[n.record.Name] = fmt.Sprintf(
				"it keeps its replica until volume %s %s, since a failover may need that data", g.record.Volumes[0].Name, condition)
		}
	}
}

func (c *Coordinator) describeLinks(from *region, now time.Duration) (links []*epochvolv1.Link) {
	for _, to := range c.regionList {
		if to == from {
			continue
		}
		link := &epochvolv1.Link{FromRegion: from.name, ToRegion: to.name}
		for _, observer := range from.nodes {
			if !observer.isReachable(now) {
				continue
			}
			for _, contact := range observer.status.Contacts {
				if n := c.nodes[contact.Node]; n == nil || n.region != to || time.Duration(contact.SilenceNanoseconds) >= contactTimeout {
					continue
				}
				link.IsUp = true
				if seconds := time.Duration(contact.RoundTripNanoseconds).Seconds(); seconds > 0 && (link.RoundTripSeconds == nil || seconds < *link.RoundTripSeconds) {
					link.RoundTripSeconds = &seconds
				}
			}
		}
		links = append(links, link)
	}
	return links
}

func (c *Coordinator) getNodeState(n *node, now time.Duration) string {
	switch {
	case n.isUp(now) && n.record.IsDraining:
		return "draining"
	case n.isUp(now):
		return "up"
	case n.status == nil && now-c.observationStart < replyTimeout:
		return "unknown"
	}
	return "down"
}

func (c *Coordinator) describeNodes(response *epochvolv1.GetStatusResponse, blockedReasons map[string]string, now time.Duration) {
	response.LagBreachCount, response.MinLagBreachCount = countLagBreaches(c.nodeList)
	for _, n := range c.nodeList {
		state := c.getNodeState(n, now)
		listCount, archiveReason := c.describeArchiveMoves(n)
		var reportedBytes *uint64
		if n.status != nil {
			reportedBytes = new(n.status.LiveBytes + n.status.MirrorCopyBytes)
		}
		response.Nodes = append(response.Nodes, &epochvolv1.Node{
			Name: n.record.Name, Region: n.record.Region, State: state, Incarnation: n.record.Incarnation,
			BlockedReason: cmp.Or(blockedReasons[n.record.Name], archiveReason), LostWriteListCount: listCount,
			HealthCause:   string(n.getHealth(now)),
			CapacityBytes: n.getCapacityBytes(),
			LiveBytes:     reportedBytes,
			NbdAddress:    n.record.NbdAddress, ControlAddress: n.record.ControlAddress,
			IsFull:        n.status.GetIsFull(),
			FailureDomain: n.record.FailureDomain, Version: n.status.GetBinaryVersion(),
			OwnerCount: uint32(n.roleCounts[roleOwner]), StandbyCount: uint32(n.roleCounts[wire.Role_ROLE_STANDBY]),
			WitnessCount: uint32(n.roleCounts[wire.Role_ROLE_WITNESS]), MirrorCount: uint32(n.roleCounts[wire.Role_ROLE_MIRROR]),
		})
		response.Warnings = append(response.Warnings, n.listHealthWarnings(now)...)
		response.Warnings = append(response.Warnings, n.listIndexMemoryWarnings()...)
		response.Warnings = append(response.Warnings, c.listUnlistedGroupWarnings(n)...)
		if failure := n.status.GetCertificateFailure(); failure != "" {
			response.Warnings = append(response.Warnings, security.DescribeReloadFailure(security.RoleNode, n.record.Name, failure))
		}
		if n.lastError != "" {
			response.Warnings = append(response.Warnings, fmt.Sprintf("node %s refuses its records: %s", n.record.Name, n.lastError))
		}
		if n.status.GetIsFull() {
			response.Warnings = append(response.Warnings, fmt.Sprintf("node %s is full: its standbys take no more data, and "+
				"its volumes refuse writes, or soon will, until data is trimmed or deleted", n.record.Name))
		} else if float64(n.status.GetLiveBytes()) > capacity.CopyLimit.GetFraction()*float64(n.status.GetCapacityBytes()) {
			response.Warnings = append(response.Warnings, fmt.Sprintf("node %s is nearly full: it takes no new standby, and the volumes whose witness it is "+
				"may refuse writes while their standby is unreachable", n.record.Name))
		}
	}
}

// describeFailoverCapacity warns of each region that cannot hold dataBytes, the sum of the owners' measurements.
// With one region lost, each of the other two must hold a copy of every volume.
func (c *Coordinator) describeFailoverCapacity(response *epochvolv1.GetStatusResponse, dataBytes uint64) {
	for _, r := range c.regionList {
		var capacityBytes uint64
		for _, n := range r.nodes {
			if !n.record.IsDraining {
				capacityBytes += n.getCapacityBytes()
			}
		}
		if capacity.CopyLimit.GetBytes(capacityBytes) < dataBytes {
			response.Warnings = append(response.Warnings, fmt.Sprintf("region %s could not hold a failover: copies may take %d%% of its %s of capacity, and after the loss of another region "+
				"it needs a copy of all %s of data", r.name, capacity.CopyLimit, humanize.IBytes(capacityBytes), humanize.IBytes(dataBytes)))
		}
	}
}
