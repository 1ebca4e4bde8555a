package replication

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node measures which groups and tenants caused its recent growth, in every role but the
// mirror's. growth_admission.go refuses writes by those shares.

const (
	// growthMeasurementStep is how much log the node stores between two measurements.
	growthMeasurementStep capacity.Percent = 1
	// Shares below minGrowthShare count as 0, which bounds a report to 64 tenants and 64 groups.
	minGrowthShare = 1.0 / 64
	// A group's share is saved when it has changed by minSavedShareChange.
	minSavedShareChange = 1.0 / 512
)

type nodeGrowth struct {
	// groups have stored log in this process.
	groups          []*group
	unmeasuredBytes uint64
	isMeasuring     bool
	// shares is immutable, and in descending order.
	shares []*wire.GrowthShare
	// loggedGrower is the last result of describeFastestGrower.
	loggedGrower string
}

type groupGrowth struct {
	isTracked bool
	// unmeasuredBytes is the data that the log has added since storedBytes was measured.
	storedBytes, unmeasuredBytes uint64
	share                        float64
}

type growthSample struct {
	group                    *group
	storedBytes, loggedBytes uint64
}

func (g *group) trackGrowth() {
	if !g.growth.isTracked {
		g.growth.isTracked = true
		g.engine.growth.groups = append(g.engine.growth.groups, g)
	}
}

// loadGrowth restores the group's share, so that a restart does not open the reserve to a refused writer.
func (g *group) loadGrowth() {
	if g.metadata.GrowthShare > 0 {
		g.growth.share, g.growth.storedBytes = g.metadata.GrowthShare, g.metadata.GrowthStoredBytes
		g.trackGrowth()
		g.engine.growth.shares = listGrowthShares(g.engine.growth.groups)
	}
}

func (g *group) saveGrowth() {
	if math.Abs(g.growth.share-g.metadata.GrowthShare) >= minSavedShareChange && g.engine.groups[g.id] == g {
		g.metadata.GrowthShare, g.metadata.GrowthStoredBytes = g.growth.share, g.growth.storedBytes
		g.saveMetadata()
	}
}

// countLoggedBytes is called for each record that the replica stores.
func (g *group) countLoggedBytes(dataBytes int) {
	if g.mirror != nil {
		return
	}
	n := &g.engine.growth
	g.trackGrowth()
	g.growth.unmeasuredBytes += uint64(dataBytes)
	n.unmeasuredBytes += uint64(dataBytes)
	if !n.isMeasuring && n.unmeasuredBytes >= growthMeasurementStep.GetBytes(g.engine.store.GetUsableBytes()) {
		g.engine.startGrowthMeasurement()
	}
}

func (e *Engine) startGrowthMeasurement() {
	n := &e.growth
	n.isMeasuring, n.unmeasuredBytes = true, 0
	n.groups = slices.DeleteFunc(n.groups, func(g *group) bool { return e.groups[g.id] != g })
	samples := make([]growthSample, len(n.groups))
	for index, g := range n.groups {
		samples[index] = growthSample{group: g, loggedBytes: g.growth.unmeasuredBytes}
		g.growth.unmeasuredBytes = 0
	}
	var err error
	e.scheduler.RunBlocking(func() {
		for index := 0; index < len(samples) && err == nil; index++ {
			samples[index].storedBytes, _, err = e.store.CountStoredBytes(samples[index].group.id)
		}
	}, func() {
		n.isMeasuring = false
		if e.checkStoreError(err) == nil {
			applyGrowthSamples(samples, e.store.GetUsableBytes())
			n.shares = listGrowthShares(n.groups)
			for _, sample := range samples {
				sample.group.saveGrowth()
			}
		}
	})
}

// getAddedBytes omits what a backfill has added, which is not the writer's doing.
func (s growthSample) getAddedBytes() uint64 {
	return min(s.storedBytes-min(s.storedBytes, s.group.growth.storedBytes), s.loggedBytes)
}

func applyGrowthSamples(samples []growthSample, usableBytes uint64) {
	var addedBytes, removedBytes uint64
	for _, sample := range samples {
		addedBytes += sample.getAddedBytes()
		removedBytes += sample.getRemovedBytes()
	}
	// Overwrites add and remove equal amounts over time. Removal therefore undoes the decay, or
	// they would erase the share of a writer that is being refused.
	decayFactor, addedShare := capacity.GetGrowthWeights(addedBytes, usableBytes)
	_, removedShare := capacity.GetGrowthWeights(removedBytes, usableBytes)
	remainingShare := 1.0
	for _, sample := range samples {
		growth := &sample.group.growth
		growth.share = growth.share*decayFactor + float64(sample.getAddedBytes())*addedShare
		returnedShare := min(growth.share, float64(sample.getRemovedBytes())*removedShare)
		growth.share -= returnedShare
		remainingShare -= returnedShare
		growth.storedBytes = sample.storedBytes
	}
	for _, sample := range samples {
		sample.group.growth.share /= max(remainingShare, minGrowthShare)
	}
}

func (s growthSample) getRemovedBytes() uint64 {
	return s.group.growth.storedBytes - min(s.group.growth.storedBytes, s.storedBytes)
}

func listGrowthShares(groups []*group) (shares []*wire.GrowthShare) {
	tenantShares := map[string]float64{}
	for _, g := range groups {
		tenantShares[g.metadata.Record.GetTenant()] += g.growth.share
		if g.growth.share >= minGrowthShare {
			shares = append(shares, &wire.GrowthShare{GroupId: uint64(g.id), Share: g.growth.share})
		}
	}
	for tenant, share := range tenantShares {
		if tenant != "" && share >= minGrowthShare {
			shares = append(shares, &wire.GrowthShare{Tenant: tenant, Share: share})
		}
	}
	slices.SortFunc(shares, func(a, b *wire.GrowthShare) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share),
			cmp.Compare(a.GroupId, b.GroupId), cmp.Compare(a.Tenant, b.Tenant))
	})
	return shares
}

// findGrowthShare returns the group's share on the node that measured shares. A group without a
// tenant is its own tenant.
func (g *group) findGrowthShare(shares []*wire.GrowthShare) float64 {
	var tenantShare, groupShare float64
	tenant := g.metadata.Record.Tenant
	for _, entry := range shares {
		if entry.GroupId == uint64(g.id) {
			groupShare = entry.Share
		} else if entry.Tenant == tenant {
			tenantShare = entry.Share
		}
	}
	if tenant == "" {
		return groupShare
	}
	return capacity.CombineGrowthShares(tenantShare, groupShare)
}

// isShortOfSpace reports whether the node publishes its growth shares.
func isShortOfSpace(liveBytes, usableBytes uint64) bool {
	return liveBytes > capacity.CopyLimit.GetBytes(usableBytes)
}

// describeFastestGrower names who has filled a node that is short of space, or returns "".
func (e *Engine) describeFastestGrower() string {
	if usage := e.store.GetUsage(); !isShortOfSpace(usage.LiveBytes, usage.UsableBytes) {
		return ""
	}
	for _, entry := range e.growth.shares {
		if entry.Tenant != "" {
			return "tenant " + entry.Tenant
		}
		g := e.groups[store.GroupID(entry.GroupId)]
		switch {
		case g == nil || len(g.metadata.Record.GetVolumes()) == 0:
		case g.metadata.Record.Name != "":
			return "group " + g.metadata.Record.Name
		default:
			return "volume " + g.metadata.Record.Volumes[0].Name
		}
	}
	return ""
}

func (e *Engine) logFastestGrower() {
	grower := e.describeFastestGrower()
	if grower != "" && grower != e.growth.loggedGrower {
		e.logger.Warn("the store is nearly full, and refuses the fastest growth first", "filled_by", grower)
	}
	e.growth.loggedGrower = grower
}
