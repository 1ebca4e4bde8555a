package commands

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/lossreport"
	"github.com/epochvol/epochvol/internal/coordinator/planner"
	"github.com/epochvol/epochvol/internal/coordinator/recovery"
	"github.com/epochvol/epochvol/internal/wire"
)

const maxAwayVolumeCount = 100

// groupTotals is the part of the cluster's status that depends on every group. It refers to no group.
type groupTotals struct {
	// visitNumber, changeCount and startTime are those of totalsCache at the start of the visit.
	visitNumber, changeCount uint64
	startTime                time.Duration

	// counts has the fields of the response that are sums over the groups.
	counts  *epochvolv1.GetStatusResponse
	regions map[string]*regionTotals
	// awayVolumes is sorted, and holds the first maxAwayVolumeCount names.
	awayVolumes                            []string
	groupCount                             int
	unservedCount, unmirroredCount         uint32
	dataBytes                              uint64
	maxLag, maxRecoveryTime                time.Duration
	isLagKnown                             bool
	blockedGroupCount, ownerlessGroupCount int
	// blockedVolume and blockedReason describe the last blocked group.
	blockedVolume, blockedReason string
	// drainReasons and repairReasons say why the drain of a node waits, by its name. The second prevail.
	drainReasons, repairReasons map[string]string

	displaced        planner.DisplacedVolumes
	fullCopies       allocation.FullCopyCounts
	damage           damageTotals
	mismatchWarnings []string
}

type regionTotals struct {
	ownedCount, homeCount, unservedHomeCount, awayCount, returningCount uint32
	// mirrorBytes is the size of the groups that need a mirror's copy in the region.
	mirrorBytes int64
	// sharedDomainCount is the number of volumes whose mirror is in its owner's failure domain.
	sharedDomainCount int
}

func newGroupTotals(visitNumber, changeCount uint64, now time.Duration) *groupTotals {
	t := &groupTotals{
		visitNumber: visitNumber, changeCount: changeCount, startTime: now,
		counts:  &epochvolv1.GetStatusResponse{ProtectionCounts: map[string]uint32{}},
		regions: map[string]*regionTotals{}, drainReasons: map[string]string{}, repairReasons: map[string]string{},
	}
	for _, name := range lossreport.ProtectionNames {
		t.counts.ProtectionCounts[name] = 0
	}
	return t
}

func (t *groupTotals) editRegion(name string) *regionTotals {
	if t.regions[name] == nil {
		t.regions[name] = &regionTotals{}
	}
	return t.regions[name]
}

// getRegion returns zeros for a region without groups.
func (t *groupTotals) getRegion(name string) regionTotals {
	return *cmp.Or(t.regions[name], &regionTotals{})
}

func (c *Service) addGroup(t *groupTotals, g *clusterstate.Group, now time.Duration) {
	record, status, volumeCount := g.Record, c.GetGroupStatus(g, now), uint32(len(g.Record.Volumes))
	counts := t.counts
	t.groupCount++
	counts.VolumeCount += volumeCount
	t.dataBytes += g.Status.GetLoad().GetDataBytes()
	counts.ProtectionCounts[lossreport.ProtectionNames[c.allocator.GetProtection(g, status)]] += volumeCount
	if status != nil && !status.IsSealed {
		t.maxLag, t.isLagKnown = max(t.maxLag, time.Duration(status.LagNanoseconds)), true
	}
	if record.PendingClone != nil {
		counts.CloningVolumeCount += volumeCount
	}
	for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_MIRROR, wire.Role_ROLE_WITNESS} {
		counts.Backfill = addBackfill(counts.Backfill, c.describeBackfill(record, status, role))
	}
	if status.GetIsThrottled() {
		counts.ThrottledVolumeCount += volumeCount
	}
	if record.FindCountedFollower(wire.Role_ROLE_MIRROR) == nil {
		t.unmirroredCount += volumeCount
	}
	if estimate, isKnown := c.estimateRecoveryTime(g, status); isKnown {
		t.maxRecoveryTime = max(t.maxRecoveryTime, estimate)
	}
	if warning := recovery.DescribeUnresolvedMismatch(g); warning != "" {
		t.mismatchWarnings = append(t.mismatchWarnings, warning)
	}
	t.addLocation(record, countUnservedVolumes(g, status))
	t.displaced.AddGroup(g)
	t.fullCopies.AddGroup(c.allocator, g, now)
	c.reporter.CountOpenFailovers(counts, g)
	c.describeRetainedFollowers(g, status, t.drainReasons)
	c.addBlockedGroup(t, g, status, now)
	c.addDamage(t, g, status)
	c.addMirror(t, g, status, now)
}

// addLocation counts the volumes of record in their owner's and their home region.
func (t *groupTotals) addLocation(record *wire.GroupRecord, unservedCount uint32) {
	home, volumeCount := t.editRegion(record.HomeRegion), uint32(len(record.Volumes))
	t.unservedCount += unservedCount
	t.editRegion(record.Owner.Region).ownedCount += volumeCount
	home.homeCount += volumeCount
	if record.Owner.Region == record.HomeRegion {
		home.unservedHomeCount += unservedCount
		return
	}
	home.awayCount += volumeCount
	if record.TargetRegion == record.HomeRegion {
		home.returningCount += volumeCount
	}
	for _, volume := range record.Volumes {
		if index, _ := slices.BinarySearch(t.awayVolumes, volume.Name); index < maxAwayVolumeCount {
			t.awayVolumes = slices.Insert(t.awayVolumes, index, volume.Name)
			t.awayVolumes = t.awayVolumes[:min(len(t.awayVolumes), maxAwayVolumeCount)]
		}
	}
}

func (c *Service) addBlockedGroup(t *groupTotals, g *clusterstate.Group, status *wire.GroupStatus, now time.Duration) {
	reason := c.recoverer.GetBlockedReason(g)
	if reason == "" {
		return
	}
	t.blockedVolume, t.blockedReason = g.Record.Volumes[0].Name, reason
	t.blockedGroupCount++
	if c.recoverer.GetRecoveryState(g, now) == recovery.RecoveryStateBlocked {
		t.ownerlessGroupCount++
	}
	for _, name := range g.Record.ListNodes() {
		if n := c.Nodes[name]; n != nil && n.Record.IsDraining {
			t.drainReasons[name] = cmp.Or(allocation.GetDrainBlockedReason(g, name, reason, status), t.drainReasons[name])
		}
	}
}

// createResponse returns a new response with the counts of t, and the warnings about blocked and unmirrored groups.
func (t *groupTotals) createResponse() *epochvolv1.GetStatusResponse {
	response := proto.CloneOf(t.counts)
	response.UnservedVolumeCount, response.AwayVolumes = new(t.unservedCount), slices.Clone(t.awayVolumes)
	if t.isLagKnown || t.groupCount == 0 {
		response.MaxLagSeconds = new(t.maxLag.Seconds())
	}
	if t.blockedGroupCount > 0 {
		response.Warnings = append(response.Warnings, fmt.Sprintf("blocked groups: %d. For volume %s, %s",
			t.blockedGroupCount, t.blockedVolume, t.blockedReason))
	}
	if t.ownerlessGroupCount > 1 {
		response.Warnings = append(response.Warnings, fmt.Sprintf("groups whose recovery is blocked: %d. "+
			"`epochvol volume promote --blocked` previews the promotion of all", t.ownerlessGroupCount))
	}
	if t.unmirroredCount > 0 {
		response.Warnings = append(response.Warnings, fmt.Sprintf("volumes without a mirror: %d. "+
			"The loss of their owner's disk can cost the loss window (5 s)", t.unmirroredCount))
	}
	return response
}

// listDrainReasons returns why the drain of each node waits, by its name.
func (t *groupTotals) listDrainReasons() map[string]string {
	reasons := maps.Clone(t.drainReasons)
	maps.Copy(reasons, t.repairReasons)
	return reasons
}
