package incidents

import (
	"maps"
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

// SummarizeGroups describes the incident with the volumes of tenant, or with all if tenant is empty.
func (i *Incident) SummarizeGroups(tenant string) *epochvolv1.Incident {
	summary := &epochvolv1.Incident{
		Id: i.Id, Reason: i.Reason, Region: i.Region, Node: i.Node,
		StartTime:    wire.ConvertTime(i.StartUnixNanoseconds),
		DetectedTime: wire.ConvertTime(i.DetectedUnixNanoseconds),
		EndTime:      wire.ConvertTime(i.EndUnixNanoseconds),
	}
	for _, n := range i.Nodes {
		summary.FailureDomain, summary.Nodes = i.FailureDomain, append(summary.Nodes, n.Name)
	}
	groupsByTenant := map[string][]*wire.IncidentGroup{}
	var writableSeconds []float64 // One for each volume.
	for _, p := range i.parts {
		for _, g := range p.groups {
			if tenant != "" && g.Tenant != tenant {
				continue
			}
			switch {
			case isStillWaiting(g):
				summary.WaitingVolumeCount += g.VolumeCount
			case !g.HasWaited:
				groupsByTenant[g.Tenant] = append(groupsByTenant[g.Tenant], g)
				summary.MovedVolumeCount += g.VolumeCount
				if g.WritableUnixNanoseconds != 0 || g.IsWritableTimeLost {
					summary.WritableVolumeCount += g.VolumeCount
				}
			case !g.IsWritableTimeLost:
				summary.ResumedVolumeCount += g.VolumeCount
			}
			if g.WritableUnixNanoseconds != 0 {
				seconds := time.Duration(g.WritableUnixNanoseconds - i.StartUnixNanoseconds).Seconds()
				writableSeconds = append(writableSeconds, slices.Repeat([]float64{seconds}, int(g.VolumeCount))...)
			}
		}
	}
	if count := len(writableSeconds); count > 0 && count == int(summary.WritableVolumeCount+summary.ResumedVolumeCount) {
		slices.Sort(writableSeconds)
		summary.FirstWritableSeconds = new(writableSeconds[0])
		summary.MedianWritableSeconds = new(writableSeconds[count/2])
		summary.LastWritableSeconds = new(writableSeconds[count-1])
	}
	for _, name := range slices.Sorted(maps.Keys(groupsByTenant)) {
		summary.Losses = append(summary.Losses, sumLosses(groupsByTenant[name]))
	}
	return summary
}

// sumLosses requires at least one group. All are of one tenant.
func sumLosses(groups []*wire.IncidentGroup) *epochvolv1.TenantLoss {
	loss, isKnown := &epochvolv1.TenantLoss{Tenant: groups[0].Tenant}, true
	var lostBytes uint64
	var startTimes, endTimes []int64
	for _, g := range groups {
		loss.VolumeCount += g.VolumeCount
		loss.MinLostWriteCount += g.LostWriteCount
		lostBytes += g.LostBytes
		isKnown = isKnown && g.IsLossKnown
		if g.IsLossPossible {
			startTimes = append(startTimes, g.SurvivedBeforeUnixNanoseconds)
			endTimes = append(endTimes, g.AcknowledgedUntilUnixNanoseconds)
		}
	}
	if isKnown {
		loss.LostWriteCount, loss.LostBytes = new(loss.MinLostWriteCount), &lostBytes
	}
	// One unknown time, which is 0, makes that bound unknown.
	if len(startTimes) > 0 {
		loss.SurvivedBeforeTime = wire.ConvertTime(slices.Min(startTimes))
	}
	if len(endTimes) > 0 && !slices.Contains(endTimes, 0) {
		loss.AcknowledgedUntilTime = wire.ConvertTime(slices.Max(endTimes))
	}
	return loss
}
